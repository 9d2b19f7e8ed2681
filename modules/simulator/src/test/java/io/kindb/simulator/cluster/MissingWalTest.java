package io.kindb.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.control.AdminRequest;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.Disk;
import org.junit.jupiter.api.Test;

/** Starts stores without a WAL, a checkpoint or an end marker, which 0.2.0 does not write. */
class MissingWalTest {
  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, 3, 4);

  @Test
  void voterIsDiscardedBeforeItReachesAPeer() {
    assertThat(isStoreRetainedWithoutWal(0)).isFalse();
  }

  @Test
  void otherFileDoesNotCountAsAWal() {
    Disk disk = cluster.getMachine(0).getDisk();
    cluster.killNode(0);
    disk.listFiles("wal").forEach(disk::deleteFile);
    disk.listStamps("replication/wal-end").forEach(disk::deleteStamp);
    disk.replaceFile("wal/.keep", new byte[100]);

    assertThatThrownBy(() -> ReplicationNode.checkWalOfVoter(disk))
        .hasMessageContaining("WAL ends");
  }

  @Test
  void memberWithoutReplicasKeepsItsStore() {
    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Configure(null, 0, null, null, null)));
    int nodeIndex = cluster.addNode();
    cluster.waitUntilReady();
    assertThat(cluster.getMachine(nodeIndex).getDisk().listFiles("wal")).isEmpty();

    assertThat(isStoreRetainedWithoutWal(nodeIndex)).isTrue();
  }

  @Test
  void voterKeepsItsStoreIfTheOperatorAcceptsTheTruncation() {
    assertThat(isStoreRetainedWithoutWal(0, "replication/stamps")).isTrue();
  }

  private boolean isStoreRetainedWithoutWal(int nodeIndex, String... deletedStampDirectories) {
    for (int index = 0; index < cluster.getNodeCount(); index++) {
      cluster.killNode(index);
    }
    Disk disk = cluster.getMachine(nodeIndex).getDisk();
    disk.listFiles("wal").forEach(disk::deleteFile);
    disk.listStamps("replication/wal-end").forEach(disk::deleteStamp);
    for (String directory : deletedStampDirectories) {
      disk.listStamps(directory).forEach(disk::deleteStamp);
    }
    cluster.startNode(nodeIndex);
    cluster.getSimulation().runFor(3_000);
    return cluster.getMachine(nodeIndex).getDisk().readFile("replication/boots") != null;
  }
}
