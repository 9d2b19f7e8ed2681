package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An open transaction has updated a parent when another session adds an ON UPDATE action. */
class KeyChangeBesideMigrationTest extends TwoClientTestBase {
  @BeforeEach
  void createTables() {
    client.query(
        "CREATE TABLE teams (id int PRIMARY KEY, code int UNIQUE, name text); CREATE TABLE tasks (id int PRIMARY KEY, team int, title text)");
    client.query("INSERT INTO teams VALUES (1, 1), (2, 2); INSERT INTO tasks VALUES (1, 1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"code = 3 - code", "code = code + 2", "id = 3 - id", "id = id + 2"})
  void keyChangeThatMissedTheActionMustBeRetried(String assignment) {
    client.query("BEGIN; UPDATE tasks SET title = 'a'; UPDATE teams SET " + assignment);
    addForeignKey(assignment.split(" ")[0]);

    assertThat(client.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void updateOfOtherColumnsCommits() {
    client.query(
        "BEGIN; UPDATE teams SET name = 'a', code = code + 2; INSERT INTO teams VALUES (3)");
    addForeignKey("id");

    assertThat(client.awaitResult("COMMIT").error()).isNull();
  }

  @Test
  void updateOfAnUnreferencedPrimaryKeyCommits() {
    client.query("BEGIN; UPDATE teams SET id = 6 WHERE id = 2");
    addForeignKey("code");

    assertThat(client.awaitResult("COMMIT").error()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id + 5", "3 - id"})
  void movedParentKeepsTheChildOfItsUnchangedKey(String newId) {
    client.query("BEGIN; UPDATE teams SET id = " + newId);
    addForeignKey("code");
    client.query("COMMIT");
    client.query("UPDATE teams SET code = 9 WHERE code = 1");

    assertThat(client.query("SELECT FROM tasks WHERE team = 9")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id = 3 - id, code = 3 - code",
        "id = id + 5; UPDATE teams SET code = 3 - code",
        "id = id + 5; UPDATE teams SET id = id + 5, code = 3 - code",
        "code = 3 - code; UPDATE teams SET id = id + 5"
      })
  void keyChangeOfAMovedRowMustBeRetried(String assignments) {
    client.query("BEGIN; UPDATE tasks SET title = 'a'; UPDATE teams SET " + assignments);
    addForeignKey("code");

    assertThat(client.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  private void addForeignKey(String parentColumn) {
    otherClient.query(
        "ALTER TABLE tasks ADD FOREIGN KEY (team) REFERENCES teams (%s) ON UPDATE CASCADE"
            .formatted(parentColumn));
  }
}
