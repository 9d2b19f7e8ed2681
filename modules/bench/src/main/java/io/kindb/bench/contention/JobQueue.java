package io.kindb.bench.contention;

import static io.kindb.bench.contention.Tables.PARENTS;

import io.kindb.bench.jdbc.Session;
import io.kindb.bench.model.ViolationLog;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Takes the oldest unlocked job with SKIP LOCKED, executes it, deletes it and adds a new one, so
 * the queue keeps its length. Executing is a side effect, which must happen once even before
 * COMMIT.
 */
final class JobQueue implements Workload {
  private static final String CLAIM =
      "SELECT id FROM " + PARENTS + " ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
  private static final String DELETE = "DELETE FROM " + PARENTS + " WHERE id = ?";
  private static final String INSERT = "INSERT INTO " + PARENTS + " (id) VALUES (?)";

  private final int rowCount;
  private final AtomicLong nextJobId;
  private final Set<Long> executedJobIds = ConcurrentHashMap.newKeySet();
  private final ViolationLog violations;

  JobQueue(int rowCount, ViolationLog violations) {
    this.rowCount = rowCount;
    nextJobId = new AtomicLong(rowCount);
    this.violations = violations;
  }

  @Override
  public List<String> formatSetup() {
    return Tables.formatSetup(rowCount);
  }

  @Override
  public String runRequest(Client client) throws SQLException {
    return client.session().runTransaction(_ -> executeJob(client));
  }

  @Override
  public void checkFinalRows(Session session) throws SQLException {
    var jobIds =
        new HashSet<>(session.queryRows("SELECT id FROM " + PARENTS, result -> result.getLong(1)));
    for (long id = 0; id < nextJobId.get(); id++) {
      if (jobIds.contains(id) == executedJobIds.contains(id)) {
        violations.recordViolation(
            "job id=%d is %s"
                .formatted(id, jobIds.contains(id) ? "still queued after its execution" : "lost"));
      }
    }
  }

  private String executeJob(Client client) throws SQLException {
    List<Long> jobIds = client.queryNumbers(CLAIM);
    if (jobIds.isEmpty()) {
      return NO_WORK;
    }
    if (!executedJobIds.add(jobIds.getFirst())) {
      violations.recordViolation("job id=" + jobIds.getFirst() + " was executed again");
    }
    client.executeUpdate(DELETE, jobIds.getFirst());
    client.executeUpdate(INSERT, nextJobId.getAndIncrement());
    return "job executed";
  }
}
