package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Followers that fall behind, and the bounds on the WAL meanwhile. */
final class CatchUpTest {
  private final TestCluster cluster = TestCluster.createWithGroups(2, 3, 4, TestCluster.SMALL);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode follower = cluster.getNode(3);

  @Test
  void catchesUpFromTheWalAcrossCheckpoints() {
    follower.machine.crash();
    writeRounds(10);
    cluster.simulation.runFor(3 * cluster.options.checkpointIntervalMillis());
    follower.start();
    cluster.awaitConvergence();
    assertThat(follower.installedSnapshotCount).isZero();
  }

  @Test
  void fallsBackToSnapshotsBeyondTheRetainedWal() {
    follower.machine.crash();
    writeRounds(300);
    assertThat(leader.measureWalBytes()).isLessThan(3 * cluster.options.retainedWalBytes());
    follower.start();
    cluster.awaitConvergence();
    assertThat(follower.installedSnapshotCount).isEqualTo(4);
  }

  @Test
  void reclaimsTheWalBehindAnEntryThatCannotCommit() {
    cluster.moveGroup(0, List.of(1, 3), 1);
    follower.machine.crash();
    leader.getStateMachine(0).write(cluster.createCommand(0));
    for (int i = 0; i < 1_000; i++) {
      cluster.write(1, 50);
      cluster.simulation.runFor(10);
    }
    assertThat(leader.measureWalBytes()).isLessThan(3 * cluster.options.retainedWalBytes());

    leader.machine.crash();
    leader.start();
    follower.start();
    cluster.awaitConvergence();
    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(2);
  }

  @Test
  void replicatesACommandThatExceedsEveryBufferLimit() {
    cluster.write(0, 34 << 20);
    cluster.write(0, 0);
    follower.machine.crash();
    follower.start();
    cluster.awaitConvergence();
    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(3);
    assertThat(leader.getStatus(0).term()).isEqualTo(2);
  }

  @Test
  void recoversWithAnotherLoopCount() {
    writeRounds(50);
    for (TestNode node : cluster.nodes) {
      node.machine.crash();
      node.machine.setLoopCount(node.nodeId + 3);
      node.start();
    }
    cluster.awaitConvergence();
    assertThat(follower.getStateMachine(3).getCommandCount()).isEqualTo(51);
  }

  private void writeRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      cluster.writeToAllGroups();
      cluster.simulation.runFor(20);
    }
  }
}
