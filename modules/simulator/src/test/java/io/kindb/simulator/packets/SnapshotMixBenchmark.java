package io.kindb.simulator.packets;

import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.SplittableRandom;

/**
 * Prints the simulated latency of the mix on 48 nodes, first alone and then with a tenth of the
 * requests in REPEATABLE READ blocks. The arguments are {@code ordinary} or {@code tunnelled}, and
 * the rate in requests per millisecond.
 */
final class SnapshotMixBenchmark {
  private static final int WARMUP_MILLIS = 600;
  private static final int DURATION_MILLIS = 600;

  private SnapshotMixBenchmark() {}

  static void main(String[] arguments) {
    var cluster = SimulatedCluster.startWithOneLoop(1, 48, 4_096);
    var tables = new TrackerTables(cluster.connect(0), new SplittableRandom(1));
    MixLatencyBenchmark.configureNetwork(cluster.getSimulation().getNetwork(), arguments[0]);
    cluster.getSimulation().runFor(40_000);
    var traffic = new MixTraffic(cluster, tables);
    int rate = Integer.parseInt(arguments[1]);
    for (int blockPercent : new int[] {0, 10}) {
      traffic.setBlockPercent(blockPercent);
      traffic.run(rate, WARMUP_MILLIS);
      MixTraffic.Report report = traffic.run(rate, DURATION_MILLIS);
      System.out.printf(
          "%d%% blocks: others' p99 %.1f ms; %s%n",
          blockPercent, report.computeMixPercentile(99), report);
    }
  }
}
