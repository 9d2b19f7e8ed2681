package io.kindb.bench;

import io.kindb.bench.mix.MixSettings;
import io.kindb.bench.schema.Share;
import java.time.Duration;
import java.util.List;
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

  MixSettings createSettings() {
    return new MixSettings(share, connectionCount, seed, serverPids);
  }

  Duration getWarmup() {
    return Duration.ofSeconds(warmupSeconds);
  }
}
