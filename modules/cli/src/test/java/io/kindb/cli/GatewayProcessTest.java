package io.kindb.cli;

import static io.kindb.cli.TestCluster.waitUntil;
import static io.kindb.cli.TestQueries.assertSqlState;
import static io.kindb.cli.TestQueries.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.NodeAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** A real gateway beside three nodes. */
@Timeout(300)
class GatewayProcessTest {
  private static final int GATEWAY_INDEX = 3;

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws SQLException {
    cluster = new TestCluster(directory);
    cluster.startWithGateways(1);
    cluster.execute("CREATE TABLE events (id integer PRIMARY KEY); INSERT INTO events VALUES (1)");
  }

  @AfterEach
  void stopCluster() {
    cluster.stop();
  }

  @Test
  void servesWhatANodeServesAndStoresNothing() throws Exception {
    NodeAddress address = cluster.getAddress(GATEWAY_INDEX);
    try (Connection connection = cluster.connect(GATEWAY_INDEX)) {
      execute(
          connection,
          "CREATE TABLE notes (id serial PRIMARY KEY, event_id integer REFERENCES events ON DELETE CASCADE)");
      execute(connection, "INSERT INTO notes (event_id) SELECT 1 FROM generate_series(1, 100)");
      execute(connection, "DELETE FROM events");
      int processId = connection.unwrap(PGConnection.class).getBackendPID();
      assertThat(
              cluster.queryNumbers(
                  0,
                  "SELECT pg_terminate_backend(pid)::integer FROM pg_stat_activity WHERE pid = "
                      + processId))
          .containsExactly(1L);
    }
    assertThat(cluster.queryNumbers(GATEWAY_INDEX, "SELECT count(*) FROM notes"))
        .containsExactly(0L);
    // The sort exceeds the gateway's memory, so it needs temporary files.
    assertThat(
            cluster.queryNumbers(
                GATEWAY_INDEX,
                "SELECT count(*) FROM (SELECT repeat(md5(n::text), 30) FROM generate_series(1, 100000) n ORDER BY 1 OFFSET 1) sorted"))
        .containsExactly(99_999L);
    assertThat(cluster.getNode(GATEWAY_INDEX).getDataDirectory()).isEmptyDirectory();

    assertThat(TestCluster.runCommand("check", "--host", address).exitStatus()).isZero();
    assertThat(TestCluster.runCommand("status", "--host", address).output())
        .containsPattern("1000001 +" + address + " +live +\\d+ +gateway");
    assertThat(
            TestCluster.runCommand("decommission", "--host", address, "--node", 1_000_001).output())
        .contains("is a gateway");
    assertThat(AdminPortTest.fetchPath(address, "/ready", "").statusCode()).isEqualTo(200);
    assertThat(AdminPortTest.fetchPath(address, "/metrics", "").body()).contains("kindb_gateway 1");
    assertThat(AdminPortTest.fetchPath(cluster.getAddress(0), "/metrics", "").body())
        .contains("kindb_cluster_gateways 1");

    ProcessHandle process = cluster.getNode(GATEWAY_INDEX).findProcess().orElseThrow();
    process.destroy();
    process.onExit().join();
    waitUntil(() -> listGatewayIds().isEmpty());
    cluster.runClusterCommand("start-node", "--node", GATEWAY_INDEX);
    cluster.getNode(GATEWAY_INDEX).kill();
    cluster.runClusterCommand("start-node", "--node", GATEWAY_INDEX);
    waitUntil(() -> listGatewayIds().equals(List.of(1_000_003L)));
  }

  @Test
  void pausedGatewayLosesItsLocksAndSessionsAndThenRejoins() throws Exception {
    try (Connection writer = cluster.connect(GATEWAY_INDEX);
        Connection idleClient = cluster.connect(GATEWAY_INDEX)) {
      execute(writer, "BEGIN; SELECT pg_advisory_lock(1); UPDATE events SET id = 2");
      sendSignal("STOP");
      try {
        cluster.execute("SELECT pg_advisory_lock(1)");
        waitUntil(() -> listGatewayIds().isEmpty());
        cluster.execute("UPDATE events SET id = 3; ALTER TABLE events RENAME TO renamed");
      } finally {
        sendSignal("CONT");
      }
      assertSqlState(idleClient, "SELECT 1", "08006");
      assertSqlState(writer, "COMMIT", "08006");
    }
    waitUntil(() -> listGatewayIds().equals(List.of(1_000_002L)));
    // The process is running, so this only waits until it accepts SQL.
    cluster.runClusterCommand("start-node", "--node", GATEWAY_INDEX);
    assertThat(cluster.queryNumbers(GATEWAY_INDEX, "SELECT id FROM renamed")).containsExactly(3L);
  }

  private List<Long> listGatewayIds() throws SQLException {
    return cluster.queryNumbers(0, "SELECT node_id FROM kindb.nodes WHERE gateway");
  }

  private void sendSignal(String name) throws Exception {
    long pid = cluster.getNode(GATEWAY_INDEX).findProcess().orElseThrow().pid();
    Programs.runProgram(List.of("sh", "-c", "kill -%s %d".formatted(name, pid)));
  }
}
