package io.kindb.bench;

import io.kindb.bench.comparison.ComparisonSettings;
import io.kindb.bench.interleaving.InterleavingTester;
import java.sql.SQLException;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;

/** {@code kindb bench interleavings}. */
@Command(
    name = "interleavings",
    description =
        "Interleave the transactions of several connections on --hosts and on PostgreSQL, and compare"
            + " who waits, the responses and the rows. Replaces the tables interleaving_*.",
    showDefaultValues = true,
    sortOptions = false)
final class InterleavingsCommand extends ComparisonCommand {
  record InterleavingsResult(InterleavingTester.Summary summary) implements Result {
    @Override
    public String formatText() {
      return String.format(
              Locale.ROOT,
              "Compared %,d statements in %,d interleavings; %,d of them waited.%n"
                  + "  PostgreSQL's errors by SQLSTATE: %s%n",
              summary.statementCount(),
              summary.caseCount(),
              summary.waitCount(),
              summary.errorCounts())
          + formatDifferences(summary.explainedCounts(), summary.findings());
    }

    @Override
    public boolean hasPassed() {
      return summary.findings().isEmpty();
    }
  }

  InterleavingsCommand() {
    super(24);
  }

  @Override
  Result runComparison(ComparisonSettings settings) throws SQLException, InterruptedException {
    if (statementsPerCase > InterleavingTester.MAX_STATEMENTS_PER_CASE) {
      throw new ParameterException(
          getCommandLine(),
          "--statements %d exceeds %d"
              .formatted(statementsPerCase, InterleavingTester.MAX_STATEMENTS_PER_CASE));
    }
    var tester = new InterleavingTester(settings, this::writeFinding);
    try (var _ =
        new ProgressTimer(
            () ->
                printProgress(
                    "%,d interleavings compared", tester.summarizeResults().caseCount()))) {
      return new InterleavingsResult(tester.runCases());
    }
  }
}
