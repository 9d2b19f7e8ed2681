package io.kindb.simulator.packets;

import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.random.RandomGenerator;

/**
 * The scattered layout of the mix, and its statements. A workspace has 5 users, 2 projects, 12
 * tasks and 36 comments, whose ids are consecutive. Each type of delete has workspaces of its own.
 */
final class TrackerTables {
  private static final int STABLE_WORKSPACE_COUNT = 400;
  private static final int WORKSPACES_PER_DELETE_TYPE = 60;
  private static final int WORKSPACE_COUNT =
      STABLE_WORKSPACE_COUNT + 5 * WORKSPACES_PER_DELETE_TYPE;

  private final RandomGenerator random;
  private final int[] deleteCounts = new int[TrackerRequest.values().length];
  private int nextCommentId = 36 * WORKSPACE_COUNT;

  TrackerTables(SimulatedConnection connection, RandomGenerator random) {
    this.random = random;
    connection.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE invoices (
          id int PRIMARY KEY, workspace_id int NOT NULL REFERENCES workspaces ON DELETE RESTRICT);
        CREATE TABLE users (
          id int PRIMARY KEY, workspace_id int NOT NULL REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE projects (
          id int PRIMARY KEY, workspace_id int NOT NULL REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE tasks (
          id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects ON DELETE CASCADE,
          assignee_id int REFERENCES users ON DELETE SET NULL, body text);
        CREATE TABLE comments (
          id int PRIMARY KEY, task_id int NOT NULL REFERENCES tasks ON DELETE CASCADE,
          author_id int REFERENCES users ON DELETE SET NULL)
        """);
    insertRows(connection, "workspaces", 1, "n");
    insertRows(connection, "users", 5, "n, n / 5");
    insertRows(connection, "projects", 2, "n, n / 2");
    insertRows(connection, "tasks", 12, "n, n / 6, n / 12 * 5 + n % 5");
    insertRows(connection, "comments", 36, "n, n / 3, n / 36 * 5 + n % 5");
  }

  String createStatement(TrackerRequest type) {
    int workspaceId = random.nextInt(STABLE_WORKSPACE_COUNT);
    int taskId = 12 * workspaceId + random.nextInt(12);
    int userId = 5 * workspaceId + random.nextInt(5);
    return switch (type) {
      case READ_BY_KEY -> "SELECT * FROM comments WHERE id = " + (3 * taskId + random.nextInt(3));
      case LIST_CHILDREN ->
          "SELECT * FROM comments WHERE task_id = %d ORDER BY id DESC LIMIT 20".formatted(taskId);
      case INSERT ->
          "INSERT INTO comments VALUES (%d, %d, %d)".formatted(nextCommentId++, taskId, userId);
      case UPDATE -> "UPDATE tasks SET body = 'edited' WHERE id = " + taskId;
      case REASSIGN_TASK ->
          "UPDATE tasks SET assignee_id = %d WHERE id = %d".formatted(userId, taskId);
      case MOVE_TASK ->
          "UPDATE tasks SET project_id = %d WHERE id = %d".formatted(taskId / 6 ^ 1, taskId);
      case REPEATABLE_READ ->
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM tasks WHERE id = %d; COMMIT"
              .formatted(taskId);
      case DELETE_LEAF -> createDelete(type, "comments", 36);
      case DELETE_TASK -> createDelete(type, "tasks", 12);
      case DELETE_PROJECT -> createDelete(type, "projects", 2);
      case DELETE_WORKSPACE -> createDelete(type, "workspaces", 1);
      case DELETE_USER -> createDelete(type, "users", 5);
    };
  }

  private String createDelete(TrackerRequest type, String table, int rowsPerWorkspace) {
    int typeIndex = type.ordinal() - TrackerRequest.DELETE_LEAF.ordinal();
    int firstWorkspaceId = STABLE_WORKSPACE_COUNT + typeIndex * WORKSPACES_PER_DELETE_TYPE;
    int id = rowsPerWorkspace * firstWorkspaceId + deleteCounts[type.ordinal()]++;
    return "DELETE FROM %s WHERE id = %d".formatted(table, id);
  }

  private static void insertRows(
      SimulatedConnection connection, String table, int rowsPerWorkspace, String values) {
    connection.query(
        "INSERT INTO %s SELECT %s FROM generate_series(0, %d) n"
            .formatted(table, values, rowsPerWorkspace * WORKSPACE_COUNT - 1));
  }
}
