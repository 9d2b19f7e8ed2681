package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * With five nodes, some reads return through a follower of their partition, which may be stopping.
 */
class RollingRestartLatencyTest {
  private static final int NODE_COUNT = 5;
  private static final int CLIENT_COUNT = 24;
  private static final int ROW_COUNT = 200;

  /** Half of the timeout after which a gateway repeats a read whose response was lost. */
  private static final long MAX_LATENCY_MILLIS = 50;

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, NODE_COUNT, 40);
  private final Simulation simulation = cluster.getSimulation();
  private long longestMillis;
  private boolean areClientsRunning;

  @Test
  void orderlyStopLosesNoResponse() {
    cluster.connect(0).query("CREATE TABLE tasks (id int PRIMARY KEY)");
    cluster
        .connect(0)
        .query("INSERT INTO tasks SELECT generate_series(0, %d)".formatted(ROW_COUNT));
    for (int nodeIndex = 1; nodeIndex < NODE_COUNT; nodeIndex++) {
      simulation.runFor(12_000);
      areClientsRunning = true;
      IntStream.range(0, CLIENT_COUNT).forEach(_ -> runClient(cluster.connect(0)));
      simulation.runFor(50);
      cluster.stopNode(nodeIndex);
      simulation.runFor(50);
      areClientsRunning = false;
      cluster.startNode(nodeIndex);
    }
    simulation.runFor(1_000);

    assertThat(longestMillis).isBetween(1L, MAX_LATENCY_MILLIS);
  }

  private void runClient(SimulatedConnection connection) {
    long startMillis = simulation.getNowMillis();
    connection
        .execute("SELECT * FROM tasks WHERE id = " + simulation.getRandom().nextInt(ROW_COUNT))
        .onValue(
            result -> {
              result.requireSuccess();
              longestMillis = Math.max(longestMillis, simulation.getNowMillis() - startMillis);
              if (areClientsRunning) {
                simulation.schedule(0, () -> runClient(connection));
              }
            });
  }
}
