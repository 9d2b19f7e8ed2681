package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.replication.NodePhase;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import org.junit.jupiter.api.Test;

/** One redirect corrects a gateway's routes to all partitions that have left a node. */
class OutdatedRouteTest {
  private static final int NODE_COUNT = 6;
  private static final int PARTITION_COUNT = 384;
  private static final int ROW_COUNT = 2_000;

  private final SimulatedCluster cluster =
      SimulatedCluster.startWithLoops(1, NODE_COUNT, PARTITION_COUNT, 3);
  private final SimulatedConnection connection = cluster.connect(1);
  private int redirectCount;

  @Test
  void fewReadsAreRedirectedAfterANodeHasLostAndRegainedItsLeaderships() {
    connection.query("CREATE TABLE tasks (id int PRIMARY KEY)");
    connection.query("INSERT INTO tasks SELECT generate_series(1, " + ROW_COUNT + ")");
    cluster.getSimulation().runFor(20_000);
    readAllRows();
    cluster
        .getSimulation()
        .setCallObserver(
            (_, _, _, response) ->
                response.onValue(
                    value ->
                        redirectCount += value instanceof PartitionResponse.NotLeader ? 1 : 0));

    assertThat(countRedirectsInPhase(NodePhase.WARMING_UP)).isBetween(1, NODE_COUNT);
    assertThat(countRedirectsInPhase(NodePhase.RUNNING)).isBetween(1, 2 * NODE_COUNT);
  }

  private int countRedirectsInPhase(NodePhase phase) {
    cluster.getNode(0).setPhase(phase);
    cluster.getSimulation().runFor(20_000);
    redirectCount = 0;
    readAllRows();
    return redirectCount;
  }

  private void readAllRows() {
    for (int id = 1; id <= ROW_COUNT; id++) {
      assertThat(connection.query("SELECT id FROM tasks WHERE id = " + id)).hasSize(1);
    }
  }
}
