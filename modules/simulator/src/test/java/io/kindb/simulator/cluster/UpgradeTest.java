package io.kindb.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.control.AdminRequest;
import io.kindb.runtime.ClusterVersion;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UpgradeTest {
  private static final int OLD_VERSION = ClusterVersion.LATEST;
  private static final int NEW_VERSION = OLD_VERSION + 1;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);

  @BeforeEach
  void createRows() {
    cluster.connect(0).query("CREATE TABLE items (id int PRIMARY KEY)");
    cluster.connect(0).query("INSERT INTO items SELECT generate_series(1, 20)");
  }

  @Test
  void nodeCanReturnToOldReleaseUntilAllAreUpgraded() {
    installRelease(0, NEW_VERSION);
    installRelease(1, NEW_VERSION);
    cluster.connect(0).query("INSERT INTO items SELECT generate_series(21, 40)");
    assertThat(listActiveVersions()).containsOnly(OLD_VERSION);
    installRelease(0, OLD_VERSION);
    assertThat(countRows(0)).isEqualTo(40L);
  }

  @Test
  void stoppedNodeOfOldReleaseDelaysActivation() {
    cluster.killNode(2);
    installRelease(0, NEW_VERSION);
    installRelease(1, NEW_VERSION);
    cluster.getSimulation().runFor(400_000);
    assertThat(listActiveVersions()).containsOnly(OLD_VERSION);
    installRelease(2, NEW_VERSION);
    assertThat(listActiveVersions()).containsOnly(NEW_VERSION);
  }

  @Test
  void oldReleaseStopsAfterActivationAndKeepsItsStore() {
    IntStream.range(0, 3).forEach(nodeIndex -> installRelease(nodeIndex, NEW_VERSION));
    int nodeId = cluster.getNodeId(1);
    assertThatThrownBy(() -> installRelease(1, OLD_VERSION))
        .hasStackTraceContaining("has format version " + NEW_VERSION);
    installRelease(1, NEW_VERSION);
    assertThat(cluster.getNodeId(1)).isEqualTo(nodeId);
    assertThat(countRows(1)).isEqualTo(20L);
  }

  @Test
  void oldReleaseCannotJoinAfterActivation() {
    IntStream.range(0, 3).forEach(nodeIndex -> installRelease(nodeIndex, NEW_VERSION));
    int nodeIndex = cluster.addNode();
    assertThatThrownBy(cluster::waitUntilReady)
        .hasStackTraceContaining("a message of the cluster has format version " + NEW_VERSION);
    cluster.killNode(nodeIndex);
    assertThat(cluster.connect(0).query("SELECT * FROM kindb.nodes")).hasSize(3);
  }

  @Test
  void removedNodeOfOldReleaseLearnsOfItsRemovalAfterActivation() {
    int oldIndex = cluster.addNode();
    cluster.waitUntilReady();
    int oldNodeId = cluster.getNodeId(oldIndex);
    cluster.killNode(oldIndex);
    cluster.getSimulation().await(cluster.callAdmin(new AdminRequest.Decommission(oldNodeId)));
    IntStream.range(0, 3).forEach(nodeIndex -> installRelease(nodeIndex, NEW_VERSION));
    cluster.getSimulation().runFor(30_000);
    assertThat(listActiveVersions()).containsOnly(NEW_VERSION);

    cluster.startNode(oldIndex);
    cluster.getSimulation().runFor(5_000);

    assertThat(cluster.isRemoved(oldIndex)).isTrue();
    assertThat(countRows(0)).isEqualTo(20L);
  }

  @Test
  void memberThatMissedActivationAndReturnedToOldReleaseKeepsItsStore() {
    installRelease(0, NEW_VERSION);
    int nodeId = cluster.getNodeId(0);
    cluster.killNode(0);
    installRelease(1, NEW_VERSION);
    installRelease(2, NEW_VERSION);
    assertThat(listActiveVersions()).containsOnly(NEW_VERSION);

    assertThatThrownBy(() -> installRelease(0, OLD_VERSION))
        .hasStackTraceContaining("a message of the cluster has format version " + NEW_VERSION);

    installRelease(0, NEW_VERSION);
    assertThat(cluster.getNodeId(0)).isEqualTo(nodeId);
  }

  private void installRelease(int nodeIndex, int maxClusterVersion) {
    cluster.killNode(nodeIndex);
    cluster.getMachine(nodeIndex).setMaxClusterVersion(maxClusterVersion);
    cluster.startNode(nodeIndex);
    cluster.waitUntilReady();
    cluster.getSimulation().runFor(5_000);
  }

  private List<Integer> listActiveVersions() {
    return IntStream.range(0, cluster.getNodeCount())
        .filter(cluster::isReady)
        .mapToObj(index -> cluster.getMachine(index).getProcess().getClusterVersion().getActive())
        .toList();
  }

  private Object countRows(int nodeIndex) {
    return cluster.connect(nodeIndex).query("SELECT count(*) FROM items").getFirst().getFirst();
  }
}
