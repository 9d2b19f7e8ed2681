package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cascade in which every node sends to every other, where packets are costly. */
class CascadeCongestionTest {

  private static final long FRAME_COST_MICROS = 600;
  private static final long MAX_CASCADE_MILLIS = 30_000;

  private static final long MAX_INSERT_MILLIS = 300;

  private static SimulatedConnection startDelete(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    SimulatedConnection connection = cluster.connect(0);
    connection.query("CREATE TABLE workspaces (id int PRIMARY KEY)");
    connection.query(
        "CREATE TABLE tasks (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE)");
    connection.query(
        "CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE)");
    connection.query("INSERT INTO workspaces VALUES (0)");
    connection.query("INSERT INTO tasks SELECT generate_series(0, 3999), 0");
    connection.query("INSERT INTO comments SELECT n, n / 4 FROM generate_series(0, 15999) n");
    simulation.runFor(10_000);
    simulation.getNetwork().setFrameCostMicros(FRAME_COST_MICROS);
    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM workspaces WHERE id = 0");
    return connection;
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 32, 64, 70})
  void otherRequestsAreServed(int nodeCount) {
    SimulatedCluster cluster = SimulatedCluster.start(1, nodeCount, 4 * nodeCount);
    Simulation simulation = cluster.getSimulation();
    SimulatedConnection connection = startDelete(cluster);
    long deadlineMillis = simulation.getNowMillis() + MAX_CASCADE_MILLIS;

    assertThat(isCascadeComplete(cluster)).isFalse();
    for (int id = 1; !isCascadeComplete(cluster); id++) {
      long startMillis = simulation.getNowMillis();
      connection.query("INSERT INTO workspaces VALUES (%d)".formatted(id));
      assertThat(simulation.getNowMillis() - startMillis).isLessThan(MAX_INSERT_MILLIS);
      assertThat(startMillis).isLessThan(deadlineMillis);
    }
    assertThat(connection.query("SELECT id FROM comments")).isEmpty();
  }

  @Test
  void cascadeOutlivesSilentNode() {
    int nodeCount = 70;
    SimulatedCluster cluster = SimulatedCluster.start(1, nodeCount, 4 * nodeCount);
    Simulation simulation = cluster.getSimulation();
    SimulatedConnection connection = startDelete(cluster);
    simulation.runFor(1_000);
    assertThat(isCascadeComplete(cluster)).isFalse();
    simulation.getNetwork().isolate(cluster.getMachine(nodeCount - 1));
    cluster.crashNode(nodeCount - 1);

    simulation.runFor(MAX_CASCADE_MILLIS);
    assertThat(isCascadeComplete(cluster)).isTrue();
    assertThat(connection.query("SELECT id FROM comments")).isEmpty();
  }

  private static boolean isCascadeComplete(SimulatedCluster cluster) {
    return cluster.listBacklogs().stream().allMatch(backlog -> backlog.tombstoneCount() == 0);
  }
}
