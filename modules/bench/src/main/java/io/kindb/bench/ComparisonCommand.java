package io.kindb.bench;

import io.kindb.bench.comparison.ComparisonSettings;
import io.kindb.bench.comparison.Finding;
import io.kindb.bench.jdbc.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** What the commands share that compare seeded cases with PostgreSQL. */
abstract class ComparisonCommand extends BenchSubcommand {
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
      description = "Number of cases.")
  int caseCount = 100;

  @Option(
      names = "--statements",
      converter = Converters.PositiveInteger.class,
      description = "Statements per case.")
  int statementsPerCase;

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

  ComparisonCommand(int defaultStatementsPerCase) {
    statementsPerCase = defaultStatementsPerCase;
  }

  abstract Result runComparison(ComparisonSettings settings)
      throws SQLException, InterruptedException;

  @Override
  final Result runWorkload(Database database) throws SQLException, InterruptedException {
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
    return runComparison(
        new ComparisonSettings(
            database,
            reference,
            firstSeed,
            caseCount,
            statementsPerCase,
            workerCount,
            maxReplayCount));
  }

  final void writeFinding(Finding finding) {
    Path file = reportDirectory.resolve("seed-" + finding.seed() + ".sql");
    try {
      Files.createDirectories(reportDirectory);
      Files.writeString(file, finding.script());
      printProgress("%s: %s", file, finding.signature());
    } catch (IOException e) {
      printProgress("Cannot write %s (%s):%n%s", file, e, finding.script());
    }
  }

  static String formatDifferences(Map<?, Integer> explainedCounts, List<Finding> findings) {
    var text = new StringBuilder();
    explainedCounts.forEach(
        (rule, count) ->
            text.append(String.format(Locale.ROOT, "  explained by %s: %,d%n", rule, count)));
    return text + String.format(Locale.ROOT, "Unexplained differences: %,d%n", findings.size());
  }
}
