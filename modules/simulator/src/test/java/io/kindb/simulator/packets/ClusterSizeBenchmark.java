package io.kindb.simulator.packets;

import io.kindb.simulator.cluster.SimulatedCluster;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;

/**
 * Prints the frames and the CPU time of a request of the mix, and of an idle node. The CPU time is
 * that of the simulator's thread, which runs all nodes. The arguments are the numbers of nodes and
 * partitions. Each node serves 250 requests/s.
 */
final class ClusterSizeBenchmark {
  private static final int SETTLING_MILLIS = 20_000;
  private static final int IDLE_MILLIS = 2_000;

  // More requests would exhaust the rows that the deletes of TrackerTables use.
  private static final int WARMUP_REQUEST_COUNT = 40_000;
  private static final int MEASURED_REQUEST_COUNT = 30_000;

  private ClusterSizeBenchmark() {}

  static void main(String[] arguments) {
    int nodeCount = Integer.parseInt(arguments[0]);
    var cluster = SimulatedCluster.startWithOneLoop(1, nodeCount, Integer.parseInt(arguments[1]));
    var tables = new TrackerTables(cluster.connect(0), new SplittableRandom(1));
    var network = cluster.getSimulation().getNetwork();
    MixLatencyBenchmark.configureNetwork(network, "ordinary");
    cluster.getSimulation().runFor(SETTLING_MILLIS);
    long startMicros = measureCpuMicros();
    long firstFrameCount = network.getFrameCount();
    cluster.getSimulation().runFor(IDLE_MILLIS);
    double nodeSeconds = nodeCount * IDLE_MILLIS / 1e3;
    System.out.printf(
        "An idle node, each second: %.0f frames, %.0f us%n",
        (network.getFrameCount() - firstFrameCount) / nodeSeconds,
        (measureCpuMicros() - startMicros) / nodeSeconds);
    var traffic = new MixTraffic(cluster, tables);
    int requestsPerMilli = nodeCount / 4;
    traffic.run(requestsPerMilli, WARMUP_REQUEST_COUNT / requestsPerMilli);
    int durationMillis = MEASURED_REQUEST_COUNT / requestsPerMilli;
    startMicros = measureCpuMicros();
    MixTraffic.Report report = traffic.run(requestsPerMilli, durationMillis);
    System.out.printf(
        "A request: %d us, %.2f frames, p50 %.1f ms, p99 %.1f ms%n",
        (measureCpuMicros() - startMicros) / requestsPerMilli / durationMillis,
        report.framesPerRequest(),
        report.computeMixPercentile(50),
        report.computeMixPercentile(99));
  }

  private static long measureCpuMicros() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000;
  }
}
