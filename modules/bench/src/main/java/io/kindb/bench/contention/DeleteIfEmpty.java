package io.kindb.bench.contention;

import static io.kindb.bench.contention.Tables.CHILDREN;
import static io.kindb.bench.contention.Tables.PARENTS;

import io.kindb.bench.jdbc.FailureKind;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.jdbc.SqlFunction;
import io.kindb.bench.model.ViolationLog;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Locks a project and deletes it if it has no task, while other requests add tasks without an
 * explicit lock. The delete cascades, so a task that it overlooks is lost. Each client removes its
 * task a few requests later, and expects to find it.
 */
final class DeleteIfEmpty implements Workload {
  /** With more, a single project would hardly ever be empty. */
  private static final int ADD_PERCENT = 15;

  private static final int REMOVE_PERCENT = 50;

  private static final String LOCK = "SELECT id FROM " + PARENTS + " WHERE id = ? FOR UPDATE";
  private static final String COUNT = "SELECT count(*) FROM " + CHILDREN + " WHERE parent_id = ?";
  private static final String DELETE_PROJECT = "DELETE FROM " + PARENTS + " WHERE id = ?";
  private static final String INSERT_PROJECT =
      "INSERT INTO " + PARENTS + " (id) VALUES (?) ON CONFLICT DO NOTHING";
  private static final String INSERT_TASK =
      "INSERT INTO " + CHILDREN + " (id, parent_id) VALUES (?, ?)";
  private static final String DELETE_TASK = "DELETE FROM " + CHILDREN + " WHERE id = ?";

  private record Task(long id, int projectId) {}

  private final int rowCount;
  private final Map<Integer, Task> tasksByClient = new ConcurrentHashMap<>();
  private final AtomicLong nextTaskId = new AtomicLong();
  private final ViolationLog violations;

  DeleteIfEmpty(int rowCount, ViolationLog violations) {
    this.rowCount = rowCount;
    this.violations = violations;
  }

  @Override
  public List<String> formatSetup() {
    return Tables.formatSetup(rowCount);
  }

  @Override
  public String runRequest(Client client) throws SQLException {
    Task task = tasksByClient.get(client.index());
    if (task != null && drawPercent(REMOVE_PERCENT)) {
      tasksByClient.remove(client.index());
      if (client.executeUpdate(DELETE_TASK, task.id()) != 1) {
        violations.recordViolation("the acknowledged " + task + " was deleted with its project");
      }
      return "task removed";
    }
    int projectId = ThreadLocalRandom.current().nextInt(rowCount);
    if (task == null && drawPercent(ADD_PERCENT)) {
      return addTask(client, new Task(nextTaskId.getAndIncrement(), projectId));
    }
    return client.session().runTransaction(_ -> deleteIfEmpty(client, projectId));
  }

  @Override
  public void checkFinalRows(Session session) throws SQLException {
    var taskCounts = new AtomicLongArray(rowCount);
    tasksByClient.values().forEach(task -> taskCounts.incrementAndGet(task.projectId()));
    Tables.checkChildCounts(session, taskCounts, violations);
  }

  /** Every second task is inserted in a transaction block. 23503 says that the project is gone. */
  private String addTask(Client client, Task task) throws SQLException {
    SqlFunction<Connection, Integer> insert =
        _ -> client.executeUpdate(INSERT_TASK, task.id(), task.projectId());
    try {
      if (task.id() % 2 == 0) {
        client.session().runTransaction(insert);
      } else {
        insert.apply(client.session().getConnection());
      }
    } catch (SQLException e) {
      if (FailureKind.FOREIGN_KEY_VIOLATION.equals(e.getSQLState())) {
        return "task refused";
      }
      throw e;
    }
    tasksByClient.put(client.index(), task);
    return "task added";
  }

  private static boolean drawPercent(int percent) {
    return ThreadLocalRandom.current().nextInt(100) < percent;
  }

  private static String deleteIfEmpty(Client client, int projectId) throws SQLException {
    if (client.queryNumbers(LOCK, projectId).isEmpty()) {
      return client.executeUpdate(INSERT_PROJECT, projectId) == 1
          ? "project created"
          : "project kept";
    }
    if (client.queryNumbers(COUNT, projectId).getFirst() > 0) {
      return "project kept";
    }
    client.executeUpdate(DELETE_PROJECT, projectId);
    return "project deleted";
  }
}
