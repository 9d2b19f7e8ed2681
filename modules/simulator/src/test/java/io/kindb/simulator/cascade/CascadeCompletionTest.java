package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.RowCodec;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A committed cascade neither fails (I9) nor waits for itself (I11). */
class CascadeCompletionTest extends TwoClientTestBase {
  @Test
  void cascadeCompletesIfTwoForeignKeysShareAReverseIndex() {
    client.query("CREATE TABLE threads (id int PRIMARY KEY)");
    client.query(
        """
        CREATE TABLE comments (id int PRIMARY KEY,
          thread_id int REFERENCES threads ON DELETE CASCADE,
          FOREIGN KEY (thread_id) REFERENCES comments ON DELETE CASCADE)""");
    client.query("INSERT INTO threads VALUES (1)");
    client.query("INSERT INTO comments SELECT generate_series(1, 10), 1");

    deleteWithCascade("threads WHERE id = 1");

    assertThat(countRows("comments")).isZero();
    client.query("INSERT INTO threads VALUES (1); INSERT INTO comments VALUES (1, 1)");
  }

  /** With the first key, the step is local to the delete's own log entry. */
  @ParameterizedTest
  @ValueSource(strings = {"team_id, id", "id, team_id"})
  void setNullCompletesWhileAnIndexOnAnOversizedValueIsBuilt(String primaryKey) {
    createTasks(primaryKey, "repeat('x', 9000)");
    client.query("INSERT INTO tasks SELECT 1, n, NULL, 'short' FROM generate_series(3, 5000) n");
    Promise<SqlResult> schemaChange = otherClient.execute("CREATE INDEX ON tasks (description)");
    simulation.runUntil(() -> countIndexes("tasks") == 2);

    deleteWithCascade("users");

    assertThat(simulation.await(schemaChange).getSqlState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(countRows("tasks WHERE assignee_id = 7")).isZero();
  }

  @Test
  void setNullCompletesIfANewDefaultMakesTheRowOversized() {
    createTasks("id", "'short'");
    // A statement's memory limit is below the row limit, so the row grows in steps.
    for (int index = 0; index < 8; index++) {
      client.query("ALTER TABLE tasks ADD COLUMN part_%d text".formatted(index));
      client.query(
          "UPDATE tasks SET part_%d = repeat('x', %d) WHERE id = 2"
              .formatted(index, RowCodec.MAX_PAYLOAD_LENGTH / 8 - 100));
    }
    client.query("ALTER TABLE tasks ADD COLUMN notes text DEFAULT repeat('y', 1000)");

    deleteWithCascade("users");

    assertThat(countRows("tasks WHERE assignee_id IS NULL AND length(notes) = 1000")).isOne();
  }

  private void createTasks(String primaryKey, String description) {
    client.query("CREATE TABLE users (team_id int, id int, PRIMARY KEY (team_id, id))");
    client.query(
        """
        CREATE TABLE tasks (team_id int, id int, assignee_id int, description text, PRIMARY KEY (%s),
          FOREIGN KEY (team_id, assignee_id) REFERENCES users ON DELETE SET NULL (assignee_id))"""
            .formatted(primaryKey));
    client.query("INSERT INTO users VALUES (1, 7)");
    client.query("INSERT INTO tasks VALUES (1, 2, 7, %s)".formatted(description));
  }

  private int countIndexes(String tableName) {
    return cluster
        .findClusterView(0)
        .getSchemas()
        .findLatestSchema()
        .findTable(tableName)
        .getIndexes()
        .size();
  }

  private void deleteWithCascade(String source) {
    assertThat(client.awaitResult("DELETE FROM " + source).requireSuccess().notices()).isEmpty();
  }
}
