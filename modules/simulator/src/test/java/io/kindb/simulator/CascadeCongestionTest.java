package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A cascade in which every node of a large cluster sends to every other, where packets are costly.
 */
class CascadeCongestionTest {
  private static final int NODE_COUNT = 70;
  private static final long FRAME_COST_MICROS = 600;
  private static final long MAX_CASCADE_MILLIS = 30_000;
  private static final long STARTUP_MILLIS = 1_500;
  private static final long MAX_INSERT_MILLIS = 300;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 4 * NODE_COUNT);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection connection = cluster.connect(0);

  @BeforeEach
  void startDelete() {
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
  }

  @Test
  void otherRequestsAreServed() {
    long deadlineMillis = simulation.getNowMillis() + MAX_CASCADE_MILLIS;
    // A cascade starts unpaced.
    simulation.runFor(STARTUP_MILLIS);
    assertThat(isCascadeComplete()).isFalse();
    for (int id = 1; !isCascadeComplete(); id++) {
      long startMillis = simulation.getNowMillis();
      connection.query("INSERT INTO workspaces VALUES (%d)".formatted(id));
      assertThat(simulation.getNowMillis() - startMillis).isLessThan(MAX_INSERT_MILLIS);
      assertThat(startMillis).isLessThan(deadlineMillis);
    }
    assertThat(connection.query("SELECT id FROM comments")).isEmpty();
  }

  @Test
  void cascadeOutlivesSilentNode() {
    simulation.runFor(1_000);
    assertThat(isCascadeComplete()).isFalse();
    simulation.getNetwork().isolate(cluster.getMachine(NODE_COUNT - 1));
    cluster.crashNode(NODE_COUNT - 1);

    simulation.runFor(MAX_CASCADE_MILLIS);
    assertThat(isCascadeComplete()).isTrue();
    assertThat(connection.query("SELECT id FROM comments")).isEmpty();
  }

  private boolean isCascadeComplete() {
    return cluster.listBacklogs().stream().allMatch(backlog -> backlog.tombstoneCount() == 0);
  }
}
