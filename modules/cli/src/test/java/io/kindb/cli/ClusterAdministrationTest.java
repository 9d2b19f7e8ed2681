package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ClusterVersion;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands that the metadata group refuses, or cannot answer. */
@Timeout(300)
class ClusterAdministrationTest {
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    cluster.start();
  }

  @AfterEach
  void stopCluster() {
    cluster.stop();
  }

  @Test
  void refusedDecommissionRemovesNoNode() throws Exception {
    cluster.runClusterCommand("add-node");
    TestCluster.waitUntil(
        () -> runCommand("status").output().contains("Cluster version " + ClusterVersion.LATEST));

    assertThat(runCommand("decommission", "--node", "2,3").output())
        .contains("fewer than 3 nodes")
        .doesNotContain("replicas left");
    assertThat(runCommand("decommission", "--node", "2,44").output()).contains("no node 44");
    assertThat(
            cluster.queryNumbers(
                0, "SELECT node_id FROM kindb.nodes WHERE state <> 'decommissioning'"))
        .containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
  }

  @Test
  void statusListsTheNodesWithoutAMetadataLeader() throws Exception {
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    // A leader that has lost its majority still answers until it notices that.
    TestCluster.Result result;
    do {
      result = runCommand("status");
    } while (result.exitStatus() == 0);

    assertThat(result.output())
        .contains("unreachable", "unknown pending moves", "reaches no metadata leader");
  }

  @Test
  void restartIsSafeOnlyWhileEveryNodeIsUp() throws Exception {
    assertThat(runCommand("check-restart", "--wait", "200").exitStatus()).isZero();
    cluster.getNode(2).kill();

    TestCluster.Result result = runCommand("check-restart");
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output()).contains("not safe", "is unreachable");

    cluster.runClusterCommand("start-node", "--node", 2);
    assertThat(runCommand("check-restart", "--wait", "200").exitStatus()).isZero();
    assertThat(runCommand("check-restart", "--wait", "-1").exitStatus()).isEqualTo(2);
  }

  private TestCluster.Result runCommand(String name, String... options) {
    return TestCluster.runCommand(
        Stream.concat(Stream.of(name, "--host", cluster.getAddress(0)), Stream.of(options))
            .toArray());
  }
}
