package io.kindb.bench;

import io.kindb.bench.comparison.ComparisonSettings;
import io.kindb.bench.differential.DifferentialTester;
import java.sql.SQLException;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code kindb bench differential}. */
@Command(
    name = "differential",
    description =
        "Run random schemas and statements on --hosts and on PostgreSQL, and compare them.",
    showDefaultValues = true,
    sortOptions = false)
final class DifferentialCommand extends ComparisonCommand {
  @Option(
      names = "--migration-percent",
      converter = Converters.NonNegativeInteger.class,
      description = "Share of the cases whose transactions also change the schema.")
  int migrationPercent = 50;

  record DifferentialResult(int caseCount, DifferentialTester.Summary summary) implements Result {
    @Override
    public String formatText() {
      return String.format(
              Locale.ROOT,
              "Compared %,d statements in %,d cases; %,d were DDL, and PostgreSQL refused %,d.%n",
              summary.statementCount(),
              caseCount,
              summary.schemaChangeCount(),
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
    if (migrationPercent > 100) {
      throw new ParameterException(
          getCommandLine(), "--migration-percent %d exceeds 100".formatted(migrationPercent));
    }
    var tester = new DifferentialTester(settings, migrationPercent, this::writeFinding);
    try (var _ =
        new ProgressTimer(
            () ->
                printProgress(
                    "%,d statements compared", tester.summarizeResults().statementCount()))) {
      return new DifferentialResult(caseCount, tester.runCases());
    }
  }
}
