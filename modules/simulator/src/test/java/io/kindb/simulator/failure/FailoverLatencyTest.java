package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * How long statements on the surviving nodes wait, in virtual time, when one of three nodes fails.
 * The failing node runs transactions on the same rows, so the waits include their recovery.
 */
class FailoverLatencyTest {
  private static final int PARENT_COUNT = 60;
  private static final int CLIENT_COUNT = 12;

  private SimulatedCluster cluster;
  private Simulation simulation;
  private int victimIndex;
  private long nextChildId;
  private long longestMillis;
  private final List<SqlException> errors = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void gracefulRestart(int seed) {
    assertLongestWait(seed, () -> cluster.stopNode(victimIndex), 200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void kill(int seed) {
    assertLongestWait(seed, () -> cluster.killNode(victimIndex), 300);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4, 13})
  void pause(int seed) {
    assertLongestWait(seed, () -> cluster.getMachine(victimIndex).pause(), 1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void isolation(int seed) {
    assertLongestWait(
        seed, () -> simulation.getNetwork().isolate(cluster.getMachine(victimIndex)), 1_000);
  }

  private void assertLongestWait(int seed, Runnable fault, long limitMillis) {
    startClients(seed);
    simulation.runFor(500 + simulation.getRandom().nextInt(100));
    fault.run();
    simulation.runFor(2_000);
    simulation.getNetwork().heal();
    cluster.startNode(victimIndex);
    cluster.getMachine(victimIndex).resume();
    simulation.runFor(3_000);
    assertThat(errors).isEmpty();
    assertThat(longestMillis).isBetween(1L, limitMillis);
  }

  private void startClients(int seed) {
    cluster = SimulatedCluster.start(seed, 3, 24);
    simulation = cluster.getSimulation();
    victimIndex = seed % 3;
    SimulatedConnection connection = cluster.connect(0);
    connection.query("CREATE TABLE parents (id bigint PRIMARY KEY, revision bigint)");
    connection.query(
        "CREATE TABLE children (id bigint PRIMARY KEY, parent_id bigint REFERENCES parents)");
    connection.query("INSERT INTO parents SELECT generate_series(0, " + PARENT_COUNT + "), 0");
    for (int client = 0; client < CLIENT_COUNT; client++) {
      runClient(client % 3, cluster.connect(client % 3));
    }
  }

  private void runClient(int nodeIndex, SimulatedConnection connection) {
    if (!connection.isOpen() || !cluster.isReady(nodeIndex)) {
      return;
    }
    long startMillis = simulation.getNowMillis();
    connection
        .execute(drawStatement())
        .onValue(
            result -> {
              if (nodeIndex != victimIndex) {
                longestMillis = Math.max(longestMillis, simulation.getNowMillis() - startMillis);
                Stream.ofNullable(result.error()).forEach(errors::add);
              }
              simulation.schedule(2, () -> runClient(nodeIndex, connection));
            });
  }

  private String drawStatement() {
    int parentId = simulation.getRandom().nextInt(PARENT_COUNT);
    return switch (simulation.getRandom().nextInt(3)) {
      case 0 -> "INSERT INTO children VALUES (%d, %d)".formatted(nextChildId++, parentId);
      case 1 -> "UPDATE parents SET revision = revision + 1 WHERE id = " + parentId;
      default -> "SELECT id FROM children WHERE parent_id = " + parentId + " LIMIT 5";
    };
  }
}
