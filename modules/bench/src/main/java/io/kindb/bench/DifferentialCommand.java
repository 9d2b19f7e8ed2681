package io.kindb.bench;

import io.kindb.bench.differential.DifferentialTester;
import io.kindb.bench.jdbc.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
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
final class DifferentialCommand extends BenchSubcommand {
  @Option(
      names = "--reference",
      required = true,
      paramLabel = "HOST:PORT",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "The PostgreSQL server. It is used with the same user and password.")
  String referenceHost = "";

  @Option(names = "--reference-database", description = "Database name on the PostgreSQL server.")
  String referenceDatabaseName = "kindb";

  @Option(
      names = "--seed",
      converter = Converters.NonNegativeInteger.class,
      description = "Seed of the first case; later cases use the following seeds.")
  int firstSeed = 1;

  @Option(
      names = "--cases",
      converter = Converters.PositiveInteger.class,
      description = "Number of schemas.")
  int caseCount = 100;

  @Option(
      names = "--statements",
      converter = Converters.PositiveInteger.class,
      description = "Statements per schema.")
  int statementsPerCase = 500;

  @Option(
      names = "--workers",
      converter = Converters.PositiveInteger.class,
      description = "Cases that run in parallel.")
  int workerCount = 4;

  @Option(
      names = "--max-replays",
      converter = Converters.NonNegativeInteger.class,
      description = "Replays that may be spent on minimizing one difference.")
  int maxReplayCount = 100;

  @Option(
      names = "--report-dir",
      description = "Directory for one SQL script per unexplained difference.")
  Path reportDirectory = Path.of("differences");

  record DifferentialResult(int caseCount, DifferentialTester.Summary summary) implements Result {
    @Override
    public String formatText() {
      var text = new StringBuilder();
      text.append(
          String.format(
              Locale.ROOT,
              "Compared %,d statements in %,d cases; PostgreSQL refused %,d of them.%n",
              summary.statementCount(),
              caseCount,
              summary.refusedStatementCount()));
      summary
          .explainedCounts()
          .forEach(
              (rule, count) ->
                  text.append(String.format(Locale.ROOT, "  explained by %s: %,d%n", rule, count)));
      return text.append(
              String.format(
                  Locale.ROOT, "Unexplained differences: %,d%n", summary.findings().size()))
          .toString();
    }

    @Override
    public boolean hasPassed() {
      return summary.findings().isEmpty();
    }
  }

  @Override
  Result runWorkload(Database database) throws SQLException, InterruptedException {
    if (database.hosts().contains(referenceHost) && database.name().equals(referenceDatabaseName)) {
      throw new ParameterException(
          getCommandLine(), "--reference and --hosts name the same database");
    }
    var reference =
        new Database(
            List.of(referenceHost),
            referenceDatabaseName,
            database.user(),
            database.password(),
            List.of());
    var settings =
        new DifferentialTester.Settings(
            firstSeed, caseCount, statementsPerCase, workerCount, maxReplayCount);
    var tester = new DifferentialTester(database, reference, settings, this::writeFinding);
    try (var _ =
        new ProgressTimer(
            () ->
                printProgress(
                    "%,d statements compared", tester.summarizeResults().statementCount()))) {
      return new DifferentialResult(caseCount, tester.runCases());
    }
  }

  private void writeFinding(DifferentialTester.Finding finding) {
    Path file = reportDirectory.resolve("seed-" + finding.seed() + ".sql");
    try {
      Files.createDirectories(reportDirectory);
      Files.writeString(file, finding.script());
      printProgress("%s: %s", file, finding.signature());
    } catch (IOException e) {
      printProgress("Cannot write %s (%s):%n%s", file, e, finding.script());
    }
  }
}
