package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.runtime.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The WAL is retained as long as a member needs it, and as far as the disk has space. */
final class WalRetentionTest {
  private static final ReplicationOptions OPTIONS = TestCluster.SMALL.withWalLimits(6_000, 1 << 20);
  private static final long SMALL_WAL_BYTES = 4 * OPTIONS.checkpointWalBytes();

  private final TestCluster cluster = TestCluster.createWithGroups(1, 3, 4, OPTIONS);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode follower = cluster.getNode(3);

  @BeforeEach
  void writeDuringAnOutage() {
    follower.machine.kill();
    for (int round = 0; round < 1_000; round++) {
      cluster.writeToAllGroups();
      cluster.simulation.runFor(20);
    }
    assertThat(leader.measureWalBytes()).isGreaterThan(8 * SMALL_WAL_BYTES);
  }

  @Test
  void idleNodeReleasesTheWalAfterTheCatchUp() {
    cluster.simulation.runFor(2 * OPTIONS.checkpointIntervalMillis());
    follower.start();
    cluster.awaitConvergence();
    cluster.simulation.runFor(2 * OPTIONS.checkpointIntervalMillis());

    assertThat(follower.installedSnapshotCount).isZero();
    assertThat(leader.measureWalBytes()).isLessThan(SMALL_WAL_BYTES);
  }

  @Test
  void restartDeletesTheRetainedWal() {
    leader.machine.kill();
    leader.start();
    cluster.simulation.runUntil(leader::isActive);

    assertThat(leader.measureWalBytes()).isLessThan(SMALL_WAL_BYTES);
  }

  @Test
  void retainedWalIsReleasedBeforeTheDiskCountsAsLow() {
    long usedBytes =
        SimulatedNode.DEFAULT_DISK_CAPACITY_BYTES - leader.machine.getDisk().getFreeBytes();

    leader.machine.setDiskCapacityBytes(
        usedBytes + leader.getDiskReport().usage().dataBytes() - 4 * SMALL_WAL_BYTES);

    for (int step = 0; step < 50; step++) {
      cluster.simulation.runFor(100);
      assertThat(leader.getDiskReport().state()).isEqualTo(DiskState.SUFFICIENT);
    }
    assertThat(leader.measureWalBytes()).isLessThan(4 * SMALL_WAL_BYTES);
    follower.start();
    cluster.awaitConvergence();
    assertThat(follower.installedSnapshotCount).isEqualTo(4);
  }
}
