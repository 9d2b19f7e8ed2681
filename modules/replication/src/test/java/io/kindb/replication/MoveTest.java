package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moving a group between nodes (I3). */
final class MoveTest {
  private static final int GROUP_ID = 0;

  @Test
  void replacesEveryReplicaAndReclaimsTheirStorageAndFiles() {
    TestCluster cluster = createCluster(1);
    cluster.moveGroup(GROUP_ID, List.of(4, 5, 6), 5);
    cluster.awaitConvergence();
    assertThat(cluster.findLeader(GROUP_ID).nodeId).isEqualTo(5);
    assertThat(cluster.getNode(1).getStatus(GROUP_ID)).isNull();
    cluster.simulation.runFor(3 * cluster.options.checkpointIntervalMillis());
    assertThat(cluster.getNode(5).machine.getDisk().listFiles("snapshots")).isEmpty();
  }

  @Test
  void revivesARemovedReplicaNeitherByReplayNorByBootstrap() {
    TestCluster cluster = createCluster(2);
    TestNode removed = cluster.getNode(3);
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 4), 1);
    cluster.awaitConvergence();
    cluster.simulation.getNetwork().isolate(removed.machine);
    removed.machine.crash();
    removed.start();
    cluster.simulation.runUntil(removed::isActive);
    removed.getHost(GROUP_ID).bootstrapGroup(GROUP_ID, List.of(1, 2, 3), 1);
    assertThat(removed.getStatus(GROUP_ID)).isNull();
    cluster.getHistory(GROUP_ID).checkStorage(removed.getStorage(GROUP_ID), 0);
  }

  @Test
  void keepsAllKeysUntilTheRemovalIsDurable() {
    assertThat(IntStream.range(0, 8).filter(MoveTest::survivesUnsyncedRemoval).count())
        .isPositive();
  }

  /**
   * Flushes storage ahead of the WAL and crashes. The replica must come back whole or not at all.
   */
  private static boolean survivesUnsyncedRemoval(int seed) {
    TestCluster cluster = createCluster(seed);
    TestNode removed = cluster.getNode(3);
    // A commit index is durable only with a later entry, such as the first of a new leader.
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 3), 2);
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 3), 1);
    cluster.simulation.runFor(3 * cluster.options.checkpointIntervalMillis());
    removed.machine.setMaxBlockingLatencyMicros(3_600_000_000L);
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 4), 1);
    cluster.simulation.runUntil(() -> removed.getStatus(GROUP_ID) == null);
    cluster.simulation.runFor(10);
    removed.machine.getProcess().getStorage().flush();
    removed.machine.crash();
    cluster.simulation.getNetwork().isolate(removed.machine);
    removed.start();
    cluster.simulation.runUntil(removed::isActive);
    boolean hasSurvived = removed.getStatus(GROUP_ID) != null;
    cluster.getHistory(GROUP_ID).checkStorage(removed.getStorage(GROUP_ID), hasSurvived ? 101 : 0);
    return hasSurvived;
  }

  @Test
  void addsARemovedNodeAgain() {
    TestCluster cluster = createCluster(3);
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 4), 1);
    cluster.write(GROUP_ID, 0);
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 3), 3);
    cluster.awaitConvergence();
    assertThat(cluster.getNode(3).installedSnapshotCount).isEqualTo(1);
  }

  @Test
  void refusesToUndoAMoveOnALeaderWithAnOlderTarget() {
    TestCluster cluster = createCluster(7);
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 4), 4);
    checkTargetIsRefused(cluster, 0, List.of(1, 2, 3));
  }

  @Test
  void refusesAMoveThatWasCancelledBeforeItsFirstChange() {
    TestCluster cluster = createCluster(8);
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 3), 2);
    checkTargetIsRefused(cluster, 0, List.of(1, 2, 4));
  }

  private static void checkTargetIsRefused(
      TestCluster cluster, long targetVersion, List<Integer> voters) {
    TestNode leader = cluster.awaitLeader(GROUP_ID);
    Configuration expected = leader.getStatus(GROUP_ID).configuration();
    Promise<Boolean> reached =
        leader.getHost(GROUP_ID).reconfigureGroup(GROUP_ID, targetVersion, voters, Network.NO_NODE);
    assertThat(cluster.simulation.await(reached)).isFalse();
    cluster.awaitConvergence();
    assertThat(cluster.findLeader(GROUP_ID).getStatus(GROUP_ID).configuration())
        .isEqualTo(expected);
  }

  @Test
  void removesAReplicaThatWasDownUntilAllItsPeersWereReplaced() {
    TestCluster cluster = createCluster(4);
    TestNode stale = cluster.getNode(3);
    stale.machine.crash();
    cluster.moveGroup(GROUP_ID, List.of(4, 5, 6), 4);
    cluster.awaitConvergence();
    stale.start();
    cluster.simulation.runFor(5_000);
    assertThat(stale.getStatus(GROUP_ID)).isNotNull();
    stale.getHost(GROUP_ID).verifyMembership(GROUP_ID, List.of(4, 5, 6));
    cluster.awaitConvergence();
    assertThat(stale.getStatus(GROUP_ID)).isNull();
  }

  @Test
  void keepsAMemberThatIsAskedToVerifyItsMembership() {
    TestCluster cluster = createCluster(5);
    cluster.nodes.forEach(
        node -> node.getHost(GROUP_ID).verifyMembership(GROUP_ID, List.of(1, 2, 3, 4)));
    cluster.simulation.runFor(2_000);
    cluster.awaitConvergence();
    assertThat(cluster.getNode(1).getStatus(GROUP_ID).term()).isEqualTo(2);
  }

  /** A move takes about 50 virtual milliseconds, so the delays cover each of its stages. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void survivesACrashAtEveryStage(int crashedNodeId) {
    for (int delayMillis = 0; delayMillis < 120; delayMillis += 2) {
      TestCluster cluster = createCluster(delayMillis);
      TestNode crashed = cluster.getNode(crashedNodeId);
      cluster.getNode(1).getHost(GROUP_ID).reconfigureGroup(GROUP_ID, 1, List.of(1, 3, 4), 4);
      cluster.simulation.runFor(delayMillis);
      crashed.machine.crash();
      crashed.start();
      cluster.simulation.runFor(1_000);
      cluster.moveGroup(GROUP_ID, List.of(1, 3, 4), 4);
      cluster.awaitConvergence();
      assertThat(cluster.getNode(4).getStateMachine(GROUP_ID).getCommandCount()).isEqualTo(101);
    }
  }

  /** Node 3 is lost first, and its replacement as soon as the leader appends its promotion. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesTheLossOfAReplacementDuringItsPromotion(boolean restartsSurvivors) {
    TestCluster cluster = createCluster(7);
    upgradeNodes(cluster);
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 3), 1);
    cluster.getNode(3).machine.kill();
    cluster.simulation.runFor(2_000);
    TestNode leader = cluster.getNode(1);
    long promotionIndex = leader.getStatus(GROUP_ID).lastLogIndex() + 2;
    leader.getHost(GROUP_ID).reconfigureGroup(GROUP_ID, 1, List.of(1, 2, 4), 1);
    cluster.simulation.runUntil(() -> leader.getStatus(GROUP_ID).lastLogIndex() >= promotionIndex);

    cluster.getNode(4).machine.kill();
    if (restartsSurvivors) {
      for (TestNode node : cluster.nodes.subList(0, 2)) {
        cluster.simulation.runUntil(
            () -> node.getStatus(GROUP_ID).lastLogIndex() >= promotionIndex);
      }
      cluster.simulation.getNetwork().isolate(leader.machine);
      cluster.simulation.runFor(100);
      cluster.nodes.subList(0, 2).forEach(node -> node.machine.kill());
      cluster.simulation.getNetwork().heal();
      cluster.nodes.subList(0, 2).forEach(TestNode::start);
    }
    cluster.simulation.runFor(5_000);

    assertThat(cluster.findLeader(GROUP_ID)).isNotNull();
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 5), 1);
    cluster.awaitConvergence();
    assertThat(cluster.getNode(5).getStateMachine(GROUP_ID).getCommandCount()).isEqualTo(101);
  }

  @Test
  void survivesTheLossOfALeaderAndItsReplacement() {
    TestCluster cluster = createCluster(7);
    upgradeNodes(cluster);
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 3), 3);
    cluster.awaitConvergence();
    TestNode survivor = cluster.getNode(1);
    long promotionIndex = survivor.getStatus(GROUP_ID).lastLogIndex() + 2;
    cluster.getNode(3).getHost(GROUP_ID).reconfigureGroup(GROUP_ID, 1, List.of(1, 2, 4), 1);
    cluster.simulation.runUntil(
        () -> survivor.getStatus(GROUP_ID).lastLogIndex() >= promotionIndex);

    cluster.getNode(3).machine.kill();
    cluster.getNode(4).machine.kill();
    cluster.simulation.runFor(5_000);

    assertThat(cluster.findLeader(GROUP_ID)).isNotNull();
    cluster.moveGroup(GROUP_ID, List.of(1, 2, 5), 1);
    cluster.awaitConvergence();
    assertThat(cluster.getNode(5).getStateMachine(GROUP_ID).getCommandCount()).isEqualTo(101);
  }

  private static void upgradeNodes(TestCluster cluster) {
    for (TestNode node : cluster.nodes) {
      node.machine.kill();
      node.clusterVersion = ClusterVersion.LATEST;
      node.start();
    }
  }

  @Test
  void rejectsAnInvalidTarget() {
    ReplicaHost host = createCluster(6).getNode(1).getHost(GROUP_ID);
    assertThatThrownBy(() -> host.reconfigureGroup(GROUP_ID, 1, List.of(1, 2, 2), 1))
        .hasMessageContaining("voters=[1, 2, 2]");
    assertThatThrownBy(() -> host.reconfigureGroup(GROUP_ID, 1, List.of(1, 2), 3))
        .hasMessageContaining("preferredLeaderNodeId=3");
  }

  private static TestCluster createCluster(long seed) {
    TestCluster cluster = TestCluster.createWithGroups(seed, 6, 1, TestCluster.SMALL);
    for (int i = 0; i < 100; i++) {
      cluster.write(GROUP_ID, 0);
    }
    return cluster;
  }
}
