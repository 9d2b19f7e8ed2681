package io.kindb.bench;

import io.kindb.bench.giant.GiantWorkspace;
import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.mix.Verification;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.schema.Dataset;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kindb bench giant-series}. It has no model, so it can run beside other generators. */
@Command(
    name = "giant-series",
    description = "Load several giant workspaces, then delete them one at a time on a schedule.",
    showDefaultValues = true,
    sortOptions = false)
final class GiantSeriesCommand extends BenchSubcommand {
  enum Phase {
    LOAD,
    DELETE,
    BOTH;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Mixin GiantOptions giantOptions = new GiantOptions();

  @Option(
      names = "--count",
      converter = Converters.PositiveInteger.class,
      description = "Workspaces.")
  int workspaceCount = 3;

  @Option(
      names = "--first",
      converter = Converters.NonNegativeInteger.class,
      description = "The number of the first workspace. Concurrent series need distinct numbers.")
  int firstNumber;

  @Option(
      names = "--period",
      paramLabel = "SECONDS",
      converter = Converters.NonNegativeInteger.class,
      description = "Time between the starts of two deletes. The first waits as long.")
  int periodSeconds = 5;

  @Option(
      names = "--phase",
      description = "One of: ${COMPLETION-CANDIDATES}. Both phases need the same options.")
  Phase phase = Phase.BOTH;

  @Option(
      names = "--connections",
      converter = Converters.PositiveInteger.class,
      description = "Connections that load and count the rows.")
  int connectionCount = 8;

  record SeriesResult(
      GiantWorkspace.Shape shape,
      int descendantCount,
      List<GiantWorkspace.DeleteTimes> deletes,
      Verification verification)
      implements Result {
    @Override
    public String formatText() {
      var text = new StringBuilder();
      deletes.forEach(times -> text.append(formatTimes(times)).append(System.lineSeparator()));
      return text.append(verification.formatText()).toString();
    }

    @Override
    public boolean hasPassed() {
      return verification.hasPassed();
    }
  }

  private static String formatTimes(GiantWorkspace.DeleteTimes times) {
    return "Delete %s.".formatted(times.formatText());
  }

  @Override
  Result runWorkload(Database database) throws SQLException, InterruptedException {
    var violations = new ViolationLog();
    var pool = new SessionPool(database, connectionCount);
    Dataset dataset = Dataset.readFrom(database);
    List<GiantWorkspace> workspaces =
        IntStream.range(firstNumber, firstNumber + workspaceCount)
            .mapToObj(
                number ->
                    new GiantWorkspace(
                        pool,
                        dataset,
                        violations,
                        giantOptions.shape,
                        giantOptions.descendantCount,
                        number))
            .toList();
    for (GiantWorkspace workspace : workspaces) {
      if (phase == Phase.DELETE) {
        workspace.verifyRootExists();
      } else {
        printProgress("Loading %,d descendants", giantOptions.descendantCount);
        workspace.loadRows();
      }
    }
    List<GiantWorkspace.DeleteTimes> deletes =
        phase == Phase.LOAD ? List.of() : deleteWorkspaces(workspaces);
    return new SeriesResult(
        giantOptions.shape,
        giantOptions.descendantCount,
        deletes,
        Verification.createFrom((long) giantOptions.descendantCount * workspaceCount, violations));
  }

  private List<GiantWorkspace.DeleteTimes> deleteWorkspaces(List<GiantWorkspace> workspaces)
      throws SQLException, InterruptedException {
    var deletes = new ArrayList<GiantWorkspace.DeleteTimes>();
    long dueNanos = System.nanoTime();
    for (GiantWorkspace workspace : workspaces) {
      dueNanos += Duration.ofSeconds(periodSeconds).toNanos();
      Thread.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
      deletes.add(workspace.deleteRoot());
      printProgress("%s", formatTimes(deletes.getLast()));
    }
    // Counting is a load of its own, so it follows the last measurement.
    for (GiantWorkspace workspace : workspaces) {
      workspace.verifyDeleted();
    }
    return deletes;
  }
}
