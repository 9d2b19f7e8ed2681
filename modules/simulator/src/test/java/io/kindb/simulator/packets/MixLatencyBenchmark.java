package io.kindb.simulator.packets;

import io.kindb.control.AdminRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.SimulatedNetwork;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints the frames and the simulated latency of the mix on 48 nodes. The arguments are {@code
 * ordinary} or {@code tunnelled}, the event loops of a node, and rates in requests per millisecond.
 * The property {@code slowNodes} gives that many nodes a long jitter, {@code gateways} sends the
 * requests through that many gateways, and {@code readLeases} turns those on.
 */
final class MixLatencyBenchmark {
  private static final int WARMUP_MILLIS = 1_200;
  private static final int DURATION_MILLIS = 500;
  private static final long SLOW_NODE_JITTER_MICROS = 5_000;

  private MixLatencyBenchmark() {}

  static void main(String[] arguments) {
    var cluster = SimulatedCluster.startWithLoops(1, 48, 4_096, Integer.parseInt(arguments[1]));
    var tables = new TrackerTables(cluster.connect(0), new SplittableRandom(1));
    configureNetwork(cluster.getSimulation().getNetwork(), arguments[0]);
    for (int index = 1; index <= Integer.getInteger("slowNodes", 0); index++) {
      cluster
          .getSimulation()
          .getNetwork()
          .setJitterMicros(cluster.getMachine(index), SLOW_NODE_JITTER_MICROS);
    }
    int gatewayCount = Integer.getInteger("gateways", 0);
    for (int count = 0; count < gatewayCount; count++) {
      cluster.addGateway();
    }
    cluster.callAdmin(AdminRequest.Configure.setReadLeases(Boolean.getBoolean("readLeases")));
    cluster.getSimulation().runFor(40_000);
    int firstIndex = gatewayCount == 0 ? 0 : cluster.getNodeCount();
    var traffic =
        new MixTraffic(
            cluster,
            tables,
            IntStream.range(firstIndex, cluster.getSqlNodeCount()).boxed().toList());
    for (String rate : Arrays.copyOfRange(arguments, 2, arguments.length)) {
      traffic.run(Integer.parseInt(rate), WARMUP_MILLIS);
      System.out.println(rate + ": " + traffic.run(Integer.parseInt(rate), DURATION_MILLIS));
    }
  }

  static void configureNetwork(SimulatedNetwork network, String name) {
    switch (name) {
      case "ordinary" -> configureOrdinaryNetwork(network);
      case "tunnelled" -> configureTunnelledNetwork(network);
      default -> throw new IllegalArgumentException("unknown network=" + name);
    }
  }

  private static void configureOrdinaryNetwork(SimulatedNetwork network) {
    network.setConditions(new NetworkConditions(100, 500, 0, 0, 0, 0));
    network.setFrameCostMicros(5);
  }

  /** See journal/design/pacing-controller.md for the calibration. */
  private static void configureTunnelledNetwork(SimulatedNetwork network) {
    network.setConditions(new NetworkConditions(500, 1_700, 0, 0, 0, 0));
    network.setFrameCostMicros(27);
    network.setContentionDelayMicros(650);
  }
}
