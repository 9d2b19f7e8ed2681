package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.PartitionHost;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A wide cascade whose rows have many entries in one other partition. */
class StaleEntryBacklogTest {
  private static final int ROW_COUNT = 6_000;
  private static final int ENTRIES_PER_ROW = 100;

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, 3, 6);
  private final Simulation simulation = cluster.getSimulation();
  private SimulatedConnection connection;

  @BeforeEach
  void createRows() {
    for (int index = 0; index < cluster.getNodeCount(); index++) {
      cluster.killNode(index);
      cluster.getMachine(index).setMemoryBudgetBytes(1 << 30);
      cluster.startNode(index);
    }
    cluster.waitUntilReady();
    connection = cluster.connect(0);
    String tags =
        IntStream.range(0, ENTRIES_PER_ROW)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    connection.query(
        """
        CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE children (
          id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE, tags int[]);
        CREATE INDEX ON children USING gin (parent_id, tags);
        INSERT INTO parents VALUES (1)
        """);
    for (int firstId = 0; firstId < ROW_COUNT; firstId += 200) {
      connection.query(
          "INSERT INTO children SELECT %d + n, 1, '{%s}' FROM generate_series(1, 200) n"
              .formatted(firstId, tags));
    }
  }

  @Test
  void stepsWaitForRunningRemovalsButNotForStalledOnes() {
    delayRemovals(300);
    var delete = connection.execute("DELETE FROM parents WHERE id = 1");
    long maxBacklogBytes = 0;
    for (int count = 0; count < 20; count++) {
      simulation.runFor(50);
      maxBacklogBytes = Math.max(maxBacklogBytes, measureBacklogBytes());
    }
    assertThat(maxBacklogBytes).isLessThan(20 << 20);
    assertThat(delete.isDone()).isFalse();

    delayRemovals(3_600_000);
    simulation.runUntil(delete::isDone, 10_000);

    simulation.await(delete).requireSuccess();
    assertThat(measureBacklogBytes()).isGreaterThan(30 << 20);
  }

  private void delayRemovals(long delayMillis) {
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.RemoveEntries
                ? delayMillis
                : 0);
  }

  private long measureBacklogBytes() {
    return cluster.listBacklogs().stream()
        .mapToLong(PartitionHost.Backlog::staleEntryHeapBytes)
        .max()
        .orElseThrow();
  }
}
