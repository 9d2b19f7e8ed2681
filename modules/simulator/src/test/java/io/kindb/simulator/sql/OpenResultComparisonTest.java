package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.testing.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fetches a portal and a cursor of several buffers in steps, between writes of their transaction,
 * and compares each step with PostgreSQL.
 */
class OpenResultComparisonTest extends TwoSessionTestBase {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  /** With rows of 1,000 characters, each step exceeds a statement's buffer of 256 KiB. */
  private static final int STEP_ROW_COUNT = 400;

  private static final String FETCH = "FETCH " + STEP_ROW_COUNT + " FROM declared";
  private static final String SETUP =
      """
      CREATE TABLE projects (id int PRIMARY KEY, status text);
      CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
      CREATE INDEX ON tasks (project_id);
      INSERT INTO projects SELECT n, 'open' FROM generate_series(1, 3000) n;
      INSERT INTO tasks SELECT n, n FROM generate_series(1, 3000, 2) n""";
  private static final String EARLIER_WRITES =
      """
      INSERT INTO tasks SELECT n, n FROM generate_series(2, 3000, 2) n;
      UPDATE projects SET status = 'late' WHERE id % 7 = 0; DELETE FROM projects WHERE id = 2999""";
  private static final List<String> LATER_WRITES =
      List.of(
          "UPDATE projects SET status = 'closed'",
          "INSERT INTO tasks SELECT id + 3000, project_id FROM tasks",
          "SAVEPOINT before_delete; DELETE FROM projects WHERE id % 3 = 0",
          "SELECT count(*) FROM tasks",
          "ROLLBACK TO before_delete",
          "UPDATE tasks SET id = -id, project_id = 1 WHERE id % 5 = 0",
          "DELETE FROM tasks",
          "DELETE FROM projects");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, rpad(project_id::text, 1000) FROM tasks ORDER BY id",
        "SELECT t.id, rpad(status, 1000) FROM tasks t LEFT JOIN projects p ON p.id = project_id ORDER BY t.id",
        "SELECT n, (SELECT rpad(count(*)::text, 1000) FROM tasks WHERE project_id = n) FROM generate_series(1, 3000) n"
      })
  void stepsBetweenOwnWritesHavePostgresRows(String query) throws SQLException {
    try (Connection connection = DriverManager.getConnection(POSTGRES.getJdbcUrl());
        Statement reference = connection.createStatement();
        Statement portal = connection.createStatement()) {
      connection.setAutoCommit(false);
      executeOnBoth(reference, SETUP);
      client.executeQuery("BEGIN");
      executeOnBoth(reference, EARLIER_WRITES + "; DECLARE declared CURSOR FOR " + query);
      client.prepare("query", query);
      client.session.bind("portal", "query", new Object[0], new short[0]);
      portal.setFetchSize(STEP_ROW_COUNT);
      ResultSet portalRows = portal.executeQuery(query);

      for (String write : LATER_WRITES) {
        client.clearResults("");
        simulation.await(
            client.session.execute("portal", STEP_ROW_COUNT, /* syncFollows= */ false));
        assertThat(client.rows)
            .as("portal before %s", write)
            .isNotEmpty()
            .isEqualTo(readStep(portalRows));
        assertThat(client.executeQuery(FETCH))
            .as("cursor before %s", write)
            .isEqualTo(readStep(reference.executeQuery(FETCH)));
        executeOnBoth(reference, write);
      }
      assertThat(portalRows.next()).isFalse();
    }
  }

  private void executeOnBoth(Statement reference, String sql) throws SQLException {
    reference.execute(sql);
    client.executeQuery(sql);
  }

  private static List<List<String>> readStep(ResultSet result) throws SQLException {
    var rows = new ArrayList<List<String>>();
    while (rows.size() < STEP_ROW_COUNT && result.next()) {
      rows.add(List.of(result.getString(1), result.getString(2)));
    }
    return rows;
  }
}
