package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.simulator.runtime.NetworkConditions;
import org.junit.jupiter.api.Test;

/** Counts the serial round trips of an undo, on a network whose delay hides all other costs. */
class UndoRoundCountTest extends TwoClientTestBase {
  private static final int PARTITION_COUNT = 512;
  private static final int ROUND_TRIP_MILLIS = 20;

  UndoRoundCountTest() {
    super(SimulatedCluster.start(1, 3, PARTITION_COUNT));
  }

  @Test
  void partitionsWithFewRowsShareTheirRoundTrips() {
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        INSERT INTO projects VALUES (1);
        INSERT INTO tasks SELECT generate_series(1, 3000), 1""");
    client.query("DELETE FROM projects");
    Object deleteId = client.query("SELECT delete_id FROM kindb.deletes").getFirst().getFirst();
    long delayMicros = ROUND_TRIP_MILLIS * 500L;
    simulation
        .getNetwork()
        .setConditions(new NetworkConditions(delayMicros, delayMicros, 0, 0, 0, 0));

    long startMillis = simulation.getNowMillis();
    client.query("SELECT kindb.undo_delete('%s', true)".formatted(deleteId));
    long roundTripCount = (simulation.getNowMillis() - startMillis) / ROUND_TRIP_MILLIS;

    assertThat(countRows("tasks")).isEqualTo(3_000);
    assertThat(roundTripCount).isLessThan(PARTITION_COUNT / 4);
  }
}
