package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.PartitionHost;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions with so many participants that all but one delegate their recovery. */
class WideTransactionTest {
  private static final int NODE_COUNT = 4;
  private static final int PARTITION_COUNT = 32;
  private static final int ROWS_PER_BATCH = 60;
  private static final int BATCH_COUNT = 20;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void commitIsAtomicWhenTheGatewayCrashes(long seed) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, NODE_COUNT, PARTITION_COUNT);
    Simulation simulation = cluster.getSimulation();
    cluster.connect(0).query("CREATE TABLE items (id integer PRIMARY KEY, batch integer)");
    var results = new ArrayList<Promise<SqlResult>>();
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      int gatewayIndex = simulation.getRandom().nextInt(NODE_COUNT);
      results.add(cluster.connect(gatewayIndex).execute(formatInsert(batch)));
      simulation.runFor(simulation.getRandom().nextLong(1, 6));
      cluster.crashNode(gatewayIndex);
      // Some outages outlast the retention of outcomes.
      simulation.runFor(simulation.getRandom().nextLong(45_000));
      cluster.startNode(gatewayIndex);
      cluster.waitUntilReady();
      simulation.runFor(3_000);
    }
    simulation.runFor(60_000);

    assertThat(cluster.listBacklogs()).containsOnly(new PartitionHost.Backlog(0, 0, 0, 0, 0));
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      int rowCount = cluster.connect(0).query("SELECT id FROM items WHERE batch = " + batch).size();
      assertThat(rowCount).as("rows of batch %d", batch).isIn(0, ROWS_PER_BATCH);
      if (results.get(batch).getValue().error() == null) {
        assertThat(rowCount)
            .as("rows of the acknowledged batch %d", batch)
            .isEqualTo(ROWS_PER_BATCH);
      }
    }
  }

  private static String formatInsert(int batch) {
    return IntStream.range(0, ROWS_PER_BATCH)
        .mapToObj(row -> "(%d, %d)".formatted(batch * ROWS_PER_BATCH + row, batch))
        .collect(Collectors.joining(", ", "INSERT INTO items VALUES ", ""));
  }
}
