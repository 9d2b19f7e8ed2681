package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.cli.cluster.LocalCluster;
import io.kindb.cli.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Clusters of real processes. The directory of a failed test, with the nodes' logs, is kept. */
@Timeout(300)
class LocalClusterTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws SQLException {
    cluster = new TestCluster(directory);
    cluster.start();
    cluster.execute(CascadeWorkload.SCHEMA);
  }

  @AfterEach
  void stopCluster() {
    cluster.stop();
  }

  @Test
  void enforcesForeignKeysAcrossAnOrderlyRestart() throws Exception {
    cluster.execute("INSERT INTO projects VALUES (1), (2)");
    cluster.execute("INSERT INTO tasks VALUES (10, 1), (11, 1), (20, 2)");
    cluster.stop();
    assertThat(cluster.getNodeStatus(2).get("running").asBoolean()).isFalse();
    cluster.start();
    assertThat(cluster.getNodeStatus(2).get("sql_port").asInt())
        .isEqualTo(cluster.getAddress(2).port());
    cluster.execute("DELETE FROM projects WHERE id = 1");
    assertThatThrownBy(() -> cluster.execute("INSERT INTO tasks VALUES (12, 1)"))
        .isInstanceOfSatisfying(
            SQLException.class,
            exception -> assertThat(exception.getSQLState()).isEqualTo("23503"));
    assertThat(cluster.queryNumbers(2, "SELECT id FROM tasks")).containsExactly(20L);
    assertThat(TestCluster.runCommand("init", "--host", cluster.getAddress(1)).output())
        .contains("already belongs to a cluster");
  }

  @Test
  void keepsAcknowledgedWritesAndCascadesWhenEveryNodeIsKilled() throws Exception {
    var workload = new CascadeWorkload(cluster);
    try {
      workload.waitForDeletes(200);
      List<LocalNode> nodes = LocalCluster.open(directory).getNodes();
      nodes.forEach(node -> node.findProcess().orElseThrow().destroyForcibly());
      for (LocalNode node : nodes) {
        node.kill();
      }
      cluster.start();
      workload.waitForDeletes(50);
    } finally {
      workload.stop();
    }
    workload.verify();
  }

  @Test
  void growsAndShrinksUnderLoad() throws Exception {
    var workload = new CascadeWorkload(cluster);
    try {
      cluster.runClusterCommand("add-node", "--count", 2);
      TestCluster.waitUntil(
          () ->
              cluster.queryNumbers(3, "SELECT replica_count FROM kindb.nodes").stream()
                  .allMatch(count -> count >= 48 / 5));
      TestCluster.Result result =
          TestCluster.runCommand(
              "decommission",
              "--host",
              cluster.getAddress(2),
              "--node",
              queryNodeId(2) + "," + queryNodeId(4));
      assertThat(result.exitStatus()).as(result.output()).isZero();
      TestCluster.waitUntil(
          () -> !cluster.getNode(2).isRunning() && !cluster.getNode(4).isRunning());
      workload.waitForDeletes(50);
    } finally {
      workload.stop();
    }
    assertThat(cluster.queryNumbers(0, "SELECT replica_count FROM kindb.nodes"))
        .containsExactly(16L, 16L, 16L);
    workload.verify();
  }

  @Test
  void nodeWithACorruptStoreJoinsAgainUnderANewId() throws Exception {
    cluster.execute("INSERT INTO projects VALUES (1), (2), (3), (4), (5)");
    long formerNodeId = queryNodeId(2);
    cluster.getNode(2).kill();
    corruptStore(cluster.getNode(2).getDataDirectory());
    cluster.runClusterCommand("start-node", "--node", 2);
    TestCluster.waitUntil(
        () ->
            cluster
                .queryNumbers(0, "SELECT replica_count FROM kindb.nodes")
                .equals(List.of(16L, 16L, 16L)));
    assertThat(queryNodeId(2)).isNotEqualTo(formerNodeId);
    assertThat(cluster.queryNumbers(2, "SELECT count(*) FROM projects")).containsExactly(5L);
    cluster.assertClean();
  }

  @Test
  void checkFailsUntilEveryReplicaCanBeCompared() throws Exception {
    cluster.getNode(2).kill();
    TestCluster.Result result = TestCluster.runCommand("check", "--host", cluster.getAddress(0));
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(1);
    assertThat(result.output()).contains("incomplete: 16 replicas were not compared");
    cluster.runClusterCommand("start-node", "--node", 2);
    cluster.assertClean();
  }

  private long queryNodeId(int index) throws SQLException {
    return cluster
        .queryNumbers(
            0,
            "SELECT node_id FROM kindb.nodes WHERE address = '" + cluster.getAddress(index) + "'")
        .getLast();
  }

  private static void corruptStore(Path dataDirectory) throws IOException {
    Files.writeString(dataDirectory.resolve("storage/CURRENT"), "corrupt");
  }
}
