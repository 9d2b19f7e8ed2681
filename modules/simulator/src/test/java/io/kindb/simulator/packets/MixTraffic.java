package io.kindb.simulator.packets;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends the mix to random nodes at a fixed rate, without waiting for responses. */
final class MixTraffic {
  /** The frames between nodes during one period, and the latencies of the requests that ended. */
  record Report(double framesPerRequest, Map<TrackerRequest, List<Double>> latenciesMillis) {
    /** Merges periods with equal numbers of requests. */
    static Report mergeReports(List<Report> reports) {
      var merged = new EnumMap<TrackerRequest, List<Double>>(TrackerRequest.class);
      for (Report report : reports) {
        report.latenciesMillis.forEach(
            (type, values) -> merged.computeIfAbsent(type, _ -> new ArrayList<>()).addAll(values));
      }
      return new Report(
          reports.stream().mapToDouble(Report::framesPerRequest).average().orElseThrow(), merged);
    }

    double computePercentile(TrackerRequest type, int percent) {
      List<Double> sorted =
          latenciesMillis.getOrDefault(type, List.of()).stream().sorted().toList();
      return sorted.get(sorted.size() * percent / 100);
    }

    /** Returns the percentile of all requests but the REPEATABLE READ blocks. */
    double computeMixPercentile(int percent) {
      List<Double> sorted =
          latenciesMillis.entrySet().stream()
              .filter(entry -> entry.getKey() != TrackerRequest.REPEATABLE_READ)
              .flatMap(entry -> entry.getValue().stream())
              .sorted()
              .toList();
      return sorted.get(sorted.size() * percent / 100);
    }

    @Override
    public String toString() {
      return latenciesMillis.keySet().stream()
          .map(
              type ->
                  "%s %.1f/%.1f"
                      .formatted(type, computePercentile(type, 50), computePercentile(type, 99)))
          .collect(
              Collectors.joining(
                  ", ", "%.2f frames a request; p50/p99 ms: ".formatted(framesPerRequest), ""));
    }
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final TrackerTables tables;
  private final List<Integer> gatewayIndexes;
  private int blockPercent;
  private final List<ArrayDeque<SimulatedConnection>> idleConnectionsByNode = new ArrayList<>();
  private Map<TrackerRequest, List<Double>> latenciesMillis = new EnumMap<>(TrackerRequest.class);

  MixTraffic(SimulatedCluster cluster, TrackerTables tables) {
    this(cluster, tables, IntStream.range(0, cluster.getNodeCount()).boxed().toList());
  }

  /** Sends requests only to the nodes of {@code gatewayIndexes}. */
  MixTraffic(SimulatedCluster cluster, TrackerTables tables, List<Integer> gatewayIndexes) {
    this.gatewayIndexes = gatewayIndexes;
    this.cluster = cluster;
    this.tables = tables;
    simulation = cluster.getSimulation();
    for (int index = 0; index < cluster.getSqlNodeCount(); index++) {
      idleConnectionsByNode.add(new ArrayDeque<>());
    }
  }

  /** Makes that share of the requests REPEATABLE READ blocks that read one row. */
  void setBlockPercent(int percent) {
    blockPercent = percent;
  }

  Report run(int requestsPerMilli, int durationMillis) {
    long endMillis = simulation.getNowMillis() + durationMillis;
    return runUntil(requestsPerMilli, () -> simulation.getNowMillis() >= endMillis);
  }

  Report runUntil(int requestsPerMilli, BooleanSupplier isFinished) {
    latenciesMillis = new EnumMap<>(TrackerRequest.class);
    long firstFrameCount = simulation.getNetwork().getFrameCount();
    int durationMillis = 0;
    for (; !isFinished.getAsBoolean(); durationMillis++) {
      for (int count = 0; count < requestsPerMilli; count++) {
        sendRequest();
      }
      simulation.runFor(1);
    }
    double frameCount = simulation.getNetwork().getFrameCount() - firstFrameCount;
    return new Report(frameCount / requestsPerMilli / durationMillis, latenciesMillis);
  }

  private void sendRequest() {
    var type =
        blockPercent > 0 && simulation.getRandom().nextInt(100) < blockPercent
            ? TrackerRequest.REPEATABLE_READ
            : TrackerRequest.findByPosition(
                simulation.getRandom().nextInt(TrackerRequest.TOTAL_WEIGHT));
    int nodeIndex = gatewayIndexes.get(simulation.getRandom().nextInt(gatewayIndexes.size()));
    ArrayDeque<SimulatedConnection> idleConnections = idleConnectionsByNode.get(nodeIndex);
    SimulatedConnection connection =
        idleConnections.isEmpty() ? cluster.connect(nodeIndex) : idleConnections.pop();
    long startNanos = simulation.getNowNanos();
    connection
        .execute(tables.createStatement(type))
        .onValue(
            result -> {
              result.requireSuccess();
              idleConnections.push(connection);
              latenciesMillis
                  .computeIfAbsent(type, _ -> new ArrayList<>())
                  .add((simulation.getNowNanos() - startNanos) / 1e6);
            });
  }
}
