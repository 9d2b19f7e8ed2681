package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The undo of a reference whose row has been written, or restored without it, since the delete. */
class UndoOfReferenceTest extends UndoTestBase {
  private static final String DROP_KEY = "ALTER TABLE tasks DROP CONSTRAINT milestone;";

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE);
        CREATE TABLE milestones (project_id int, number int, PRIMARY KEY (project_id, number));
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int, number int, title text,
          user_id int REFERENCES users ON DELETE SET NULL,
          CONSTRAINT milestone FOREIGN KEY (project_id, number) REFERENCES milestones ON DELETE SET NULL (number));
        CREATE UNIQUE INDEX ON tasks (id, user_id);
        CREATE INDEX ON tasks (project_id, number, user_id);
        INSERT INTO users VALUES (1, 'a');
        INSERT INTO milestones VALUES (1, 1), (2, 1);
        INSERT INTO tasks VALUES (1, 1, 1, '', 1), (2, 1, 1, '', 1)""");
  }

  @AfterEach
  void checkIndexes() {
    simulation.runFor(2_000);
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tasks SET number = NULL WHERE id = 1",
        "INSERT INTO tasks VALUES (1) ON CONFLICT (id) DO UPDATE SET number = NULL",
        "UPDATE tasks SET project_id = 2 WHERE id = 1",
        DROP_KEY + "UPDATE tasks SET number = NULL WHERE id = 1",
        DROP_KEY + "UPDATE tasks SET number = NULL WHERE id + 0 = 1",
        DROP_KEY
            + "UPDATE tasks SET number = 2 WHERE id = 1; UPDATE tasks SET number = NULL WHERE id = 1",
        DROP_KEY + "UPDATE tasks SET project_id = 2 WHERE id = 1"
      })
  void laterWriteOfAnyKeyColumnIsKept(String statements) {
    client.query("DELETE FROM milestones WHERE project_id = 1");
    String id = findNewestId();
    List.of(statements.split(";")).forEach(client::query);
    client.query("UPDATE tasks SET title = 'new'");

    assertThat(undoDelete(id, true))
        .containsExactly(
            "restored 1 row milestones",
            "restored 1 reference tasks",
            "skipped 1 reference tasks: the reference was written since (1)");
    assertThat(client.query("SELECT id FROM tasks WHERE number = 1")).containsExactly(List.of(2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "UPDATE tasks SET user_id = NULL;", "UPDATE tasks SET id = 3 - id;"})
  void laterNullIsKeptInAUniqueColumn(String ownWrite) {
    client.query("BEGIN; DELETE FROM users; %s COMMIT".formatted(ownWrite));
    client.query("UPDATE tasks SET user_id = NULL WHERE id = 1");
    undoDelete(findNewestId(), true);

    assertThat(client.query("SELECT id FROM tasks WHERE user_id = 1")).containsExactly(List.of(2L));
  }

  @Test
  void referenceIsNotRestoredIntoAnotherTable() {
    client.query("DELETE FROM users");
    client.query(
        """
        CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1);
        ALTER TABLE tasks DROP CONSTRAINT tasks_user_id_fkey""");
    client.query("ALTER TABLE tasks ADD FOREIGN KEY (user_id) REFERENCES teams");

    assertThat(undoDelete(findNewestId(), true))
        .contains("skipped 2 reference tasks: the columns now reference another table (1) (2)");
  }

  @Test
  void repetitionRestoresTheReferencesThatRestoredRowsLack() {
    client.query(
        "BEGIN; DELETE FROM tasks; DELETE FROM users; DELETE FROM milestones WHERE project_id = 1; COMMIT");
    String id = findNewestId();
    client.query("INSERT INTO users VALUES (2, 'a'); INSERT INTO milestones VALUES (1, 1)");
    undoDelete(id, true);
    assertThat(countRows("tasks WHERE user_id IS NULL AND number IS NULL")).isEqualTo(2);

    client.query("UPDATE tasks SET user_id = NULL, project_id = 2 WHERE id = 2");
    client.query("UPDATE users SET email = 'b'");
    assertThat(undoDelete(id, false)).isEqualTo(undoDelete(id, true));
    assertThat(client.query("SELECT id FROM tasks WHERE user_id = 1 AND number IS NULL"))
        .containsExactly(List.of(1L));

    client.query("DELETE FROM milestones WHERE project_id = 1");
    assertThat(undoDelete(id, true))
        .containsExactly(
            "restored 1 row milestones",
            "restored 1 reference tasks",
            "already_restored 1 row users",
            "already_restored 2 row tasks",
            "skipped 1 reference tasks: the reference was written since (2)");
    assertThat(
            client.query(
                "SELECT concat_ws(' ', project_id, number, user_id) FROM tasks ORDER BY id"))
        .containsExactly(List.of("1 1 1"), List.of("2"));
  }
}
