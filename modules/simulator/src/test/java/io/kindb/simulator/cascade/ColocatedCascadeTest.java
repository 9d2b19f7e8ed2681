package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cascades whose steps run in the log entry of their parent. Workspace 'b' must never change. */
class ColocatedCascadeTest {
  private static final long OTHER_TASK_COUNT = 6;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final SimulatedConnection connection = cluster.connect(0);

  @BeforeEach
  void createTables() {
    connection.query("CREATE TABLE workspaces (id text PRIMARY KEY)");
    connection.query(
        """
        CREATE TABLE users (workspace_id text REFERENCES workspaces ON DELETE CASCADE, id int,
          PRIMARY KEY (workspace_id, id))""");
    connection.query(
        """
        CREATE TABLE tasks (workspace_id text REFERENCES workspaces ON DELETE CASCADE, id int,
          code int, parent_id int, author_id int, assignee_id int,
          PRIMARY KEY (workspace_id, id), UNIQUE (workspace_id, code),
          FOREIGN KEY (workspace_id, parent_id) REFERENCES tasks ON DELETE CASCADE,
          FOREIGN KEY (workspace_id, author_id) REFERENCES users ON DELETE SET NULL (author_id),
          FOREIGN KEY (workspace_id, assignee_id) REFERENCES users ON DELETE SET NULL (assignee_id))""");
    insertWorkspace("b", OTHER_TASK_COUNT, "greatest(n - 1, 1), 1, 2");
    connection.query("SET cascade_wait = 0");
  }

  @AfterEach
  void checkOtherWorkspaceAndIndexes() {
    assertThat(countTasks("workspace_id = 'b' AND author_id = 1 AND assignee_id = 2"))
        .isEqualTo(OTHER_TASK_COUNT);
    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void smallTreeIsNulledAndDeletedByItsCommit() {
    insertWorkspace("a", 20, "greatest(n / 2, 1), 1 + n % 2, NULL");

    assertThat(deleteInOneEntry("workspaces WHERE id = 'a'")).isTrue();

    assertThat(countTasks("workspace_id = 'a'")).isZero();
    insertWorkspace("a", 20, "NULL, NULL, NULL");
  }

  @Test
  void cycleIsDeletedByItsCommit() {
    insertWorkspace("a", 6, "CASE WHEN n <= 5 THEN 1 + n % 5 END, 1, 2");

    assertThat(deleteInOneEntry("tasks WHERE workspace_id = 'a' AND id = 3")).isTrue();

    assertThat(countTasks("workspace_id = 'a'")).isEqualTo(1);
  }

  @Test
  void bothReferencesOfOneRowAreCleared() {
    insertWorkspace("a", 10, "NULL, 1, 1 + n % 2");

    deleteInOneEntry("users WHERE workspace_id = 'a' AND id = 1");

    assertThat(countTasks("workspace_id = 'a' AND author_id IS NULL")).isEqualTo(10);
    assertThat(countTasks("workspace_id = 'a' AND assignee_id IS NULL")).isEqualTo(5);
  }

  @Test
  void earlierSnapshotStillListsTheChildren() {
    insertWorkspace("a", 5, "1, 1, NULL");
    SimulatedConnection reader = cluster.connect(1);
    reader.query("BEGIN ISOLATION LEVEL REPEATABLE READ");
    reader.query("SELECT * FROM workspaces");

    assertThat(deleteInOneEntry("workspaces WHERE id = 'a'")).isTrue();

    assertThat(
            reader.query(
                "SELECT count(author_id) FROM tasks WHERE workspace_id = 'a' AND parent_id = 1"))
        .containsExactly(List.of(5L));
  }

  /** The parent expressions give a chain, a binary tree and one wide level below task 1. */
  @ParameterizedTest
  @ValueSource(strings = {"n - 1", "n / 2", "1"})
  void subtreeBeyondTheBudgetContinuesInTheBackground(String parentId) {
    insertWorkspace(
        "a", 2_001, "CASE WHEN n BETWEEN 2 AND 2000 THEN %s END, 1, 2".formatted(parentId));

    assertThat(deleteInOneEntry("tasks WHERE workspace_id = 'a' AND id = 1")).isFalse();

    assertThat(countTasks("workspace_id = 'a'")).isEqualTo(1);
  }

  /** {@code references} computes parent_id, author_id and assignee_id from the task's id, n. */
  private void insertWorkspace(String id, long taskCount, String references) {
    connection.query(
        """
        INSERT INTO workspaces VALUES ('%1$s');
        INSERT INTO users VALUES ('%1$s', 1), ('%1$s', 2);
        INSERT INTO tasks SELECT '%1$s', n, n, %3$s FROM generate_series(1, %2$d) n"""
            .formatted(id, taskCount, references));
  }

  /** Runs the delete until its root is gone, and returns whether its commit left no tombstone. */
  private boolean deleteInOneEntry(String target) {
    boolean complete =
        connection.awaitResult("DELETE FROM " + target).requireSuccess().notices().isEmpty();
    for (int pollCount = 0;
        !connection.query("SELECT * FROM kindb.cascades").isEmpty();
        pollCount++) {
      assertThat(pollCount).as("polls of a running cascade").isLessThan(10_000);
    }
    return complete;
  }

  private long countTasks(String condition) {
    return (Long)
        connection.query("SELECT count(*) FROM tasks WHERE " + condition).getFirst().getFirst();
  }
}
