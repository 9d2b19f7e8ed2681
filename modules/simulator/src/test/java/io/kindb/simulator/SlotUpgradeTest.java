package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** A slot in a cluster whose upgrade is not finished. */
class SlotUpgradeTest extends SlotTestBase {
  private int pendingReadCount;
  private int maxPendingReadCount;

  SlotUpgradeTest() {
    super(SimulatedCluster.startInVersion(1, 3, 32, ClusterVersion.LATEST - 1));
  }

  @Test
  void fewPagesOfUnlimitedSizeAreReadAtOnce() {
    connection.query(
        "CREATE TABLE items (id int PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE items");
    createSlot();
    connection.query("INSERT INTO items SELECT generate_series(1, 200)");
    simulation.addCallObserver(
        (_, _, request, response) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.ReadChanges) {
            maxPendingReadCount = Math.max(maxPendingReadCount, ++pendingReadCount);
            response.onComplete((_, _) -> pendingReadCount--);
          }
        });

    assertThat(readChanges(1, openSlot(1))).hasSize(200);
    assertThat(maxPendingReadCount).isBetween(1, 3);
  }
}
