package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.runtime.SimulatedNode.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reboots, and rollbacks that no peer disproves (I4). */
final class RestartRuleTest {
  private TestCluster cluster = createCluster(ClusterVersion.LATEST);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackWithinOneBootFormsNoMajority(boolean isRestartedAgain) {
    killNodes(3);
    DiskImage image = cluster.getNode(2).machine.copyDisk();
    cluster.write(0, 0);
    killNodes(1);
    rollBackNode(2, image);
    if (isRestartedAgain) {
      cluster.simulation.runFor(1_000);
      killNodes(2);
      startNodes(2);
    }
    startNodes(3);

    assertGroupWaitsForNode(1);
  }

  @Test
  void originalWithALongerWalFormsNoMajority() {
    killNodes(3);
    DiskImage copy = cluster.getNode(2).machine.copyDisk();
    cluster.getNode(2).getHost(1).bootstrapGroup(1, List.of(2), 2);
    cluster.write(1, 10_000);
    DiskImage original = cluster.getNode(2).machine.copyDisk();
    cluster.getNode(2).machine.kill();
    cluster.getNode(2).machine.rollBackDisk(copy);
    cluster.getNode(2).machine.getDisk().replaceFile("assume-complete", new byte[0]);
    startNodes(2);
    cluster.write(0, 0);
    killNodes(1);
    rollBackNode(2, original);
    startNodes(3);

    assertGroupWaitsForNode(1);
  }

  @Test
  void voterRolledBackToBeforeItsReplicaDoesNotSupportADeposedLeader() {
    DiskImage image = cluster.getNode(4).machine.copyDisk();
    cluster.moveGroup(0, List.of(1, 2, 4), 1);
    TestNode deposedNode = cluster.getNode(1);
    deposedNode.machine.pause();
    cluster.simulation.getNetwork().isolate(deposedNode.machine);
    cluster.write(0, 0);
    killNodes(2);
    cluster.simulation.getNetwork().heal();
    cluster.simulation.getNetwork().isolate(cluster.getNode(2).machine);
    rollBackNode(4, image);

    deposedNode.machine.resume();

    var outcome = deposedNode.getStateMachine(0).write(cluster.createCommand(0));

    assertThat(cluster.simulation.await(outcome)).isFalse();
    assertThat(cluster.getNode(4).installedSnapshotCount).isEqualTo(2);
    cluster.simulation.getNetwork().heal();
    assertGroupWaitsForNode(2);
  }

  @Test
  void twoVotersWithoutTheirReplicasRecoverFromTheThird() {
    List<DiskImage> images = cluster.nodes.stream().map(node -> node.machine.copyDisk()).toList();
    cluster.moveGroup(0, List.of(1, 4, 5), 1);
    rollBackNode(4, images.get(3));
    rollBackNode(5, images.get(4));

    assertGroupServes();
  }

  @Test
  void groupWaitsForEveryVoterAfterAPowerLoss() {
    cutPower();
    startNodes(2, 3);

    assertGroupWaitsForNode(1);
  }

  @Test
  void recoveryOutlastsSlowSyncs() {
    TestCluster.createGroups(cluster, 64);
    cutPower();
    cluster.nodes.forEach(node -> node.machine.setMaxBlockingLatencyMicros(2_000_000));
    startNodes(1, 2, 3);

    assertThat(
            cluster.simulation.tryRunUntil(
                () -> cluster.getGroupIds().stream().allMatch(id -> cluster.findLeader(id) != null),
                60_000))
        .isTrue();
  }

  @Test
  void recoveryDoesNotWaitForARemovedVoter() {
    cluster.moveGroup(0, List.of(1, 2, 4), 1);
    cluster.awaitConvergence();
    cutPower();
    startNodes(1, 2, 4);

    assertGroupServes();
  }

  @Test
  void powerLossAtTheEndOfAMoveDoesNotWaitForTheRemovedVoter() {
    cluster.moveGroup(0, List.of(1, 2, 4), 1);
    cutPower();
    startNodes(1, 2, 4);

    assertGroupServes();
  }

  @Test
  void overrideAppliesToOneRecovery() {
    cutPower();
    startNodes(2, 3);
    declareLost(1);
    assertGroupServes();

    cutPower();
    startNodes(2, 3);
    assertGroupWaitsForNode(1);
  }

  @Test
  void repeatedOverrideDoesNotPostponeTheRecovery() {
    cutPower();
    startNodes(2, 3);
    for (int count = 0; count < 100; count++) {
      declareLost(1);
      cluster.simulation.runFor(100);
    }

    assertThat(cluster.findLeader(0)).isNotNull();
  }

  @Test
  void overrideNeedsAMajority() {
    cutPower();
    startNodes(3);
    declareLost(1, 2);

    assertGroupHasNoLeader();
    assertThat(listAwaitedNodeIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 70_000})
  void rejoinedReplicaFormsAMajorityAfterAProcessRestart(long uptimeMillis) {
    cluster.getNode(2).machine.crash();
    startNodes(2);
    cluster.simulation.runUntil(() -> countRejoiningReplicas(2) == 1, 1_000);
    cluster.simulation.runFor(uptimeMillis);
    assertThat(countRejoiningReplicas(2)).isZero();
    killNodes(1, 2);
    startNodes(2);

    assertGroupServes();
  }

  @Test
  void suspectVoterCountsAsRejoiningWhileItInstallsASnapshot() {
    cluster = TestCluster.createWithGroups(1, 3, 1, TestCluster.SMALL);
    TestNode node = cluster.getNode(2);
    node.machine.crash();
    for (int count = 0; count < 100; count++) {
      cluster.write(0, 1_000);
      cluster.simulation.runFor(100);
    }
    node.machine.setMaxBlockingLatencyMicros(300_000);
    startNodes(2);
    cluster.simulation.runUntil(() -> node.getStatus(0) == null);

    while (node.getStatus(0) == null) {
      assertThat(countRejoiningReplicas(2)).isOne();
      assertThat(node.getHost(0).getHealthView().replicaProblems().hasLaggingReplica()).isTrue();
      cluster.simulation.runFor(10);
    }
    cluster.simulation.runUntil(() -> countRejoiningReplicas(2) == 0);
  }

  @Test
  void founderGrantsNoRecoveryBeforeItHasBootstrappedItsReplica() {
    cluster.getNode(1).machine.crash();
    startNodes(1);
    cluster.getNode(1).getHost(1).bootstrapGroup(1, List.of(1, 2, 3), 1);
    cluster.simulation.runFor(2_000);
    killNodes(1);
    List.of(2, 3)
        .forEach(id -> cluster.getNode(id).getHost(1).bootstrapGroup(1, List.of(1, 2, 3), 1));
    cluster.write(1, 0);
    cutPower();
    startNodes(1, 2, 3);

    assertThat(cluster.awaitLeader(1).getStateMachine(1).getCommandCount()).isOne();
  }

  @Test
  void soleVoterServesAfterAPowerLoss() {
    cluster.moveGroup(0, List.of(1), 1);
    cluster.awaitConvergence();
    cutPower();
    startNodes(1);

    assertGroupServes();
  }

  @Test
  void restoredSoleVoterServesAfterTheOverride() {
    cluster.moveGroup(0, List.of(1), 1);
    cluster.awaitConvergence();
    cutPower();
    cluster.getNode(1).machine.restoreDisk(cluster.getNode(1).machine.copyDisk());
    startNodes(1);
    assertGroupHasNoLeader();
    assertThat(listAwaitedNodeIds()).containsExactly(1);

    declareLost(1);
    assertGroupServes();
  }

  @Test
  void rebootBeforeTheActivationNeedsOnlyAMajority() {
    cluster = createCluster(/* clusterVersion= */ 4);
    cutPower();
    startNodes(2, 3);
    cluster.nodes.forEach(TestNode::activateLatestVersion);
    cluster.awaitLeader(0);
    killNodes(2, 3);
    startNodes(2, 3);

    assertGroupServes();
  }

  private static TestCluster createCluster(int clusterVersion) {
    var cluster = new TestCluster(1, 5, ReplicationOptions.DEFAULT, clusterVersion);
    cluster.simulation.ignorePeerMarks();
    return TestCluster.createGroups(cluster, 1);
  }

  private void cutPower() {
    cluster.nodes.forEach(node -> node.machine.crash());
  }

  private void killNodes(Integer... nodeIds) {
    List.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).machine.kill());
  }

  private void startNodes(Integer... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.getNode(nodeId).start();
      cluster.simulation.runUntil(cluster.getNode(nodeId)::isActive);
    }
  }

  private void rollBackNode(int nodeId, DiskImage image) {
    killNodes(nodeId);
    cluster.getNode(nodeId).machine.rollBackDisk(image);
    startNodes(nodeId);
  }

  private void declareLost(Integer... nodeIds) {
    listHosts().forEach(host -> host.declareLost(List.of(nodeIds)));
  }

  private int countRejoiningReplicas(int nodeId) {
    return cluster.getNode(nodeId).getHost(0).getRecoveryStatus().rejoiningCount();
  }

  private List<Integer> listAwaitedNodeIds() {
    return RecoveryStatus.mergeAll(
            listHosts().stream().map(ReplicaHost::getRecoveryStatus).toList())
        .listAwaitedNodeIds();
  }

  private List<ReplicaHost> listHosts() {
    return cluster.nodes.stream().filter(TestNode::isActive).map(node -> node.getHost(0)).toList();
  }

  private void assertGroupHasNoLeader() {
    assertThat(cluster.simulation.tryRunUntil(() -> cluster.findLeader(0) != null, 10_000))
        .as("a leader serves")
        .isFalse();
  }

  private void assertGroupWaitsForNode(int nodeId) {
    assertGroupHasNoLeader();
    assertThat(listAwaitedNodeIds()).containsExactly(nodeId);

    startNodes(nodeId);
    assertThat(cluster.awaitLeader(0).getStateMachine(0).getCommandCount())
        .isEqualTo(cluster.getHistory(0).getAcknowledgedCount());
  }

  private void assertGroupServes() {
    int previousCount = cluster.getHistory(0).getCommandCount();
    cluster.write(0, 0);
    cluster.awaitConvergence();
    assertThat(cluster.getHistory(0).getCommandCount()).isGreaterThan(previousCount);
  }
}
