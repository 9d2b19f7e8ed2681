package io.kindb.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.BenchPostgres;
import io.kindb.bench.history.check.HistoryChecker;
import io.kindb.bench.history.check.HistoryReport;
import io.kindb.bench.history.client.HistoryWorkload;
import io.kindb.bench.jdbc.Database;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the workload against PostgreSQL, as a reference for the checker. */
class HistoryWorkloadTest {
  @RegisterExtension static final BenchPostgres POSTGRES = new BenchPostgres();

  @TempDir Path directory;

  @Test
  void acceptsPostgresql() throws Exception {
    HistoryReport report = recordAndCheck(POSTGRES.getDatabase());

    assertThat(report.hasPassed()).as(report.formatText()).isTrue();
    assertThat(report.narrowCascades().count()).isPositive();
    assertThat(report.completeDeleteCount()).isPositive();
    assertThat(report.responseCounts().get("Mutex")).containsOnlyKeys("00000");
  }

  @Test
  void reportsATruncatedFileAsIncomplete() throws Exception {
    Path path = directory.resolve("truncated.gz");
    try (var file = new HistoryFile(path)) {
      file.appendEntry(new HistoryEntry.LoadEnd(1));
    }
    byte[] bytes = Files.readAllBytes(path);
    Files.write(path, Arrays.copyOf(bytes, bytes.length - 12));

    assertThat(HistoryFile.readEntries(path, _ -> {})).isFalse();
  }

  private HistoryReport recordAndCheck(Database database) throws Exception {
    Path path = directory.resolve("history.gz");
    try (var file = new HistoryFile(path)) {
      var settings = new HistoryWorkload.Settings(Duration.ofSeconds(4), 50, 20, 16);
      new HistoryWorkload(database, settings, file::appendEntry).runWorkload();
    }
    var checker = new HistoryChecker();
    return checker.createReport(HistoryFile.readEntries(path, checker::checkEntry));
  }
}
