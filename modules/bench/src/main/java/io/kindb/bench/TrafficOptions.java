package io.kindb.bench;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.mix.Mix;
import io.kindb.bench.mix.MixSettings;
import io.kindb.bench.mix.ModelSource;
import io.kindb.bench.mix.Verification;
import io.kindb.bench.schema.Share;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options of the traffic mix that {@code mix} and {@code giant} share. */
final class TrafficOptions {
  @Option(
      names = "--connections",
      converter = Converters.PositiveInteger.class,
      description = "Connections of this generator, which bound its concurrent requests.")
  int connectionCount = 64;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      converter = Converters.NonNegativeInteger.class,
      description = "Traffic before each measurement; it is checked but not reported.")
  int warmupSeconds = 5;

  @Option(names = "--seed", description = "Seed of the request choices.")
  long seed = 1;

  @Option(
      names = "--share",
      paramLabel = "INDEX/COUNT",
      defaultValue = "0/1",
      converter = Converters.ShareText.class,
      description = "The workspaces of this generator, when several run at once.")
  Share share = Share.ALL;

  @Option(
      names = "--server-pids",
      split = ",",
      paramLabel = "PID",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Local server processes whose CPU time, with their children's, is reported.")
  List<Long> serverPids = List.of();

  @Option(
      names = "--model-file",
      paramLabel = "FILE",
      description = "Read the model from this file if it exists, and save it there at the end.")
  @Nullable Path modelFile;

  @Option(
      names = "--unmodified",
      description = "The data set is as it was loaded: generate the model instead of scanning.")
  boolean unmodified;

  @Option(
      names = "--skip-scan",
      description = "Do not compare the tables with the model at the end.")
  boolean skipScan;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write each second's latency histograms to this CSV file.")
  @Nullable Path timelineFile;

  Mix createMix(Database database) throws SQLException, InterruptedException {
    return new Mix(
        database,
        new MixSettings(share, connectionCount, seed, serverPids),
        new ModelSource(modelFile, unmodified));
  }

  /** Writes the requested files, and returns the verdict on the run. */
  Verification finishRun(Mix mix) throws SQLException, InterruptedException {
    try {
      if (modelFile != null) {
        mix.writeModel(modelFile);
      }
      if (timelineFile != null) {
        mix.getTimeline().writeCsv(timelineFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return skipScan ? Verification.createFrom(0, mix.getViolations()) : mix.verifyContents();
  }

  Duration getWarmup() {
    return Duration.ofSeconds(warmupSeconds);
  }
}
