package io.kindb.bench;

import io.kindb.bench.comparison.ComparisonSettings;
import io.kindb.bench.differential.DifferentialTester;
import java.sql.SQLException;
import java.util.Locale;
import picocli.CommandLine.Command;

/** {@code kindb bench differential}. */
@Command(
    name = "differential",
    description =
        "Run random schemas and statements on --hosts and on PostgreSQL, and compare them.",
    showDefaultValues = true,
    sortOptions = false)
final class DifferentialCommand extends ComparisonCommand {
  record DifferentialResult(int caseCount, DifferentialTester.Summary summary) implements Result {
    @Override
    public String formatText() {
      return String.format(
              Locale.ROOT,
              "Compared %,d statements in %,d cases; PostgreSQL refused %,d of them.%n",
              summary.statementCount(),
              caseCount,
              summary.refusedStatementCount())
          + formatDifferences(summary.explainedCounts(), summary.findings());
    }

    @Override
    public boolean hasPassed() {
      return summary.findings().isEmpty();
    }
  }

  DifferentialCommand() {
    super(500);
  }

  @Override
  Result runComparison(ComparisonSettings settings) throws SQLException, InterruptedException {
    var tester = new DifferentialTester(settings, this::writeFinding);
    try (var _ =
        new ProgressTimer(
            () ->
                printProgress(
                    "%,d statements compared", tester.summarizeResults().statementCount()))) {
      return new DifferentialResult(caseCount, tester.runCases());
    }
  }
}
