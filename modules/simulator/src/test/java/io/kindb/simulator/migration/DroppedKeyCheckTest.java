package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The deferred checks of a dropped foreign key still run if the block adds it again as NOT VALID.
 */
class DroppedKeyCheckTest extends TwoClientTestBase {
  private static final String DELETE_PARENT = "DELETE FROM projects WHERE id = 1;";
  private static final String INSERT_ORPHAN = "INSERT INTO tasks VALUES (7, 77);";
  private static final String DEFINITION = " FOREIGN KEY (project_id) REFERENCES projects ";
  private static final String DROP_KEY = "ALTER TABLE tasks DROP CONSTRAINT project;";
  private static final String ADD_KEY =
      "ALTER TABLE tasks ADD" + DEFINITION + "ON DELETE CASCADE NOT VALID;";
  private static final String REPLACE_KEY =
      "ALTER TABLE tasks DROP CONSTRAINT project, ADD CONSTRAINT project"
          + DEFINITION
          + "INITIALLY DEFERRED NOT VALID;";
  private static final String REWRITE = "ALTER TABLE tasks ALTER size TYPE int USING 0;";

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY,
          project_id int CONSTRAINT project REFERENCES projects INITIALLY DEFERRED, size int);
        INSERT INTO projects VALUES (1); INSERT INTO tasks VALUES (1, 1)""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REPLACE_KEY,
        REPLACE_KEY + REPLACE_KEY,
        DROP_KEY + ADD_KEY,
        ADD_KEY + DROP_KEY,
        REWRITE + DROP_KEY + REWRITE + ADD_KEY + REWRITE,
        "SAVEPOINT s;" + DROP_KEY + "RELEASE s;" + ADD_KEY,
        "SAVEPOINT s;" + REPLACE_KEY + "ROLLBACK TO s;",
        DROP_KEY + "SAVEPOINT s;" + ADD_KEY + "ROLLBACK TO s;" + ADD_KEY,
        REPLACE_KEY + "SAVEPOINT s; DELETE FROM tasks; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s"
      })
  void pendingCheckSurvivesTheReplacement(String migration) {
    for (String write :
        List.of(
            DELETE_PARENT,
            INSERT_ORPHAN,
            "UPDATE projects SET id = 2;",
            "UPDATE tasks SET project_id = 77;")) {
      assertViolation(write + migration, "COMMIT");
      assertViolation(write + migration, "SET CONSTRAINTS ALL IMMEDIATE");
    }
  }

  @Test
  void setConstraintsOnTheReplacementRunsThePendingCheck() {
    assertViolation(INSERT_ORPHAN + REPLACE_KEY, "SET CONSTRAINTS project IMMEDIATE");
  }

  @Test
  @ExpectedFailure("the pending values have the old type, and are not converted")
  void pendingCheckSurvivesATypeChangeAfterTheDrop() {
    assertViolation(
        DELETE_PARENT + DROP_KEY + "ALTER TABLE tasks ALTER project_id TYPE bigint;" + ADD_KEY,
        "COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DELETE_PARENT + REPLACE_KEY + "DELETE FROM tasks;",
        DELETE_PARENT + DROP_KEY + "INSERT INTO projects VALUES (1);" + ADD_KEY,
        INSERT_ORPHAN
            + DROP_KEY
            + ADD_KEY
            + "SET CONSTRAINTS ALL DEFERRED; INSERT INTO projects VALUES (77);",
        "INSERT INTO tasks VALUES (2, 1);" + DROP_KEY + ADD_KEY + DELETE_PARENT,
        DELETE_PARENT + DROP_KEY,
        INSERT_ORPHAN + REPLACE_KEY + DROP_KEY,
        REPLACE_KEY + "COMMIT; BEGIN;" + INSERT_ORPHAN + DROP_KEY,
        DELETE_PARENT + "DROP TABLE tasks;",
        INSERT_ORPHAN + "DROP TABLE projects CASCADE;",
        INSERT_ORPHAN + "ALTER TABLE tasks DROP project_id;",
        DROP_KEY + DELETE_PARENT + INSERT_ORPHAN + ADD_KEY,
        "SAVEPOINT s;"
            + INSERT_ORPHAN
            + DROP_KEY
            + "ROLLBACK TO s;"
            + DROP_KEY
            + INSERT_ORPHAN
            + ADD_KEY
      })
  void commitsWithoutAPendingViolationOfARemainingKey(String statements) {
    client.query("BEGIN;" + statements);

    assertThat(client.awaitResult("COMMIT").error()).isNull();
    assertThat(otherClient.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  @ExpectedFailure("the new table id is not matched with that of the dropped key")
  void pendingCheckSurvivesATruncatedParent() {
    assertViolation(INSERT_ORPHAN + DROP_KEY + "TRUNCATE projects;" + ADD_KEY, "COMMIT");
  }

  @Test
  @ExpectedFailure("every earlier write counts as pending")
  void completedCheckIsNotRepeated() {
    client.query("BEGIN; INSERT INTO tasks VALUES (2, 1); SET CONSTRAINTS ALL IMMEDIATE");
    client.query("SET CONSTRAINTS ALL DEFERRED;" + DROP_KEY + DELETE_PARENT + ADD_KEY);

    assertThat(client.awaitResult("COMMIT").error()).isNull();
  }

  @Test
  void pendingChecksCountHeldLocksOnce() {
    client.query("INSERT INTO projects SELECT generate_series(2, 27000)");
    client.query("BEGIN; INSERT INTO tasks SELECT g, g FROM generate_series(2, 27000) g");

    assertThat(client.awaitResult(REPLACE_KEY + "COMMIT").error()).isNull();
  }

  private void assertViolation(String statements, String check) {
    client.query("BEGIN;" + statements);
    assertThat(client.awaitResult(check).getSqlState())
        .as("%s after %s", check, statements)
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    client.query("ROLLBACK");
  }
}
