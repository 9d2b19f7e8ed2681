package io.kindb.simulator.packets;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints each second of the mix on 48 simulated nodes, while the first nodes of one zone fail and
 * return. The clients use the other two zones. The arguments are the network of {@link
 * MixLatencyBenchmark}, the requests per millisecond, {@code kill} or {@code pause}, the number of
 * nodes that fail, and the REPEATABLE READ reports per second. The property {@code readCostMicros}
 * limits the rate of each node's reads from the disk; one survivor's reads cost {@code coldFactor}
 * times that.
 */
final class FailoverBenchmark {
  private static final int NODE_COUNT = 48;
  private static final int ZONE_COUNT = 3;

  private final SimulatedCluster cluster =
      SimulatedCluster.startInZones(1, NODE_COUNT, 4_096, ZONE_COUNT);
  private final Simulation simulation = cluster.getSimulation();
  private final MixTraffic traffic =
      new MixTraffic(
          cluster,
          new TrackerTables(cluster.connect(0), new SplittableRandom(1)),
          IntStream.range(0, NODE_COUNT).filter(index -> index % ZONE_COUNT != 0).boxed().toList());
  private final GlobalBarrierCounter barriers = new GlobalBarrierCounter(cluster.getSimulation());
  private final int requestsPerMilli;
  private final int reportsPerSecond;
  private long maxReportMillis;

  private FailoverBenchmark(String networkName, int requestsPerMilli, int reportsPerSecond) {
    this.reportsPerSecond = reportsPerSecond;
    this.requestsPerMilli = requestsPerMilli;
    MixLatencyBenchmark.configureNetwork(simulation.getNetwork(), networkName);
    simulation.runFor(20_000);
    long readCostMicros = Long.getLong("readCostMicros", 0);
    for (int index = 0; index < NODE_COUNT && readCostMicros > 0; index++) {
      cluster.getMachine(index).setStorageMissPercent(100);
      cluster
          .getMachine(index)
          .setDiskReadCostMicros(readCostMicros * (index == 1 ? Long.getLong("coldFactor", 1) : 1));
    }
  }

  static void main(String[] arguments) {
    var benchmark =
        new FailoverBenchmark(
            arguments[0], Integer.parseInt(arguments[1]), Integer.parseInt(arguments[4]));
    SimulatedCluster cluster = benchmark.cluster;
    List<Integer> victimIndexes =
        IntStream.range(0, Integer.parseInt(arguments[3]))
            .mapToObj(index -> index * ZONE_COUNT)
            .toList();
    benchmark.runPhase("steady", 2);
    switch (arguments[2]) {
      case "kill" -> victimIndexes.forEach(cluster::killNode);
      case "pause" -> victimIndexes.forEach(index -> cluster.getMachine(index).pause());
      default -> throw new IllegalArgumentException("unknown fault=" + arguments[2]);
    }
    benchmark.runPhase(arguments[2], Integer.getInteger("faultSeconds", 5));
    for (int index : victimIndexes) {
      cluster.startNode(index);
      cluster.getMachine(index).resume();
    }
    benchmark.runPhase("return", Integer.getInteger("returnSeconds", 14));
  }

  private void startReport() {
    int nodeIndex = 1 + ZONE_COUNT * simulation.getRandom().nextInt(NODE_COUNT / ZONE_COUNT);
    long startMillis = simulation.getNowMillis();
    cluster
        .connect(nodeIndex)
        .execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM tasks WHERE id = 1; COMMIT")
        .onValue(
            result -> {
              result.requireSuccess();
              maxReportMillis = Math.max(maxReportMillis, simulation.getNowMillis() - startMillis);
            });
  }

  private void runPhase(String name, int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int count = 0; count < reportsPerSecond; count++) {
        simulation.schedule(simulation.getRandom().nextInt(1_000), this::startReport);
      }
      MixTraffic.Report report = traffic.run(requestsPerMilli, 1_000);
      List<Double> millis =
          report.latenciesMillis().values().stream().flatMap(List::stream).sorted().toList();
      System.out.printf(
          "%s %2d s: %5d responses, p50 %6.1f, p99 %6.1f, max %6.1f ms, %.1f frames a request,"
              + " %d global barriers, slowest report %d ms%n",
          name,
          second,
          millis.size(),
          millis.get(millis.size() / 2),
          millis.get(millis.size() * 99 / 100),
          millis.getLast(),
          report.framesPerRequest(),
          barriers.takeCount(),
          maxReportMillis);
      maxReportMillis = 0;
    }
  }
}
