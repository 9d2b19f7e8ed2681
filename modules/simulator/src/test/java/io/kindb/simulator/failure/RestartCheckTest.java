package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.RestartCheck;
import io.kindb.replication.NodePhase;
import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartCheckTest {
  private static final int NODE_COUNT = 3;
  private static final int PARTITION_COUNT = 60;

  @Test
  void rollingRestartWaitsForTheWarmUpAndTheLeaderships() {
    SimulatedCluster cluster = startCluster();
    for (int index = 0; index < NODE_COUNT; index++) {
      int nodeId = cluster.getNodeId(index);
      cluster.stopNode(index);
      assertThat(listBlockers(cluster)).containsExactly("node %d is unreachable".formatted(nodeId));

      cluster.startNode(index);
      cluster.waitUntilReady();
      cluster.getNode(index).setPhase(NodePhase.WARMING_UP);
      cluster.getSimulation().runFor(5_000);
      assertThat(listBlockers(cluster)).containsExactly("node %d: warming up".formatted(nodeId));

      cluster.getNode(index).setPhase(NodePhase.RUNNING);
      cluster.getSimulation().runFor(200);
      assertThat(listBlockers(cluster)).containsExactly("leaderships are moving");

      cluster.getSimulation().runFor(9_000);
      assertThat(listBlockers(cluster)).isEmpty();
    }
  }

  @Test
  void liveNodeThatLacksCommittedEntriesBlocksARestart() {
    SimulatedCluster cluster = startCluster();
    cluster.connect(0).query("CREATE TABLE tasks (id int PRIMARY KEY, body text)");
    cluster.stopNode(2);
    cluster
        .connect(0)
        .query("INSERT INTO tasks SELECT id, repeat('x', 1000) FROM generate_series(1, 5000) id");
    cluster.getSimulation().runFor(10_000);
    cluster.startNode(2);
    cluster.waitUntilReady();
    cluster.getMachine(2).setMaxBlockingLatencyMicros(1_000_000);
    cluster.getSimulation().runFor(3_000);

    assertThat(listBlockers(cluster))
        .contains("node %d: replicas are catching up".formatted(cluster.getNodeId(2)));

    cluster.getMachine(2).setMaxBlockingLatencyMicros(1_000);
    cluster.getSimulation().runFor(60_000);
    assertThat(listBlockers(cluster)).isEmpty();
  }

  @Test
  void restoredStoreBlocksARestartUntilItIsVerified() {
    SimulatedCluster cluster = startCluster();
    cluster.stopNode(2);
    cluster.getMachine(2).restoreDisk(cluster.getMachine(2).copyDisk());
    cluster.getMachine(1).pause();
    cluster.startNode(2);
    cluster.getSimulation().runFor(5_000);

    assertThat(listBlockers(cluster))
        .contains(
            "node %d: replicas are catching up".formatted(cluster.getNodeId(2)),
            "some partitions have no leader");

    cluster.getMachine(1).resume();
    cluster.getSimulation().runFor(30_000);
    assertThat(listBlockers(cluster)).isEmpty();
  }

  @Test
  void nodeBlocksARestartFromTheBeginningOfItsStopUntilALeaderHasReachedIt() {
    SimulatedCluster cluster = startCluster();
    int nodeId = cluster.getNodeId(2);
    cluster.getNode(2).setPhase(NodePhase.STOPPING);
    assertThat(listBlockers(cluster)).contains("node %d: stopping".formatted(nodeId));

    cluster.stopNode(2);
    cluster.startNode(2);
    cluster.waitUntilReady();
    assertThat(listBlockers(cluster))
        .contains("node %d: replicas are catching up".formatted(nodeId));
  }

  @Test
  void singleReplicaIsNeverSafe() {
    SimulatedCluster cluster = startCluster();
    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Configure(1, 6_000, null, null, null)));
    cluster.getSimulation().runFor(30_000);

    assertThat(listBlockers(cluster))
        .containsExactly("a partition needs 3 replicas to survive a restart, but has 1");
  }

  private static SimulatedCluster startCluster() {
    SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, PARTITION_COUNT);
    cluster.getSimulation().runFor(8_000);
    assertThat(listBlockers(cluster)).isEmpty();
    return cluster;
  }

  private static List<String> listBlockers(SimulatedCluster cluster) {
    AdminResponse.Status previous = fetchStatus(cluster);
    cluster.getSimulation().runFor(1_200);
    return RestartCheck.listBlockers(previous, fetchStatus(cluster));
  }

  private static AdminResponse.Status fetchStatus(SimulatedCluster cluster) {
    return (AdminResponse.Status)
        cluster.getSimulation().await(cluster.callAdmin(new AdminRequest.GetStatus()));
  }
}
