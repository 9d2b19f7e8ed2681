package io.kindb.partition.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.CommitPermitRequest;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.MemoryBudget;
import org.junit.jupiter.api.Test;

/** The limit is 100 bytes. */
class CommitPermitTableTest {
  private final CommitPermitTable table = new CommitPermitTable(new MemoryBudget(800));
  private long nowMillis;

  @Test
  void youngerTransactionDoesNotStarveAWaiter() {
    assertThat(updatePermit(2, Action.ACQUIRE, 40)).isTrue();
    assertThat(updatePermit(1, Action.ACQUIRE, 1_000)).isFalse();
    assertThat(updatePermit(3, Action.ACQUIRE, 40)).isFalse();

    updatePermit(2, Action.RELEASE, 40);

    assertThat(updatePermit(3, Action.ACQUIRE, 40)).isFalse();
    assertThat(updatePermit(1, Action.ACQUIRE, 1_000)).isTrue();
  }

  @Test
  void repeatedRequestKeepsItsPermit() {
    updatePermit(2, Action.ACQUIRE, 70);
    updatePermit(1, Action.ACQUIRE, 70);

    assertThat(updatePermit(2, Action.ACQUIRE, 70)).isTrue();
  }

  @Test
  void renewalRestoresAnExpiredPermit() {
    updatePermit(1, Action.ACQUIRE, 70);
    nowMillis += CommitPermitRequest.LEASE_MILLIS + 1;
    assertThat(updatePermit(2, Action.ACQUIRE, 70)).isTrue();

    updatePermit(1, Action.RENEW, 70);
    updatePermit(2, Action.RELEASE, 70);

    assertThat(updatePermit(3, Action.ACQUIRE, 70)).isFalse();
  }

  private boolean updatePermit(long timestamp, Action action, long byteCount) {
    return table.updatePermit(
        new CommitPermitRequest(TransactionId.create(timestamp, 1, 0), action, byteCount),
        nowMillis);
  }
}
