package io.kindb.bench.differential;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.comparison.Choices;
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
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Runs the cases of consecutive seeds in parallel and collects their results. */
public final class DifferentialTester {
  /**
   * @param refusedStatementCount how many of the statements the reference refused
   */
  public record Summary(
      long statementCount,
      long schemaChangeCount,
      long refusedStatementCount,
      SortedMap<Explanation, Integer> explainedCounts,
      List<Finding> findings) {}

  private final ComparisonSettings settings;
  private final int migrationPercent;
  private final Consumer<Finding> findingListener;
  private final SortedMap<Explanation, Integer> explainedCounts = new TreeMap<>();
  private final List<Finding> findings = new ArrayList<>();
  private long statementCount;
  private long schemaChangeCount;
  private long refusedStatementCount;

  /**
   * @param migrationPercent the share of the cases that change their schema
   */
  public DifferentialTester(
      ComparisonSettings settings, int migrationPercent, Consumer<Finding> findingListener) {

    this.settings = settings;
    this.migrationPercent = migrationPercent;
    this.findingListener = findingListener;
  }

  public Summary runCases() throws SQLException, InterruptedException {
    createSharedObjects(settings.reference());
    createSharedObjects(settings.subject());
    ParallelTasks.runTasks(
        settings.workerCount(), settings.caseCount(), (_, caseIndex) -> runCase(caseIndex));
    return summarizeResults();
  }

  /** Returns the results so far. Thread-safe. */
  public synchronized Summary summarizeResults() {
    List<Finding> sorted =
        findings.stream().sorted(Comparator.comparingLong(Finding::seed)).toList();
    return new Summary(
        statementCount,
        schemaChangeCount,
        refusedStatementCount,
        new TreeMap<>(explainedCounts),
        sorted);
  }

  private static void createSharedObjects(Database database) throws SQLException {
    try (var connection = new TestConnection(database, 0)) {
      if (connection.queryRows("SELECT 1 FROM pg_type WHERE typname = 'case_domain'").isEmpty()) {
        connection.executeSql("DROP TYPE IF EXISTS case_enum");
        for (String sql : FeatureGenerator.SHARED_OBJECTS) {
          connection.executeSql(sql);
        }
      }
    }
  }

  private void runCase(int caseIndex) throws SQLException {
    long seed = settings.firstSeed() + caseIndex;
    try (var referenceConnection = new TestConnection(settings.reference(), 0);
        var subjectConnection = new TestConnection(settings.subject(), caseIndex);
        var experimentConnection = new TestConnection(settings.reference(), 0);
        var observerConnection = new TestConnection(settings.subject(), caseIndex + 1)) {
      boolean hasOnlineDdl =
          !(observerConnection.runStatement("SHOW catalog_version") instanceof Outcome.Failure);
      var runner =
          new CaseRunner(
              new CaseRunner.Connections(
                  referenceConnection,
                  subjectConnection,
                  experimentConnection,
                  hasOnlineDdl ? observerConnection : null),
              seed);
      try {
        CaseResult result =
            runner.runCase(
                settings.statementsPerCase(),
                new Choices(new SplittableRandom(~seed)).drawPercent(migrationPercent));
        recordResult(result);
        if (result.unexplained() != null) {
          CaseResult minimal =
              CaseMinimizer.minimizeCase(runner, result, settings.maxReplayCount());
          Difference difference = requireNonNull(minimal.unexplained());
          recordFinding(
              new Finding(seed, difference.getSignature(), minimal.formatScript(seed, difference)));
        }
      } catch (SQLException e) {
        recordFinding(Finding.createFrom(seed, e));
      }
    }
  }

  private synchronized void recordResult(CaseResult result) {
    statementCount += result.script().size();
    schemaChangeCount +=
        result.script().stream().filter(TestStatement.SchemaChange.class::isInstance).count();
    refusedStatementCount += result.failedStatementCount();
    result
        .explanations()
        .forEach(explanation -> explainedCounts.merge(explanation, 1, Integer::sum));
  }

  private synchronized void recordFinding(Finding finding) {
    findings.add(finding);
    findingListener.accept(finding);
  }
}
