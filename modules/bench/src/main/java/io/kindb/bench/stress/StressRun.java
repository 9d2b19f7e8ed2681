package io.kindb.bench.stress;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.FailureKind;
import io.kindb.bench.jdbc.ParallelTasks;
import io.kindb.bench.jdbc.Session;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * One run of the stress test. A statement may be refused with SQLSTATE 40001 or 54000. A lost
 * connection, any other error and a wrong result fail the run.
 */
public final class StressRun {
  public record Settings(long seed, int clientCount, Duration duration, int maxRowBytes) {}

  /** How a statement has ended. */
  public enum Outcome {
    SUCCEEDED,
    /** SQLSTATE 40001. */
    REFUSED,
    /** SQLSTATE 54000. */
    TOO_LARGE,
    FAILED
  }

  /** {@code failures} has the first one of each client, which stops there. */
  public record Report(Map<Operation, Map<Outcome, Integer>> counts, List<String> failures) {}

  private static final Duration READ_TIMEOUT = Duration.ofMinutes(3);

  private final Database database;
  private final Settings settings;
  private final Report report = new Report(new EnumMap<>(Operation.class), new ArrayList<>());

  public StressRun(Database database, Settings settings) {
    this.database = database;
    this.settings = settings;
  }

  public Report runClients() throws SQLException, InterruptedException {
    try (var session = new Session(database, 0)) {
      for (String sql : Documents.SCHEMA) {
        session.executeStatement(sql);
      }
      session.executeStatement(
          Documents.formatInsert(Documents.HOT_ROW_ID, 1, null, null, settings.maxRowBytes));
      long deadlineNanos = System.nanoTime() + settings.duration.toNanos();
      ParallelTasks.runTasks(
          settings.clientCount,
          settings.clientCount,
          (_, index) -> runClient(index, deadlineNanos));
      if (report.failures.isEmpty()) {
        checkHotRow(session);
      }
    }
    return report;
  }

  private void runClient(int clientIndex, long deadlineNanos) throws SQLException {
    var random = new SplittableRandom(settings.seed * settings.clientCount + clientIndex);
    try (Connection connection = database.connect(clientIndex, READ_TIMEOUT)) {
      var client = new StressClient(connection, clientIndex, random, settings.maxRowBytes);
      while (System.nanoTime() - deadlineNanos < 0) {
        Operation operation = client.selectOperation();
        Outcome outcome = runStatements(operation.name(), () -> client.runOperation(operation));
        recordOutcome(operation, outcome);
        if (outcome == Outcome.FAILED) {
          return;
        }
      }
      client.getLateCascades().forEach(this::recordFailure);
      Outcome check;
      do {
        check = runStatements("the final check", client::checkDocuments);
      } while (check == Outcome.REFUSED);
      if (check == Outcome.TOO_LARGE) {
        recordFailure("the final check exceeds a limit");
      }
    }
  }

  private interface Statements {
    void run() throws SQLException;
  }

  private Outcome runStatements(String description, Statements statements) {
    try {
      statements.run();
      return Outcome.SUCCEEDED;
    } catch (SQLException exception) {
      if (FailureKind.classifyException(exception) == FailureKind.RETRYABLE) {
        return Outcome.REFUSED;
      }
      if ("54000".equals(exception.getSQLState())) {
        return Outcome.TOO_LARGE;
      }
      recordFailure(
          "%s: %s %s".formatted(description, exception.getSQLState(), exception.getMessage()));
      return Outcome.FAILED;
    }
  }

  private void checkHotRow(Session session) throws SQLException {
    long expectedCount =
        Stream.of(Operation.PATCH_HOT_ROW, Operation.LOCK_HOT_ROW)
            .mapToInt(
                operation ->
                    report
                        .counts
                        .getOrDefault(operation, Map.of())
                        .getOrDefault(Outcome.SUCCEEDED, 0))
            .sum();
    long viewCount =
        session.queryLong(
            "SELECT view_count FROM stress_documents WHERE id = " + Documents.HOT_ROW_ID);
    if (viewCount != expectedCount) {
      recordFailure(
          "the hot row has view_count=%d after %d increments".formatted(viewCount, expectedCount));
    }
  }

  private synchronized void recordOutcome(Operation operation, Outcome outcome) {
    report
        .counts
        .computeIfAbsent(operation, _ -> new EnumMap<>(Outcome.class))
        .merge(outcome, 1, Integer::sum);
  }

  private synchronized void recordFailure(String description) {
    report.failures.add(description);
  }
}
