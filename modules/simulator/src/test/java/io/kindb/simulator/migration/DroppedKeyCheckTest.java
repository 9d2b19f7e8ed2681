package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pending deferred checks run before DDL drops their key, or rewrites or truncates its tables. */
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
        DROP_KEY,
        REPLACE_KEY,
        REWRITE,
        ADD_KEY + DROP_KEY,
        DROP_KEY + "ALTER TABLE tasks ALTER project_id TYPE bigint;" + ADD_KEY,
        DROP_KEY + "TRUNCATE projects;" + ADD_KEY,
        "ALTER TABLE projects ADD token uuid DEFAULT gen_random_uuid()",
        "ALTER TABLE tasks DROP project_id",
        "TRUNCATE tasks",
        "TRUNCATE projects CASCADE",
        "DROP TABLE tasks",
        "DROP TABLE projects CASCADE"
      })
  void pendingViolationFailsTheDdl(String ddl) {
    for (String write :
        List.of(
            DELETE_PARENT,
            INSERT_ORPHAN,
            "UPDATE projects SET id = 2;",
            "UPDATE tasks SET project_id = 77;",
            REWRITE + DELETE_PARENT,
            REPLACE_KEY + INSERT_ORPHAN,
            "TRUNCATE tasks;" + INSERT_ORPHAN,
            "TRUNCATE projects CASCADE; INSERT INTO projects VALUES (1); INSERT INTO tasks VALUES (1, 1);"
                + REPLACE_KEY
                + DELETE_PARENT)) {
      assertViolation(write, ddl);
    }
  }

  @Test
  void checkIsPendingAgainAfterItsDdlIsRolledBack() {
    assertViolation(
        INSERT_ORPHAN + "SAVEPOINT s; DELETE FROM tasks;" + REPLACE_KEY + "ROLLBACK TO s",
        "COMMIT");
  }

  @Test
  void blockContinuesFromASavepointAfterTheViolation() {
    client.query("BEGIN;" + INSERT_ORPHAN + "SAVEPOINT s");
    assertThat(client.awaitResult(REWRITE).getSqlState()).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    client.query("ROLLBACK TO s; INSERT INTO projects VALUES (77);" + REWRITE + "COMMIT");
    assertThat(countRows("tasks JOIN projects ON projects.id = project_id")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DELETE_PARENT + "DELETE FROM tasks;" + REPLACE_KEY,
        DELETE_PARENT + "INSERT INTO projects VALUES (1);" + DROP_KEY + ADD_KEY,
        INSERT_ORPHAN + "INSERT INTO projects VALUES (77);" + REWRITE + DROP_KEY + ADD_KEY,
        INSERT_ORPHAN + "ALTER TABLE tasks ADD note text; INSERT INTO projects VALUES (77);",
        "INSERT INTO tasks VALUES (2, 1);" + DROP_KEY + ADD_KEY + DELETE_PARENT,
        DROP_KEY + DELETE_PARENT + INSERT_ORPHAN + ADD_KEY,
        DROP_KEY
            + INSERT_ORPHAN
            + "ALTER TABLE tasks ADD CONSTRAINT project"
            + DEFINITION
            + "INITIALLY DEFERRED NOT VALID;"
            + REWRITE
            + REPLACE_KEY,
        "SAVEPOINT s;" + INSERT_ORPHAN + "ROLLBACK TO s;" + DROP_KEY + INSERT_ORPHAN + ADD_KEY
      })
  void commitsWithoutAPendingViolation(String statements) {
    client.query("BEGIN;" + statements);
    assertThat(client.awaitResult("COMMIT").error()).isNull();
    assertThat(otherClient.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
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
