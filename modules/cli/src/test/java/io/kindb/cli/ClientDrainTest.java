package io.kindb.cli;

import static io.kindb.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The sessions of a real node that is stopped or decommissioned. */
@Timeout(300)
class ClientDrainTest {
  private static final int NODE_INDEX = 3;

  private TestCluster cluster;
  private ProcessHandle process;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    cluster.start();
    TestCluster.runCommand("configure", "--host", cluster.getAddress(0), "--moves-per-minute", 600);
    cluster.runClusterCommand("add-node");
    cluster.execute("CREATE TABLE events (id integer PRIMARY KEY)");
    process = ProcessHandle.of(cluster.getNodeStatus(NODE_INDEX).get("pid").asLong()).orElseThrow();
  }

  @AfterEach
  void stopCluster() {
    cluster.stop();
  }

  @Test
  void sigtermDrainsClientsAndFreesLocks() throws Exception {
    assertDrains(process::destroy);
  }

  @Test
  void decommissionFailsReadinessAndThenDrainsClients() throws Exception {
    int nodeId = cluster.getNodeStatus(NODE_INDEX).get("node_id").asInt();
    var result = new CompletableFuture<TestCluster.Result>();
    assertDrains(
        () -> {
          var _ =
              result.completeAsync(
                  () ->
                      TestCluster.runCommand(
                          "decommission", "--host", cluster.getAddress(0), "--node", nodeId));
          waitUntil(
              () ->
                  AdminPortTest.fetchPath(cluster.getAddress(NODE_INDEX), "/ready", "").statusCode()
                      == 503);
          return assertThat(cluster.queryNumbers(NODE_INDEX, "SELECT 1"))
              .as("a new session while /ready fails")
              .containsExactly(1L);
        });
    assertThat(result.get().exitStatus()).as(result.get().output()).isZero();
  }

  private void assertDrains(Callable<?> trigger) throws Exception {
    try (Connection idleClient = cluster.connect(NODE_INDEX);
        Connection writer = cluster.connect(NODE_INDEX);
        Connection lockHolder = cluster.connect(NODE_INDEX)) {
      executeSql(idleClient, "SELECT pg_advisory_lock(1)");
      executeSql(lockHolder, "BEGIN; SELECT pg_advisory_lock(2)");
      executeSql(writer, "BEGIN");
      trigger.call();

      // This call blocks until the node sends a message.
      assertThatThrownBy(() -> idleClient.unwrap(PGConnection.class).getNotifications(0))
          .hasFieldOrPropertyWithValue("SQLState", "57P01");
      executeSql(writer, "INSERT INTO events VALUES (1); COMMIT");
      process.onExit().join();
    }
    assertThat(cluster.queryNumbers(0, "SELECT id FROM events")).containsExactly(1L);
    assertThat(
            cluster.queryNumbers(
                0, "SELECT pg_try_advisory_lock(id)::integer FROM generate_series(1, 2) id"))
        .containsExactly(1L, 1L);
  }

  private static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
