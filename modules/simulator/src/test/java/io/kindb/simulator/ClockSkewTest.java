package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.MergedScan;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Snapshots while one node's clock is ahead of the others. */
class ClockSkewTest {
  private static final int NODE_COUNT = 7;
  private static final int ROW_COUNT = 24;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 16);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection reader = cluster.connect(1);

  @BeforeEach
  void createRows() {
    reader.query("CREATE TABLE counters (id int PRIMARY KEY, value int)");
    reader.query("INSERT INTO counters SELECT generate_series(0, %d), 0".formatted(ROW_COUNT));
    cluster.getMachine(0).jumpClock(500);
    simulation.runFor(2_000);
  }

  @Test
  void repeatableReadSeesNoWriteThatFollowsItsFirstStatement() {
    for (int id = 1; id <= ROW_COUNT; id++) {
      SimulatedConnection writer = cluster.connect(2 + id % (NODE_COUNT - 2));
      reader.query("BEGIN ISOLATION LEVEL REPEATABLE READ");
      cluster.getMachine(0).jumpClock(10);
      reader.query("SELECT FROM counters WHERE id = 0");
      writer.query("UPDATE counters SET value = 1 WHERE id = " + id);

      assertThat(reader.query("SELECT value FROM counters WHERE id = " + id)).hasToString("[[0]]");
      reader.query("COMMIT");
    }
  }

  @Test
  void snapshotHasNoWriteWithoutItsPredecessor() {
    List<SimulatedConnection> writers =
        IntStream.range(0, NODE_COUNT).mapToObj(cluster::connect).toList();
    simulation.setCallDelay(
        request -> request instanceof MergedScan ? simulation.getRandom().nextInt(20) : 0);
    for (int value = 1; value <= 5_000; value++) {
      cluster.getMachine(0).jumpClock(100);
      var snapshot =
          reader.execute(
              "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM counters WHERE id = 0");
      for (int id = 0; id <= ROW_COUNT; id++) {
        writers
            .get(simulation.getRandom().nextInt(NODE_COUNT))
            .query("UPDATE counters SET value = %d WHERE id = %d".formatted(value, id));
      }
      simulation.await(snapshot).requireSuccess();

      assertThat(reader.query("SELECT value FROM counters ORDER BY id"))
          .isEqualTo(reader.query("SELECT value FROM counters ORDER BY value DESC"));
      reader.query("COMMIT");
    }
  }
}
