package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes while the cascade of workspace 1 is running. Project 21 is in the live workspace 2. */
class PendingDeleteRowTest extends TwoClientTestBase {
  /** Each task is a subtask of the preceding one, so the cascade takes several seconds. */
  @BeforeEach
  void createTables() {
    client.query("CREATE TABLE workspaces (id int PRIMARY KEY)");
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY,
          workspace_id int REFERENCES workspaces ON DELETE CASCADE)""");
    client.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          parent_id int REFERENCES tasks ON DELETE CASCADE, slug text UNIQUE, title text)""");
    client.query(
        "CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE)");
    client.query("INSERT INTO workspaces VALUES (1), (2)");
    client.query("INSERT INTO projects VALUES (11, 1), (21, 2)");
    client.query(
        """
        INSERT INTO tasks SELECT n, CASE WHEN n = 1 THEN 11 END, nullif(n - 1, 0), 's' || n, 'old'
        FROM generate_series(1, 400) n""");
    client.query("SET cascade_wait = 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "ON CONFLICT DO NOTHING",
        "ON CONFLICT (id) DO UPDATE SET title = excluded.title",
        "ON CONFLICT (slug) DO UPDATE SET title = excluded.title"
      })
  void rowThatIsInsertedAgainInALiveWorkspaceSurvives(String conflictClause) {
    client.query("DELETE FROM workspaces WHERE id = 1");

    client.query("INSERT INTO tasks VALUES (400, 21, NULL, 's400', 'new') " + conflictClause);
    client.query("INSERT INTO comments VALUES (1, 400)");
    simulation.runFor(60_000);

    assertThat(client.query("SELECT id, title FROM tasks")).containsExactly(List.of(400L, "new"));
    assertThat(countRows("comments")).isEqualTo(1);
  }

  @Test
  void repeatableReadUpsertOfAPendingDeleteRowWaitsForItsCascade() {
    client.query("DELETE FROM workspaces WHERE id = 1");
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ");

    client.query("INSERT INTO tasks VALUES (400, 21) ON CONFLICT DO NOTHING; COMMIT");

    simulation.runFor(10_000);
    assertThat(client.query("SELECT id, project_id FROM tasks"))
        .containsExactly(List.of(400L, 21L));
  }

  @Test
  void upsertThatPrecedesItsParentUnderADeferredKeySurvives() {
    client.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY,
          task_id int REFERENCES tasks ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)""");
    client.query("INSERT INTO labels VALUES (1, 400)");
    client.query("DELETE FROM workspaces WHERE id = 1");

    client.query("BEGIN; INSERT INTO labels VALUES (1, 400) ON CONFLICT DO NOTHING");
    client.query("INSERT INTO tasks VALUES (400, 21); COMMIT");

    assertThat(countRows("labels")).isEqualTo(1);
  }

  /** The statement sleeps between its snapshot and its commit, until the cascade has ended. */
  @Test
  void upsertOfASubtreeWithItsDeletedRootKeepsEveryRow() {
    client.query("DELETE FROM tasks WHERE id = 1");

    client.query(
        """
        INSERT INTO tasks SELECT n, NULL, nullif(n - 1, 0) FROM generate_series(1, 400) n
        WHERE (SELECT pg_sleep(10) IS NOT NULL FROM (SELECT count(*) FROM projects) p)
        ON CONFLICT DO NOTHING""");

    assertThat(countRows("tasks")).isEqualTo(400);
  }
}
