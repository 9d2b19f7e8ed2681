package io.kindb.bench.mix;

import io.kindb.bench.jdbc.Session;
import io.kindb.bench.model.Operation;
import io.kindb.bench.model.Request;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.model.WriteOutcome;
import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.Table;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Runs the requests of one connection. Not thread-safe. */
final class Worker {
  /** As a pool does behind a load balancer, a connection returns to a host that has restarted. */
  private static final long FAILBACK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Session session;
  private final RequestPlanner planner;
  private final RequestExecutor executor;
  private final MixStatements statements;
  private final ViolationLog violations;
  private final RandomGenerator random;
  private long nextFailbackNanos = System.nanoTime();

  Worker(
      Session session,
      RequestPlanner planner,
      MixStatements statements,
      ViolationLog violations,
      RandomGenerator random) {
    this.session = session;
    this.planner = planner;
    this.executor = new RequestExecutor(session, statements);
    this.statements = statements;
    this.violations = violations;
    this.random = random;
  }

  /** Called between requests, so that none waits for the new connection. */
  void failBackIfDue() {
    if (System.nanoTime() - nextFailbackNanos >= 0) {
      session.returnToInitialHost();
      nextFailbackNanos =
          System.nanoTime() + ThreadLocalRandom.current().nextLong(FAILBACK_INTERVAL_NANOS);
    }
  }

  long claimNextTime(Schedule schedule) {
    return schedule.claimNextTime(random);
  }

  RequestType chooseRequestType() {
    return RequestType.chooseType(random);
  }

  /**
   * Runs one request that was scheduled in {@code interval}. A request that fails stays active in
   * the model, which allows any outcome.
   *
   * @return the number of rows that it has deleted
   */
  int runRequest(RequestType type, long scheduledNanos, Interval interval, CascadeMonitor monitor) {
    Request request = planner.beginRequest(type);
    if (request == null) {
      interval.addToCounter(Interval.Counter.UNPLANNED_REQUESTS, 1);
      return 0;
    }
    int deletedRowCount = 0;
    long initialRetryCount = session.getRetryCount();
    long initialUnknownCount = session.getUnknownOutcomeCount();
    long initialShutdownErrorCount = session.getShutdownErrorCount();
    try {
      switch (request.getOperation()) {
        case Operation.Read read -> {
          List<Row> rows = executor.executeRead(request.getKey(), read);
          interval.recordResponse(type, scheduledNanos);
          request.getWorkspace().finishRead(request, read, rows);
        }
        case Operation.Write write -> {
          WriteOutcome outcome = executor.executeWrite(request.getKey(), write);
          interval.recordResponse(type, scheduledNanos);
          deletedRowCount = request.getWorkspace().finishWrite(request, write, outcome);
          if (deletedRowCount > 0) {
            trackCascade(request, outcome, scheduledNanos, interval, monitor);
          }
        }
      }
    } catch (SQLException e) {
      interval.recordResponse(type, scheduledNanos);
      violations.recordViolation(
          "%s in %s failed with SQLSTATE %s: %s"
              .formatted(
                  request.getOperation(), request.getKey(), e.getSQLState(), e.getMessage()));
    }
    interval.addToCounter(Interval.Counter.RETRIES, session.getRetryCount() - initialRetryCount);
    interval.addToCounter(
        Interval.Counter.UNKNOWN_OUTCOMES, session.getUnknownOutcomeCount() - initialUnknownCount);
    interval.addToCounter(
        Interval.Counter.SHUTDOWN_ERRORS,
        session.getShutdownErrorCount() - initialShutdownErrorCount);
    return deletedRowCount;
  }

  private void trackCascade(
      Request request,
      WriteOutcome outcome,
      long scheduledNanos,
      Interval interval,
      CascadeMonitor monitor) {
    Row row = request.getOperation().row();
    if (outcome == WriteOutcome.CASCADE_PENDING) {
      interval.addToCounter(Interval.Counter.BACKGROUND_CASCADES, 1);
      monitor.watchCascade(
          row.table(),
          statements.getMapping(row.table()).formatId(request.getKey(), row),
          () -> {
            interval.recordCascadeCompletion(scheduledNanos);
            request.getWorkspace().finishCascade(request);
          });
    } else if (row.table().hasChildren() || row.table() == Table.USERS) {
      interval.recordCascadeCompletion(scheduledNanos);
    }
  }
}
