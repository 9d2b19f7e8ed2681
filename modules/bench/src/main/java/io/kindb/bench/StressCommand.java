package io.kindb.bench;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.stress.Operation;
import io.kindb.bench.stress.StressRun;
import io.kindb.bench.stress.StressRun.Outcome;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb bench stress}. */
@Command(
    name = "stress",
    description =
        "Write, scan, sort and cascade over rows from 100 bytes to megabytes, and check that every"
            + " statement is right or is refused. Replaces the tables stress_*.",
    showDefaultValues = true,
    sortOptions = false)
final class StressCommand extends BenchSubcommand {
  @Option(names = "--seed", description = "Determines each client's choices.")
  long seed = 1;

  @Option(
      names = "--clients",
      converter = Converters.PositiveInteger.class,
      description = "Connections over all hosts. Each stores up to about 45 MB.")
  int clientCount = 48;

  @Option(
      names = "--duration",
      converter = Converters.PositiveInteger.class,
      description = "Seconds in which statements start.")
  int durationSeconds = 60;

  @Option(
      names = "--max-row-bytes",
      converter = Converters.PositiveInteger.class,
      description = "Size of the largest rows.")
  int maxRowBytes = 5_000_000;

  record StressResult(Map<Operation, Map<Outcome, Integer>> counts, List<String> failures)
      implements Result {
    @Override
    public String formatText() {
      var text = new StringBuilder();
      counts.forEach(
          (operation, outcomes) -> text.append("%-22s %s%n".formatted(operation, outcomes)));
      failures.forEach(failure -> text.append("%s%n".formatted(failure)));
      return text + "%s%n".formatted(hasPassed() ? "PASSED" : "FAILED");
    }

    @Override
    public boolean hasPassed() {
      return failures.isEmpty();
    }
  }

  @Override
  Result runWorkload(Database database) throws SQLException, InterruptedException {
    var settings =
        new StressRun.Settings(seed, clientCount, Duration.ofSeconds(durationSeconds), maxRowBytes);
    StressRun.Report report = new StressRun(database, settings).runClients();
    return new StressResult(report.counts(), report.failures());
  }
}
