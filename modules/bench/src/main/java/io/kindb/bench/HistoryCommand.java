package io.kindb.bench;

import io.kindb.bench.history.HistoryFile;
import io.kindb.bench.history.check.HistoryChecker;
import io.kindb.bench.history.check.HistoryReport;
import io.kindb.bench.history.client.HistoryWorkload;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.jdbc.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code kindb bench history}. */
@Command(
    name = "history",
    description =
        "Record concurrent clients and check the record against the guarantees. Replaces the tables history_*.",
    showDefaultValues = true,
    sortOptions = false)
final class HistoryCommand extends BenchSubcommand {
  @Option(names = "--file", description = "The history file to create.")
  Path file = Path.of("history.jsonl.gz");

  @Option(
      names = "--check-only",
      description = "Check an existing history file without connecting.")
  boolean checkOnly;

  @Option(
      names = "--duration",
      converter = Converters.PositiveInteger.class,
      description = "Seconds of load.")
  int durationSeconds = 60;

  @Option(
      names = "--rate",
      converter = Converters.PositiveInteger.class,
      description = "Row families started per second. Each takes about 37 requests.")
  int familyRate = 40;

  @Option(
      names = "--width",
      converter = Converters.PositiveInteger.class,
      description = "Rows in each of the child groups of a wide family.")
  int width = 1000;

  @Option(
      names = "--connections",
      converter = Converters.PositiveInteger.class,
      description = "Connections over all hosts.")
  int connectionCount = 64;

  record HistoryResult(HistoryReport report) implements Result {
    @Override
    public String formatText() {
      return report.formatText();
    }

    @Override
    public boolean hasPassed() {
      return report.hasPassed();
    }
  }

  @Override
  Result runWorkload(Database database) throws SQLException {
    if (width > Family.MAX_WIDTH) {
      throw new ParameterException(
          getCommandLine(), "--width %d exceeds %d".formatted(width, Family.MAX_WIDTH));
    }
    try {
      if (!checkOnly) {
        recordHistory(database);
      }
      printProgress("Checking %s", file);
      var checker = new HistoryChecker();
      boolean isFileComplete = HistoryFile.readEntries(file, checker::checkEntry);
      return new HistoryResult(checker.createReport(isFileComplete));
    } catch (IOException e) {
      throw new ParameterException(
          getCommandLine(), "--file %s is unusable: %s".formatted(file, e), e);
    }
  }

  private void recordHistory(Database database) throws SQLException, IOException {
    var settings =
        new HistoryWorkload.Settings(
            Duration.ofSeconds(durationSeconds), familyRate, width, connectionCount);
    try (var history = new HistoryFile(file)) {
      printProgress("Recording %d s of load, then reading every row again", durationSeconds);
      new HistoryWorkload(database, settings, history::appendEntry).runWorkload();
    }
  }
}
