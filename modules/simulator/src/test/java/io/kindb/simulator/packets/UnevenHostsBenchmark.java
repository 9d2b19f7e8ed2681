package io.kindb.simulator.packets;

import io.kindb.replication.NodePhase;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.util.SplittableRandom;

/**
 * Prints the simulated latency of the mix on 48 nodes whose hosts withhold CPU time. The arguments
 * are the seed, the interval between pauses of a node, and the interval between resignations of a
 * node, in milliseconds. An interval of 0 omits that event. The properties below change the traffic
 * and the pauses.
 */
final class UnevenHostsBenchmark {
  private static final int NODE_COUNT = 48;

  /** One loop then uses a route as often as each of three loops does at 50,000 requests/s. */
  private static final int REQUESTS_PER_MILLI = Integer.getInteger("requestsPerMilli", 16);

  private static final int WARMUP_MILLIS = Integer.getInteger("warmupMillis", 4_000);
  private static final int DURATION_MILLIS = 3 * WARMUP_MILLIS;
  private static final long PAUSE_MILLIS = Long.getLong("pauseMillis", 130);
  private static final long RESIGNATION_MILLIS = 6_000;

  private UnevenHostsBenchmark() {}

  static void main(String[] arguments) {
    var cluster = SimulatedCluster.startInZones(Long.parseLong(arguments[0]), NODE_COUNT, 4_096, 3);
    Simulation simulation = cluster.getSimulation();
    var traffic =
        new MixTraffic(cluster, new TrackerTables(cluster.connect(0), new SplittableRandom(1)));
    MixLatencyBenchmark.configureNetwork(simulation.getNetwork(), "tunnelled");
    simulation.runFor(20_000);
    repeatTask(simulation, Long.parseLong(arguments[1]), () -> pauseRandomNode(cluster));
    repeatTask(simulation, Long.parseLong(arguments[2]), () -> resignRandomNode(cluster));
    traffic.run(REQUESTS_PER_MILLI, WARMUP_MILLIS);
    MixTraffic.Report report = traffic.run(REQUESTS_PER_MILLI, DURATION_MILLIS);
    System.out.printf(
        "all: p50 %.1f, p90 %.1f, p99 %.1f ms; %s%n",
        report.computeMixPercentile(50),
        report.computeMixPercentile(90),
        report.computeMixPercentile(99),
        report);
  }

  private static void repeatTask(Simulation simulation, long intervalMillis, Runnable task) {
    for (long delayMillis = 0;
        intervalMillis > 0 && delayMillis < WARMUP_MILLIS + DURATION_MILLIS;
        delayMillis += intervalMillis) {
      simulation.schedule(delayMillis, task);
    }
  }

  private static void pauseRandomNode(SimulatedCluster cluster) {
    SimulatedNode machine = cluster.getMachine(drawNodeIndex(cluster));
    machine.pause();
    cluster.getSimulation().schedule(PAUSE_MILLIS, machine::resume);
  }

  private static void resignRandomNode(SimulatedCluster cluster) {
    var node = cluster.getNode(drawNodeIndex(cluster));
    node.setPhase(NodePhase.WARMING_UP);
    cluster.getSimulation().schedule(RESIGNATION_MILLIS, () -> node.setPhase(NodePhase.RUNNING));
  }

  private static int drawNodeIndex(SimulatedCluster cluster) {
    return cluster.getSimulation().getRandom().nextInt(NODE_COUNT);
  }
}
