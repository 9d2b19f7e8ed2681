package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Disk;
import io.kindb.simulator.runtime.SimulatedNetwork;
import io.kindb.simulator.runtime.SimulatedNode.DiskImage;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Stores that come back empty, corrupt or older than their peers have seen them (I4). */
final class LostWritesTest {
  private final TestCluster cluster =
      TestCluster.createWithGroups(3, 4, 2, ReplicationOptions.DEFAULT);
  private final Simulation simulation = cluster.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final TestNode nodeA = cluster.getNode(1);
  private final TestNode nodeB = cluster.getNode(2);
  private final TestNode nodeC = cluster.getNode(3);

  @Test
  void restoredCopyFormsNoMajorityWithANodeThatMissedTheWrites() {
    assertNoServiceWithoutTheWrites(nodeB.machine::restoreDisk);
  }

  @Test
  void copyRestoredInPlaceAfterARestartFormsNoMajority() {
    assertNoServiceWithoutTheWrites(
        () -> {
          nodeB.machine.kill();
          nodeB.start();
        },
        nodeB.machine::restoreDiskInPlace);
  }

  @Test
  void copyOfARunningNodeRestoredInPlaceFormsNoMajority() {
    assertNoServiceWithoutTheWrites(
        () -> simulation.runFor(11_000), nodeB.machine::restoreDiskInPlace);
  }

  @Test
  void copyFromJustBeforeTheCrashRestoredInPlaceFormsNoMajority() {
    assertNoServiceWithoutTheWrites(nodeB.machine::restoreDiskInPlace);
  }

  @Test
  void blockLevelRollbackFormsNoMajorityWithANodeThatMissedTheWrites() {
    assertNoServiceWithoutTheWrites(nodeB.machine::rollBackDisk);
  }

  @Test
  void copyAssumedCompleteServesWithABareMajority() {
    cluster.nodes.forEach(node -> node.machine.kill());
    nodeB.machine.restoreDisk(nodeB.machine.copyDisk());
    nodeA.start();
    nodeB.start();
    assertThat(simulation.tryRunUntil(() -> cluster.findLeader(0) != null, 10_000)).isFalse();

    nodeB.machine.kill();
    nodeB.machine.getDisk().replaceFile("assume-complete", new byte[0]);
    nodeB.start();
    cluster.writeToAllGroups();
    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(2);
  }

  @Test
  void restoredSoleVoterDoesNotLeadAGroupThatHasGrown() {
    assertSoleVoterDoesNotLead(ClusterVersion.LATEST);
  }

  @Test
  void restoredSoleVoterOfVersion3DoesNotLeadAGroupThatHasGrown() {
    assertSoleVoterDoesNotLead(3);
  }

  @Test
  void restoredSoleVoterThatIsAssumedCompleteServes() {
    cluster.moveGroup(0, List.of(1), 1);
    nodeA.machine.kill();
    nodeA.machine.restoreDisk(nodeA.machine.copyDisk());
    nodeA.machine.getDisk().replaceFile("assume-complete", new byte[0]);
    nodeA.clusterVersion = ClusterVersion.LATEST;
    nodeA.start();

    cluster.write(0, 0);

    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(2);
  }

  @Test
  void wipedDiskFormsNoMajorityWithANodeThatMissedTheWrites() {
    assertNoServiceWithoutTheWrites(_ -> nodeB.machine.wipeDisk());
  }

  @Test
  void blockLevelRollbackIsProvenByAPeerThatHasRestartedSince() {
    DiskImage image = nodeB.machine.copyDisk();
    cluster.writeToAllGroups();
    simulation.runFor(1_500);
    cluster.nodes.forEach(node -> node.machine.crash());
    nodeB.machine.rollBackDisk(image);
    nodeA.start();
    nodeB.start();
    simulation.runFor(1_000);
    assertThat(nodeB.invalidStore).hasMessageContaining("rolled back");
    assertThat(nodeB.getStatus(0)).isNull();
    assertThat(cluster.findLeader(0)).isNull();
  }

  /** The copy's WAL position is the last that the leader announced, so no peer can disprove it. */
  @Test
  void restoredLeaderThatLostItsLastWriteCatchesUp() {
    network.isolate(nodeC.machine);
    simulation.runFor(2_000);
    DiskImage image = nodeA.machine.copyDisk();
    cluster.write(0, 0);
    nodeA.machine.crash();
    nodeA.machine.restoreDisk(image);
    network.heal();
    network.block(nodeB.machine, nodeC.machine);
    nodeA.start();
    simulation.runFor(5_000);
    assertThat(nodeA.invalidStore).isNull();
    network.heal();
    cluster.writeToAllGroups();
    cluster.awaitConvergence();
    assertThat(nodeA.getStateMachine(0).getCommandCount()).isEqualTo(3);
  }

  @Test
  void wholeClusterRestoredFromCopiesServesAndLaterNeedsOnlyAMajority() {
    cluster.nodes.forEach(node -> node.machine.kill());
    for (TestNode node : cluster.nodes) {
      node.machine.restoreDisk(node.machine.copyDisk());
      node.start();
    }
    cluster.writeToAllGroups();
    simulation.runFor(2_000);

    cluster.nodes.forEach(node -> node.machine.kill());
    nodeB.start();
    nodeC.start();
    cluster.writeToAllGroups();
    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(3);
  }

  @Test
  void corruptWalIsRefusedAtStartUp() {
    nodeB.machine.kill();
    Disk.DiskFile segment = nodeB.machine.getDisk().openFile("wal/000000.wal");
    segment.write(30, new byte[] {(byte) ~segment.read(30, 1)[0]}, 0, 1);
    nodeB.start();
    assertThat(nodeB.invalidStore).hasMessageContaining("WAL is corrupt");
  }

  @Test
  void missingWalIsRefusedAtStartUp() {
    nodeB.machine.crash();
    nodeB.start();
    nodeB.machine.crash();
    nodeB.machine.getDisk().deleteFile("wal/000000.wal");
    nodeB.start();
    assertThat(nodeB.invalidStore).hasMessageContaining("before the previous boot");
  }

  @Test
  void copyRejoinsAGroupThatShrinksToTwoVoters() {
    assertCopyRejoinsShrinkingGroup(/* moveDelayMillis= */ 3_000);
  }

  @Test
  void copyRejoinsAGroupThatShrankBeforeItsFailureWasDetected() {
    assertCopyRejoinsShrinkingGroup(/* moveDelayMillis= */ 0);
  }

  private void assertCopyRejoinsShrinkingGroup(int moveDelayMillis) {
    cluster.moveGroup(0, List.of(1, 2, 3, 4), 1);
    cluster.awaitConvergence();
    network.isolate(nodeB.machine);
    simulation.runFor(moveDelayMillis);
    nodeA.getHost(0).reconfigureGroup(0, 2, List.of(1, 2), 1);
    simulation.runFor(3_000);
    nodeB.machine.kill();
    nodeB.machine.restoreDisk(nodeB.machine.copyDisk());
    network.heal();
    nodeB.start();
    simulation.runFor(10_000);

    assertThat(nodeB.getStatus(0).configuration().voters())
        .as(cluster.describeReplicas())
        .containsExactly(1, 2);
    cluster.write(0, 0);
    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(2);
  }

  private void assertSoleVoterDoesNotLead(int clusterVersion) {
    cluster.moveGroup(0, List.of(1), 1);
    DiskImage image = nodeA.machine.copyDisk();
    cluster.moveGroup(0, List.of(1, 2, 3), 1);
    cluster.write(0, 0);
    cluster.nodes.forEach(node -> node.machine.kill());
    nodeA.machine.restoreDisk(image);
    nodeA.clusterVersion = clusterVersion;
    nodeA.start();

    assertThat(simulation.tryRunUntil(() -> nodeA.isLeading(0), 10_000)).isFalse();
  }

  private void assertNoServiceWithoutTheWrites(Consumer<DiskImage> diskFault) {
    assertNoServiceWithoutTheWrites(() -> {}, diskFault);
  }

  private void assertNoServiceWithoutTheWrites(Runnable afterCopy, Consumer<DiskImage> diskFault) {
    network.isolate(nodeC.machine);
    DiskImage image = nodeB.machine.copyDisk();
    afterCopy.run();
    cluster.writeToAllGroups();
    nodeB.machine.crash();
    diskFault.accept(image);
    network.heal();
    network.isolate(nodeA.machine);
    nodeB.start();
    assertThat(simulation.tryRunUntil(() -> nodeB.isLeading(0) || nodeC.isLeading(0), 30_000))
        .isFalse();

    network.heal();
    simulation.runUntil(() -> nodeB.invalidStore != null, 1_000);
    for (int groupId : cluster.getGroupIds()) {
      cluster.moveGroup(groupId, List.of(1, 3, 4), 4);
    }
    cluster.awaitConvergence();
    assertThat(cluster.getNode(4).getStateMachine(0).getCommandCount()).isEqualTo(2);
  }
}
