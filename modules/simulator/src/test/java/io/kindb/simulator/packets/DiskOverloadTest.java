package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every node's disk limits the rate. */
class DiskOverloadTest {
  private static final int NODE_COUNT = 3;
  private static final long READ_COST_MICROS = 2_000;
  private static final int MEASURED_MILLIS = 4_000;

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, NODE_COUNT, 24);
  private final SplittableRandom random = new SplittableRandom(1);
  private final TrackerTables tables = new TrackerTables(cluster.connect(0), random);
  private final ArrayDeque<SimulatedConnection> idleConnections = new ArrayDeque<>();
  private final List<Long> insertLatenciesMillis = new ArrayList<>();
  private int servedCount;

  @Test
  void fiveTimesTheSaturatedRateKeepsMostOfIt() {
    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.getMachine(index).setStorageMissPercent(100);
      cluster.getMachine(index).setDiskReadCostMicros(READ_COST_MICROS);
    }
    addConnections(150);
    int saturatedCount = countServedRequests(/* requestsPerMilli= */ 10);
    assertThat(insertLatenciesMillis).as("commits pass the reads").allMatch(millis -> millis < 150);

    addConnections(10_000);
    double requestsPerMilli = 5.0 * saturatedCount / MEASURED_MILLIS;
    for (int period = 0; period < 3; period++) {
      assertThat(countServedRequests(requestsPerMilli)).isGreaterThan(saturatedCount * 7 / 10);
    }
  }

  private void addConnections(int count) {
    IntStream.range(0, count)
        .forEach(index -> idleConnections.add(cluster.connect(index % NODE_COUNT)));
  }

  /** A request for which no connection is idle is not sent. */
  private int countServedRequests(double requestsPerMilli) {
    servedCount = 0;
    insertLatenciesMillis.clear();
    int offeredCount = 0;
    for (int millis = 0; millis < MEASURED_MILLIS; millis++) {
      for (; offeredCount < millis * requestsPerMilli; offeredCount++) {
        if (!idleConnections.isEmpty()) {
          sendRequest(idleConnections.remove());
        }
      }
      cluster.getSimulation().runFor(1);
    }
    return servedCount;
  }

  private void sendRequest(SimulatedConnection connection) {
    var type = TrackerRequest.findByPosition(random.nextInt(TrackerRequest.TOTAL_WEIGHT));
    long startMillis = cluster.getSimulation().getNowMillis();
    connection
        .execute(tables.createStatement(type))
        .onValue(
            result -> {
              if (!result.isTransientFailure()) {
                result.requireSuccess();
                servedCount++;
              }
              if (type == TrackerRequest.INSERT) {
                insertLatenciesMillis.add(cluster.getSimulation().getNowMillis() - startMillis);
              }
              idleConnections.add(connection);
            });
  }
}
