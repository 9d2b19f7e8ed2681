package io.kindb.bench.contention;

import static io.kindb.bench.contention.Tables.CHILDREN;
import static io.kindb.bench.contention.Tables.PARENTS;

import io.kindb.bench.jdbc.Session;
import io.kindb.bench.model.ViolationLog;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Increments a project's counter, and inserts a task with that number under a UNIQUE key. Half of
 * the requests use UPDATE with RETURNING, and the others read the counter FOR UPDATE.
 */
final class TaskCounter implements Workload {
  private static final String INCREMENT =
      "UPDATE " + PARENTS + " SET counter = counter + 1 WHERE id = ? RETURNING counter";
  private static final String LOCK = "SELECT counter FROM " + PARENTS + " WHERE id = ? FOR UPDATE";
  private static final String ASSIGN = "UPDATE " + PARENTS + " SET counter = ? WHERE id = ?";
  private static final String INSERT =
      "INSERT INTO " + CHILDREN + " (id, parent_id, number) VALUES (?, ?, ?)";

  private final AtomicLongArray taskCounts;
  private final AtomicLong nextTaskId = new AtomicLong();
  private final ViolationLog violations;

  TaskCounter(int rowCount, ViolationLog violations) {
    taskCounts = new AtomicLongArray(rowCount);
    this.violations = violations;
  }

  @Override
  public List<String> formatSetup() {
    var statements = new ArrayList<>(Tables.formatSetup(taskCounts.length()));
    statements.add("ALTER TABLE " + CHILDREN + " ADD UNIQUE (parent_id, number)");
    return statements;
  }

  @Override
  public String runRequest(Client client) throws SQLException {
    int projectId = ThreadLocalRandom.current().nextInt(taskCounts.length());
    client
        .session()
        .runTransaction(
            _ ->
                client.executeUpdate(
                    INSERT,
                    nextTaskId.getAndIncrement(),
                    projectId,
                    takeNumber(client, projectId)));
    taskCounts.incrementAndGet(projectId);
    return "task created";
  }

  @Override
  public void checkFinalRows(Session session) throws SQLException {
    Tables.checkChildCounts(session, taskCounts, violations);
    session
        .queryRows(
            """
            SELECT p.id, p.counter, count(c.id), count(DISTINCT c.number), coalesce(max(c.number), 0)
            FROM %s p LEFT JOIN %s c ON c.parent_id = p.id GROUP BY p.id, p.counter
            HAVING p.counter <> count(c.id) OR p.counter <> count(DISTINCT c.number)
              OR p.counter <> coalesce(max(c.number), 0)
            """
                .formatted(PARENTS, CHILDREN),
            result ->
                "project id=%d has counter=%d, but %d tasks with %d numbers up to %d"
                    .formatted(
                        result.getLong(1),
                        result.getLong(2),
                        result.getLong(3),
                        result.getLong(4),
                        result.getLong(5)))
        .forEach(violations::recordViolation);
  }

  private static long takeNumber(Client client, int projectId) throws SQLException {
    if (ThreadLocalRandom.current().nextBoolean()) {
      return client.queryNumbers(INCREMENT, projectId).getFirst();
    }
    long number = client.queryNumbers(LOCK, projectId).getFirst() + 1;
    client.executeUpdate(ASSIGN, number, projectId);
    return number;
  }
}
