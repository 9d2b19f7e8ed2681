package io.kindb.bench;

import io.kindb.bench.contention.Trial;
import io.kindb.bench.contention.TrialReport;
import io.kindb.bench.contention.WorkloadType;
import io.kindb.bench.jdbc.Database;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb bench contention}. */
@Command(
    name = "contention",
    description =
        "Run transactions that use row locks as mutexes, without retries, and check their invariants."
            + " Replaces the tables contention_*.",
    showDefaultValues = true,
    sortOptions = false)
final class ContentionCommand extends BenchSubcommand {
  @Option(
      names = "--workloads",
      split = ",",
      paramLabel = "NAME",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  List<WorkloadType> workloads = List.of(WorkloadType.values());

  @Option(
      names = "--rows",
      split = ",",
      paramLabel = "COUNT",
      converter = Converters.PositiveInteger.class,
      description = "Rows that the clients compete for. Each count is one trial of each workload.")
  List<Integer> rowCounts = List.of(1, 20, 1000);

  @Option(
      names = "--clients",
      converter = Converters.PositiveInteger.class,
      description = "Connections over all hosts.")
  int clientCount = 16;

  @Option(
      names = "--duration",
      converter = Converters.PositiveInteger.class,
      description = "Seconds of each trial.")
  int durationSeconds = 10;

  @Option(
      names = "--schema-changes",
      description = "Add and drop columns and indexes of the same tables meanwhile.")
  boolean changesSchema;

  record ContentionResult(List<TrialReport> trials) implements Result {
    @Override
    public String formatText() {
      return TrialReport.HEADER
          + trials.stream().map(TrialReport::formatText).collect(Collectors.joining())
          + "%s%n".formatted(hasPassed() ? "PASSED" : "FAILED");
    }

    @Override
    public boolean hasPassed() {
      return trials.stream().allMatch(TrialReport::hasPassed);
    }
  }

  @Override
  Result runWorkload(Database database) throws SQLException, InterruptedException {
    var settings =
        new Trial.Settings(clientCount, Duration.ofSeconds(durationSeconds), changesSchema);
    var trials = new ArrayList<TrialReport>();
    for (WorkloadType workload : workloads) {
      for (int rowCount : rowCounts) {
        printProgress("Running %s on %,d rows", workload, rowCount);
        trials.add(new Trial(database, settings, workload, rowCount).runTrial());
      }
    }
    return new ContentionResult(trials);
  }
}
