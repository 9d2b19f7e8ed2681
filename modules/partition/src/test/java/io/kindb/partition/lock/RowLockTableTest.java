package io.kindb.partition.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowLockTableTest {
  private static final byte[] KEY = {1};

  private long lastNumber;
  private final ArrayDeque<Runnable> laterTasks = new ArrayDeque<>();
  private final RowLockTable table = new RowLockTable(() -> ++lastNumber, laterTasks::add);

  @Test
  void sharersAreGrantedTogetherAndBeforeALaterWriter() {
    RowLockClaim holder = acquire(1, RowLockMode.UPDATE);
    List<RowLockClaim> waiters =
        List.of(
            acquire(2, RowLockMode.SHARE),
            acquire(3, RowLockMode.UPDATE),
            acquire(4, RowLockMode.SHARE));

    table.releaseClaim(holder);

    assertThat(waiters).map(RowLockClaim::isGranted).containsExactly(true, false, true);
    assertThat(table.listBlockers(waiters.get(1))).containsExactly(getHolder(2), getHolder(4));
  }

  @Test
  void waiterIsOvertakenABoundedNumberOfTimes() {
    acquire(1, RowLockMode.KEY_SHARE);
    acquire(2, RowLockMode.DELETE);

    long grantedCount =
        IntStream.range(10, 200)
            .filter(owner -> acquire(owner, RowLockMode.KEY_SHARE).isGranted())
            .count();

    assertThat(grantedCount).isEqualTo(RowLockTable.MAX_OVERTAKEN_COUNT);
  }

  @Test
  void cascadeStepDelaysNewRequestsButNoUpgrade() {
    acquire(1, RowLockMode.KEY_SHARE);
    table.acquire(getHolder(2), createRequest(RowLockMode.DELETE), true, true);

    assertThat(acquire(3, RowLockMode.KEY_SHARE).isWaiting()).isTrue();
    assertThat(acquire(1, RowLockMode.UPDATE).isGranted()).isTrue();
    assertThat(table.blocksUrgentClaim(getHolder(1))).isTrue();
  }

  @Test
  void manyReleasedLocksBlockNothingBeforeTheyAreSwept() {
    for (int index = 0; index < 10_000; index++) {
      byte[] otherKey = {2, (byte) (index >> 8), (byte) index};
      var request = new LockRequest(++lastNumber, otherKey, RowLockMode.UPDATE);
      table.acquire(getHolder(1), request, /* waits= */ false, /* urgent= */ false);
    }
    acquire(1, RowLockMode.SHARE);
    RowLockClaim waiter = acquire(2, RowLockMode.DELETE);

    table.removeHolder(getHolder(1));

    assertThat(table.isBlocked(KEY, RowLockMode.DELETE, null)).isFalse();
    while (!laterTasks.isEmpty()) {
      laterTasks.remove().run();
    }
    assertThat(waiter.isGranted()).isTrue();
    table.removeHolder(getHolder(2));
    assertThat(table.isEmpty()).isTrue();
  }

  @Test
  void repeatedReleaseSparesALaterLockOnTheSameKey() {
    long number = acquire(1, RowLockMode.UPDATE).getRequest().number();
    table.releaseRange(getHolder(1), number, number + 1);
    RowLockClaim later = acquire(1, RowLockMode.UPDATE);

    table.releaseRange(getHolder(1), number, number + 1);

    assertThat(later.isGranted()).isTrue();
  }

  @Test
  void requestThatArrivesAfterItsReleaseTakesNoLock() {
    RowLockHolder holder = getHolder(1);
    LockRequest request = createRequest(RowLockMode.UPDATE);
    table.releaseRange(holder, 0, request.number() + 1);

    table.acquire(holder, request, true, false);

    assertThat(table.isEmpty()).isTrue();
  }

  @Test
  void removedHolderLeavesNothingAndReturnsWithAnotherToken() {
    long token = getHolder(1).getToken();
    acquire(1, RowLockMode.SHARE);
    acquire(1, RowLockMode.DELETE);

    table.removeHolder(getHolder(1));

    assertThat(table.isEmpty()).isTrue();
    assertThat(getHolder(1).getToken()).isNotEqualTo(token);
  }

  private RowLockClaim acquire(int owner, RowLockMode mode) {
    return table.acquire(getHolder(owner), createRequest(mode), true, false);
  }

  private LockRequest createRequest(RowLockMode mode) {
    return new LockRequest(++lastNumber, KEY, mode);
  }

  private RowLockHolder getHolder(int owner) {
    return table.getOrAddHolder(TransactionId.create(owner, 1, 0));
  }
}
