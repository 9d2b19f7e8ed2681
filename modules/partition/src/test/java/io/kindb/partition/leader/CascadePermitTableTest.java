package io.kindb.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.TransactionId;
import org.junit.jupiter.api.Test;

class CascadePermitTableTest {
  private final CascadePermitTable table = new CascadePermitTable();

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
    assertThat(updatePermit(2, Action.RENEW, 5_000)).isTrue();
    assertThat(updatePermit(3, Action.ACQUIRE, 11_000)).isFalse();
    assertThat(updatePermit(3, Action.ACQUIRE, 16_000)).isTrue();
  }

  private boolean updatePermit(int age, Action action, long nowMillis) {
    return table.updatePermit(
        new UpdateCascadePermit(TransactionId.createLocal(age), action, 1), nowMillis);
  }
}
