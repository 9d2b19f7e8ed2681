package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query starts to expand its block's cascade, and ends without waiting for the expansion. */
class AbandonedExpansionTest extends TwoClientTestBase {
  private static final String FAILING_QUERY =
      """
      SELECT t.id FROM (VALUES ('1'), ('x')) v (project)
      JOIN tasks t ON t.project_id = v.project::int""";
  private static final String LIMITED_QUERY =
      """
      SELECT x.id FROM (VALUES (1), (2)) v (n), LATERAL (
        SELECT generate_series(1, 5000) AS id WHERE v.n = 1
        UNION ALL SELECT id FROM tasks WHERE project_id = v.n) x LIMIT 300""";

  @BeforeEach
  void createTables() {
    client.query("CREATE TABLE projects (id int PRIMARY KEY)");
    client.query(
        """
        CREATE TABLE tasks (project_id int REFERENCES projects ON DELETE CASCADE, id int,
          PRIMARY KEY (project_id, id))""");
    client.query("INSERT INTO projects VALUES (1)");
    client.query("INSERT INTO tasks SELECT 1, generate_series(1, 10)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT count(*) FROM tasks", FAILING_QUERY, LIMITED_QUERY})
  void rolledBackDeleteRemovesNoChild(String query) {
    client.query("BEGIN; SAVEPOINT before_delete; DELETE FROM projects WHERE id = 1");
    client.awaitResult(query);
    client.query("ROLLBACK TO SAVEPOINT before_delete");
    simulation.runFor(100);
    client.query("COMMIT");

    assertThat(countRows("projects")).isEqualTo(1);
    assertThat(countRows("tasks")).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void savepointDuringTheExpansionKeepsTheWholeDelete(long delayMillis) {
    client.query("BEGIN; DELETE FROM projects WHERE id = 1");
    client.query(LIMITED_QUERY);
    client.query("SAVEPOINT after_delete");
    simulation.runFor(delayMillis);
    client.query("ROLLBACK TO SAVEPOINT after_delete");

    assertThat(client.query("SELECT id FROM tasks")).isEmpty();
    client.query("COMMIT");
    assertThat(countRows("projects") + countRows("tasks")).isZero();
  }

  @Test
  void rollbackInTheSameMessageEndsTheExpansion() {
    client.query(
        """
        BEGIN; SAVEPOINT before_delete; DELETE FROM projects WHERE id = 1; %s;
        ROLLBACK TO SAVEPOINT before_delete;
        SAVEPOINT before_insert; INSERT INTO projects VALUES (2); ROLLBACK TO SAVEPOINT before_insert;
        COMMIT"""
            .formatted(LIMITED_QUERY));

    assertThat(client.query("SELECT id FROM projects")).hasToString("[[1]]");
    assertThat(countRows("tasks")).isEqualTo(10);
  }

  @Test
  void writeDuringTheExpansionIsKept() {
    client.query("BEGIN; DELETE FROM projects WHERE id = 1");
    client.query(LIMITED_QUERY);
    client.query("INSERT INTO projects VALUES (1); INSERT INTO tasks VALUES (1, 5); COMMIT");

    assertThat(countRows("tasks")).isEqualTo(1);
  }
}
