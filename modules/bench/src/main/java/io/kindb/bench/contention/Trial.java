package io.kindb.bench.contention;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.FailureKind;
import io.kindb.bench.jdbc.ParallelTasks;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.mix.LatencySummary;
import io.kindb.bench.model.ViolationLog;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Runs one workload in fresh tables, with clients that each send one request after another. */
public final class Trial {
  /**
   * @param changesSchema whether another connection runs {@link Tables#SCHEMA_CHANGES} meanwhile
   */
  public record Settings(int clientCount, Duration duration, boolean changesSchema) {}

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(90);
  private static final long SCHEMA_CHANGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Database database;
  private final Settings settings;
  private final WorkloadType type;
  private final int rowCount;
  private final Workload workload;
  private final ViolationLog violations = new ViolationLog();
  private final ViolationLog failures = new ViolationLog();
  private final Histogram latencyMicros = new ConcurrentHistogram(2);
  private final Map<String, Long> outcomeCounts = new ConcurrentHashMap<>();
  private final Map<String, Long> failureCounts = new ConcurrentHashMap<>();
  private final AtomicLong schemaChangeCount = new AtomicLong();

  public Trial(Database database, Settings settings, WorkloadType type, int rowCount) {
    this.database = database;
    this.settings = settings;
    this.type = type;
    this.rowCount = rowCount;
    workload = type.createWorkload(rowCount, violations);
  }

  public TrialReport runTrial() throws SQLException, InterruptedException {
    try (var session = new Session(database, 0)) {
      session.executeStatement(Tables.DROP);
      for (String sql : workload.formatSetup()) {
        session.executeStatement(sql);
      }
      long endNanos = System.nanoTime() + settings.duration().toNanos();
      int taskCount = settings.clientCount() + (settings.changesSchema() ? 1 : 0);
      ParallelTasks.runTasks(taskCount, taskCount, (_, index) -> runConnection(index, endNanos));
      if (failureCounts.isEmpty()) {
        workload.checkFinalRows(session);
      }
    }
    return new TrialReport(
        type,
        rowCount,
        latencyMicros.getTotalCount() * 1e9 / settings.duration().toNanos(),
        LatencySummary.summarizeMicros(latencyMicros),
        new TreeMap<>(outcomeCounts),
        schemaChangeCount.get(),
        new TreeMap<>(failureCounts),
        violations.getCount(),
        Stream.of(violations, failures).flatMap(log -> log.getDescriptions().stream()).toList());
  }

  private void runConnection(int index, long endNanos) throws SQLException {
    try (var session = new Session(database, index, READ_TIMEOUT)) {
      var client = new Client(index, session);
      while (System.nanoTime() - endNanos < 0) {
        // The trial ends if no host accepts a connection.
        session.getConnection();
        try {
          if (index < settings.clientCount()) {
            runRequest(client);
          } else {
            changeSchema(client);
          }
        } catch (SQLException e) {
          recordFailure(session, e);
        }
      }
    }
  }

  private void runRequest(Client client) throws SQLException {
    long startNanos = System.nanoTime();
    String outcome = workload.runRequest(client);
    if (!outcome.equals(Workload.NO_WORK)) {
      latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
    }
    outcomeCounts.merge(outcome, 1L, Long::sum);
  }

  private void changeSchema(Client client) throws SQLException {
    LockSupport.parkNanos(SCHEMA_CHANGE_DELAY_NANOS);
    int index = (int) (schemaChangeCount.get() % Tables.SCHEMA_CHANGES.size());
    client.executeUpdate(Tables.SCHEMA_CHANGES.get(index));
    schemaChangeCount.incrementAndGet();
  }

  private void recordFailure(Session session, SQLException exception) {
    failureCounts.merge(String.valueOf(exception.getSQLState()), 1L, Long::sum);
    failures.recordViolation(
        exception.getSQLState() + " " + String.valueOf(exception.getMessage()).replace('\n', ' '));
    if (FailureKind.classifyException(exception) == FailureKind.CONNECTION_LOST) {
      session.close();
    }
  }
}
