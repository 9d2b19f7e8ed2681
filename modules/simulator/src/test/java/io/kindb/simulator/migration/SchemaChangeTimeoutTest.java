package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.control.scan.ScanTask;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Schema changes on a cluster whose nodes answer late. */
class SchemaChangeTimeoutTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection client = cluster.connect(0);

  @Test
  void databaseIsDroppedOnlyByForceWhileANodeIsPaused() {
    client.query("CREATE DATABASE app");
    cluster.getMachine(2).pause();

    assertThat(client.awaitResult("DROP DATABASE app").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    client.query("DROP DATABASE app WITH (FORCE)");
  }

  @Test
  void backfillFinishesIfEachTaskTakesOverAMinute() {
    client.query(
        "CREATE TABLE tasks (id int PRIMARY KEY, points int); INSERT INTO tasks VALUES (1, 2)");
    simulation.setCallDelay(call -> call instanceof ScanTask ? 61_000 : 0);
    Promise<SqlResult> build = client.execute("CREATE INDEX ON tasks (points)");

    assertThat(simulation.tryRunUntil(build::isDone, 600_000)).isTrue();
    build.getValue().requireSuccess();
    assertThat(client.query("SELECT id FROM tasks WHERE points = 2")).containsExactly(List.of(1L));
  }
}
