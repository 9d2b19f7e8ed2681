package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cascade does not pass the old key of a row that its transaction has given another key. */
class ChangedAncestorKeyTest extends TwoClientTestBase {
  @BeforeEach
  void changeKeyAndDeleteAncestor() {
    client.query(
        """
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE projects (id int PRIMARY KEY,
          workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE tasks (id int PRIMARY KEY, user_id int REFERENCES users ON DELETE RESTRICT,
          project_id int REFERENCES projects ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)
        """);
    client.query(
        """
        INSERT INTO users VALUES (1);
        INSERT INTO workspaces VALUES (1), (2);
        INSERT INTO projects VALUES (1, 1);
        INSERT INTO tasks VALUES (1, 1, 1)""");
    client.query("BEGIN; UPDATE projects SET id = 2, workspace_id = 2 WHERE id = 1");
    client.query("DELETE FROM workspaces WHERE id = 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"COMMIT", "SET CONSTRAINTS ALL IMMEDIATE", "DELETE FROM users WHERE id = 1"})
  void childOfTheOldKeyIsStillChecked(String statement) {
    assertThat(client.awaitResult(statement).getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    assertThat(countRows("tasks t JOIN projects p ON p.id = t.project_id")).isEqualTo(1);
  }
}
