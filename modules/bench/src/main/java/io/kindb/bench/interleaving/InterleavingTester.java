package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.ComparisonSettings;
import io.kindb.bench.comparison.Finding;
import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.TestConnection;
import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.ParallelTasks;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Runs the interleavings of consecutive seeds in parallel and collects their results. */
public final class InterleavingTester {
  /** Leaves enough uncontended keys in a {@link KeyRange}, also for discarded steps. */
  public static final int MAX_STATEMENTS_PER_CASE = 100;

  /**
   * @param waitCount the statements that waited for a lock on the reference
   * @param errorCounts the reference's errors by SQLSTATE
   */
  public record Summary(
      long caseCount,
      long statementCount,
      long waitCount,
      SortedMap<String, Integer> errorCounts,
      SortedMap<WaitExplanation, Integer> explainedCounts,
      List<Finding> findings) {}

  private final ComparisonSettings settings;
  private final Consumer<Finding> findingListener;
  private final SortedMap<String, Integer> errorCounts = new TreeMap<>();
  private final SortedMap<WaitExplanation, Integer> explainedCounts = new TreeMap<>();
  private final List<Finding> findings = new ArrayList<>();
  private long caseCount;
  private long statementCount;
  private long waitCount;

  public InterleavingTester(ComparisonSettings settings, Consumer<Finding> findingListener) {
    this.settings = settings;
    this.findingListener = findingListener;
  }

  public Summary runCases() throws SQLException, InterruptedException {
    recreateTables(settings.reference(), TablePair.ALL);
    recreateTables(settings.subject(), TablePair.ALL);
    var workers = new ArrayList<InterleavingWorker>();
    try {
      while (workers.size() < settings.workerCount()) {
        workers.add(new InterleavingWorker(settings, workers.size()));
      }
      ParallelTasks.runTasks(
          workers.size(),
          settings.caseCount(),
          (workerIndex, caseIndex) -> {
            if (!runCase(workers.get(workerIndex), settings.firstSeed() + caseIndex)) {
              workers.set(workerIndex, new InterleavingWorker(settings, workerIndex)).close();
            }
          });
    } finally {
      for (InterleavingWorker worker : workers) {
        worker.close();
      }
    }
    return summarizeResults();
  }

  /** Returns the results so far. Thread-safe. */
  public synchronized Summary summarizeResults() {
    return new Summary(
        caseCount,
        statementCount,
        waitCount,
        new TreeMap<>(errorCounts),
        new TreeMap<>(explainedCounts),
        findings.stream().sorted(Comparator.comparingLong(Finding::seed)).toList());
  }

  static void recreateTables(Database database, List<TablePair> pairs) throws SQLException {
    try (var connection = new TestConnection(database, 0)) {
      for (TablePair tables : pairs) {
        connection.executeSql(tables.formatDrop());
        for (String sql : tables.formatCreate()) {
          connection.executeSql(sql);
        }
      }
    }
  }

  /** Returns false if the case could not be run, which may have broken the connections. */
  private boolean runCase(InterleavingWorker worker, long seed) {
    try {
      Trace trace = worker.runCase(seed);
      recordTrace(trace);
      if (!trace.hasDifference()) {
        return true;
      }
      Optional<WaitExplanation> explanation = worker.findExplanation(trace);
      if (explanation.isPresent()) {
        recordExplanation(explanation.get());
      } else {
        Trace minimal = worker.minimizeTrace(trace);
        recordFinding(new Finding(seed, minimal.getSignature(), minimal.formatScript()));
      }
      return true;
    } catch (SQLException e) {
      recordFinding(Finding.createFrom(seed, e));
      return false;
    }
  }

  private synchronized void recordTrace(Trace trace) {
    caseCount++;
    for (Trace.Entry entry : trace.entries()) {
      statementCount++;
      waitCount += entry.hasWaited() ? 1 : 0;
      for (Outcome outcome : entry.reference().responses().values()) {
        if (outcome instanceof Outcome.Failure failure) {
          errorCounts.merge(failure.sqlState(), 1, Integer::sum);
        }
      }
    }
  }

  private synchronized void recordExplanation(WaitExplanation explanation) {
    explainedCounts.merge(explanation, 1, Integer::sum);
  }

  private synchronized void recordFinding(Finding finding) {
    findings.add(finding);
    findingListener.accept(finding);
  }
}
