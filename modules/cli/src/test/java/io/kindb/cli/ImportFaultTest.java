package io.kindb.cli;

import static io.kindb.cli.TestQueries.assertEqualTables;
import static io.kindb.cli.TestQueries.execute;
import static io.kindb.cli.TestQueries.queryLines;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.cli.client.SqlConnections;
import io.kindb.testing.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each call to the source loses its response once, and each failed command is repeated. With {@code
 * -Dkindb.import.losesRequests=true}, the requests are lost instead.
 */
@Timeout(600)
class ImportFaultTest {
  private static final int MAX_ATTEMPT_COUNT = 50;
  private static final String WRITES =
      """
      INSERT INTO projects (name) VALUES ('new');
      INSERT INTO tasks (project_id) SELECT max(id) FROM projects;
      UPDATE tasks SET position = position + 1;
      DELETE FROM projects WHERE id = (SELECT min(id) FROM projects)""";

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();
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
  void successMeansEqualRows() throws Exception {
    try (var proxy =
            new FailingProxy(
                POSTGRES.getPort(), !Boolean.getBoolean("kindb.import.losesRequests"));
        Connection source = DriverManager.getConnection(POSTGRES.getJdbcUrl())) {
      execute(
          source,
          """
          CREATE TABLE projects (id serial PRIMARY KEY, name text CHECK (name ~ '^n'), title text GENERATED ALWAYS AS (upper(name)) STORED);
          CREATE TABLE tasks (id serial PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE, position int DEFAULT 0 UNIQUE DEFERRABLE);
          INSERT INTO projects (name) SELECT 'n' || i FROM generate_series(1, 20) i""");
      var stopsWrites = new AtomicBoolean();
      var writer =
          new FutureTask<>(
              () -> {
                while (!stopsWrites.get()) {
                  execute(source, WRITES);
                  Thread.sleep(100);
                }
                return true;
              });
      Thread.ofVirtual().start(writer);
      String url =
          "postgresql://kindb@127.0.0.1:%d/kindb?sslmode=disable".formatted(proxy.getPort());
      try {
        repeatCommand(source, "start", "--from", url);
        assertFailedCalls(
            proxy, "CREATE PUBLICATION", "pg_create_logical", "COPY (", "START_REPLICATION");
        repeatCommand(source, "verify");
        assertFailedCalls(proxy, "CREATE_REPLICATION_SLOT", "COPY public.tasks");
      } finally {
        stopsWrites.set(true);
      }
      writer.get();

      String output = repeatCommand(source, "finish", "--reverse-slot", "fallback");

      assertFailedCalls(proxy, "pg_logical_emit_message", "pg_export_snapshot", "last_value");
      assertThat(
              queryLines(
                  source,
                  "SELECT slot_name FROM pg_replication_slots UNION SELECT pubname FROM pg_publication"))
          .allSatisfy(name -> assertThat(output).contains(name));
      try (Connection target = SqlConnections.connectToPeer(cluster.getAddress(0), "kindb", "")) {
        assertEqualTables(target, source, List.of("projects", "tasks"));
        String nextIdQuery = "SELECT nextval('tasks_id_seq')";
        assertThat(queryLines(target, nextIdQuery)).isEqualTo(queryLines(source, nextIdQuery));
        assertThat(queryLines(target, "SELECT slot_name FROM pg_replication_slots"))
            .containsExactly("fallback");
      }
    }
    cluster.assertClean();
  }

  private static void assertFailedCalls(FailingProxy proxy, String... expectedTexts) {
    assertThat(String.join("\n", proxy.resetFailedCalls())).contains(expectedTexts);
  }

  /** Writes {@code source} after each failure, and returns the output of the first success. */
  private String repeatCommand(Connection source, String name, String... options)
      throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      TestCluster.Result result =
          TestCluster.runCommand(
              Stream.concat(
                      Stream.of("import", name, "--host", cluster.getAddress(attemptCount % 3)),
                      Stream.of(options))
                  .toArray());
      if (result.exitStatus() == 0) {
        return result.output();
      }
      assertThat(attemptCount).as(result.output()).isLessThan(MAX_ATTEMPT_COUNT);
      execute(source, WRITES);
    }
  }
}
