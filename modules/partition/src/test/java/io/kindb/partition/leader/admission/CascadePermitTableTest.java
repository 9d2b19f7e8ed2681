package io.kindb.partition.leader.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.leader.admission.CascadePermitTable.OverdueHolder;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.TransactionId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CascadePermitTableTest {
  private final CascadePermitTable table = new CascadePermitTable(-10_000);

  @Test
  void releasedPermitGoesToTheOldestWaiter() {
    assertThat(updatePermit(3, Action.ACQUIRE, 0)).isTrue();
    assertThat(updatePermit(2, Action.ACQUIRE, 0)).isFalse();
    assertThat(updatePermit(1, Action.ACQUIRE, 0)).isFalse();
    updatePermit(3, Action.RELEASE, 0);
    assertThat(updatePermit(2, Action.ACQUIRE, 0)).isFalse();
    assertThat(updatePermit(1, Action.ACQUIRE, 0)).isTrue();
  }

  @Test
  void permitOfAnEarlierLeaderCountsUntilItsLeaseExpires() {
    assertThat(updatePermit(1, Action.ACQUIRE, 0)).isTrue();
    assertThat(renewForPartition(2, 5_000)).isTrue();
    assertThat(updatePermit(3, Action.ACQUIRE, 61_000)).isFalse();
    assertThat(updatePermit(3, Action.ACQUIRE, 66_000)).isTrue();
  }

  @Test
  void newLeaderWaitsForRenewalsBeforeItGrants() {
    assertThat(updatePermit(1, Action.ACQUIRE, -10_000)).isFalse();
    assertThat(updatePermit(2, Action.RENEW, -9_500)).isTrue();
    assertThat(updatePermit(1, Action.ACQUIRE, 0)).isFalse();
  }

  @Test
  void permitIsFreeWhenAllItsHoldersHaveReleasedIt() {
    TransactionId age = TransactionId.createLocal(1);
    assertThat(updatePermit(1, Action.ACQUIRE, 0)).isTrue();
    table.updatePermit(new UpdateCascadePermit(age, 7, Action.RENEW, 1, 0), 0);
    updatePermit(1, Action.RELEASE, 0);
    assertThat(updatePermit(2, Action.ACQUIRE, 0)).isFalse();
    table.updatePermit(new UpdateCascadePermit(age, 7, Action.RELEASE, 1, 0), 0);
    assertThat(updatePermit(2, Action.ACQUIRE, 0)).isTrue();
  }

  @Test
  void permitOfAFailedGatewayExpiresAfter10Seconds() {
    assertThat(updatePermit(1, Action.ACQUIRE, 0)).isTrue();
    assertThat(updatePermit(2, Action.ACQUIRE, 9_000)).isFalse();
    assertThat(updatePermit(2, Action.ACQUIRE, 11_000)).isTrue();
  }

  @Test
  void overdueHolderIsRemovedUnlessItHasRenewed() {
    renewForPartition(1, 0);
    assertThat(table.pollOverdueHolders(1_000)).isEmpty();
    List<OverdueHolder> holders = table.pollOverdueHolders(3_000);
    assertThat(holders).hasSize(1);

    renewForPartition(1, 3_100);
    holders.forEach(table::removeHolder);
    assertThat(updatePermit(2, Action.ACQUIRE, 3_200)).isFalse();

    table.pollOverdueHolders(6_000).forEach(table::removeHolder);
    assertThat(updatePermit(2, Action.ACQUIRE, 6_000)).isTrue();
  }

  @Test
  void lightPermitsShareTheCapacity() {
    assertThat(IntStream.range(0, 10).filter(age -> updatePermit(age, Action.ACQUIRE, 8_192, 0)))
        .containsExactly(0, 1, 2, 3);
  }

  @Test
  void lightPermitPassesAnyNumberOfHeavyOnes() {
    IntStream.range(0, 100).forEach(age -> updatePermit(age, Action.ACQUIRE, 0));

    assertThat(updatePermit(100, Action.ACQUIRE, 8_192, 0)).isTrue();
  }

  @Test
  void lightPermitsLeaveCapacityForAnOlderHeavyOne() {
    IntStream.range(0, 4).forEach(age -> updatePermit(age, Action.ACQUIRE, 8_192, 0));
    assertThat(updatePermit(4, Action.ACQUIRE, 0)).isFalse();

    updatePermit(0, Action.RELEASE, 0);

    assertThat(updatePermit(5, Action.ACQUIRE, 8_192, 0)).isFalse();
    assertThat(updatePermit(4, Action.ACQUIRE, 0)).isTrue();
  }

  @Test
  void renewalByAPartitionKeepsTheWeight() {
    updatePermit(1, Action.ACQUIRE, 8_192, 0);
    renewForPartition(1, 0);

    assertThat(updatePermit(2, Action.ACQUIRE, 0)).isTrue();
  }

  private boolean renewForPartition(int age, long nowMillis) {
    return table.updatePermit(
        new UpdateCascadePermit(TransactionId.createLocal(age), 7, Action.RENEW, 1, 0), nowMillis);
  }

  private boolean updatePermit(int age, Action action, long nowMillis) {
    return updatePermit(age, action, UpdateCascadePermit.MAX_STEP_COUNT, nowMillis);
  }

  private boolean updatePermit(int age, Action action, int stepCount, long nowMillis) {
    return table.updatePermit(
        new UpdateCascadePermit(
            TransactionId.createLocal(age),
            UpdateCascadePermit.GATEWAY_HOLDER_ID,
            action,
            1,
            stepCount),
        nowMillis);
  }
}
