package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.runtime.SimulatedNode;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Restarts after checkpoints have covered the entry at which node 2 diverged. */
final class DivergedRestartTest {
  private static final long ELECTION_TIMEOUT_MILLIS = 5_000;

  private final TestCluster cluster =
      TestCluster.createWithGroups(3, 3, 1, ReplicationOptions.DEFAULT);
  private final TestNode reportingNode = cluster.getNode(2);

  @Test
  void groupRefusesAndKeepsBothHistoriesAfterARestart() {
    reportDivergence();
    long appliedIndex = reportingNode.getStatus(0).appliedIndex();

    restartWithNodes(1, 2, 3);

    assertThat(reportingNode.installedSnapshotCount).as("installedSnapshotCount").isZero();
    assertThat(reportingNode.getStatus(0).appliedIndex()).isEqualTo(appliedIndex);
    assertThat(cluster.findLeader(0)).isNull();
    assertThat(cluster.nodes).allMatch(node -> node.isActive() && node.invalidStore == null);
  }

  @Test
  void nodeWithADivergedReplicaDivertsItsClients() {
    assertThat(reportingNode.getHost(0).getHealthView().shouldDivertClients()).isFalse();

    reportDivergence();

    HealthView health = reportingNode.getHost(0).getHealthView();
    assertThat(health.listProblems()).containsExactly("diverged replicas");
    assertThat(health.shouldDivertClients()).isTrue();
  }

  @Test
  void otherHistoryServesWithoutTheReportingNode() {
    reportDivergence();
    restartWithNodes(1, 2, 3);
    restartWithNodes(1, 3);

    cluster.write(0, 0);

    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(3);
  }

  @Test
  void anotherGroupOfTheReportingNodeServesAfterARestart() {
    reportDivergence();
    cluster.nodes.forEach(node -> node.getHost(1).bootstrapGroup(1, List.of(1, 2), 2));
    cluster.write(1, 0);
    restartWithNodes(1, 2, 3);

    cluster.write(1, 0);

    assertThat(cluster.getHistory(1).getCommandCount()).isEqualTo(2);
  }

  @Test
  void majorityThatDetectedTheConflictServesAfterItsMarkersAreDeleted() {
    // The second election gives node 2 the highest term, so it leads and the others detect that.
    divergeReplicas(/* lostElectionCount= */ 2);
    awaitCheckpoint();
    restartWithNodes(1, 2, 3);
    restartWithNodes(1, 3);
    assertThat(cluster.findLeader(0)).isNull();
    killNodes();
    for (int nodeId : List.of(1, 3)) {
      cluster.getNode(nodeId).machine.getDisk().deleteFile("replication/diverged/0");
    }
    restartWithNodes(1, 3);

    cluster.write(0, 0);

    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(3);
  }

  @Test
  void groupRefusesIfTheHistoriesFirstMeetAfterACheckpoint() {
    divergeReplicas(/* lostElectionCount= */ 1);
    restartWithNodes(1, 3);
    awaitCheckpoint();

    restartWithNodes(1, 2, 3);

    assertThat(reportingNode.installedSnapshotCount).as("installedSnapshotCount").isZero();
    assertThat(cluster.findLeader(0)).isNull();
  }

  @Test
  void provenRollbackKeepsTheStoreThatTheOtherHistoryNeeds() {
    var image = cluster.getNode(1).machine.copyDisk();
    restartWithNodes(1, 2);
    awaitCheckpoint();
    killNodes();
    cluster.getNode(1).machine.rollBackMachine(image);
    restartWithNodes(1, 3);
    cluster.write(0, 0);

    reportingNode.start();
    awaitCheckpoint();

    TestNode rolledBackNode = cluster.getNode(1);
    assertThat(rolledBackNode.invalidStore).isNull();
    assertThat(rolledBackNode.getStatus(0)).isNull();
    assertThat(rolledBackNode.getHost(0).getHealthView().shouldDivertClients()).isTrue();
    restartWithNodes(1, 2, 3);
    awaitCheckpoint();
    assertThat(rolledBackNode.invalidStore).isNull();
    restartWithNodes(1, 3);
    cluster.write(0, 0);
    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(3);
  }

  @Test
  void provenRollbackWithoutASecondHistoryInvalidatesTheStore() {
    var image = cluster.getNode(1).machine.copyDisk();
    restartWithNodes(1, 2);
    awaitCheckpoint();
    killNodes();
    cluster.getNode(1).machine.rollBackMachine(image);

    restartWithNodes(1, 2);
    awaitCheckpoint();

    assertThat(cluster.getNode(1).invalidStore).hasMessageContaining("rolled back");
  }

  @Test
  void blockLevelRollbackStartsNoSecondHistory() {
    rollBackFirstNode(/* lostElectionCount= */ 1, SimulatedNode::rollBackDisk);
    awaitCheckpoint();
    assertThat(cluster.findLeader(0)).isNull();

    restartWithNodes(1, 2, 3);
    cluster.write(0, 0);
    cluster.awaitConvergence();

    assertThat(reportingNode.installedSnapshotCount).as("installedSnapshotCount").isZero();
  }

  /** Only a rollback that includes the restart record passes as a restart. */
  private void divergeReplicas(int lostElectionCount) {
    rollBackFirstNode(lostElectionCount, SimulatedNode::rollBackMachine);
    cluster.write(0, 0);
  }

  private void rollBackFirstNode(
      int lostElectionCount, BiConsumer<SimulatedNode, SimulatedNode.DiskImage> rollback) {
    var image = cluster.getNode(1).machine.copyDisk();
    for (int count = 0; count < lostElectionCount; count++) {
      restartWithNodes(1, 2);
    }
    awaitCheckpoint();
    killNodes();
    rollback.accept(cluster.getNode(1).machine, image);
    reportingNode.machine.getDisk().deleteFile("replication/peers");
    restartWithNodes(1, 3);
  }

  private void reportDivergence() {
    divergeReplicas(/* lostElectionCount= */ 1);
    restartWithNodes(1, 3);
    reportingNode.start();
    awaitCheckpoint();
    assertThat(cluster.findLeader(0)).as("leader after the conflict").isNull();
  }

  private void awaitCheckpoint() {
    cluster.simulation.runFor(2 * cluster.options.checkpointIntervalMillis());
  }

  private void killNodes() {
    cluster.nodes.stream().filter(TestNode::isActive).forEach(node -> node.machine.kill());
  }

  private void restartWithNodes(int... nodeIds) {
    killNodes();
    for (int nodeId : nodeIds) {
      cluster.getNode(nodeId).start();
    }
    cluster.simulation.runFor(ELECTION_TIMEOUT_MILLIS);
  }
}
