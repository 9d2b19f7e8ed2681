package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.packets.ReadDelays;
import io.kindb.simulator.runtime.Simulation;
import java.util.HashSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rate of writes, in simulated time, while every node takes global snapshots. */
class SnapshotBarrierTest {
  private static final int NODE_COUNT = 4;
  private static final int ROW_COUNT = 24;
  private static final int SLOW_PARTITION_ID = 1;
  private static final String SNAPSHOT_QUERY =
      "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM counters WHERE id = 0; COMMIT";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 16);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection writer = cluster.connect(0);
  private int snapshotCount;

  @BeforeEach
  void createRows() {
    writer.query("CREATE TABLE counters (id int PRIMARY KEY, value int)");
    writer.query("INSERT INTO counters SELECT generate_series(0, %d), 0".formatted(ROW_COUNT));
    cluster.waitUntilLatestVersionIsActive();
    simulation.runFor(2_000);
  }

  @Test
  void slowPartitionDelaysReadersInsteadOfWriters() {
    assertWriteRateIsKept(300);
    assertThat(snapshotCount).isGreaterThan(80);
  }

  @Test
  void unreachablePartitionDelaysNoWriterOfAnother() {
    assertWriteRateIsKept(60_000);
  }

  @Test
  void readerWithAStaleCatalogClosesItsBarrier() {
    var openIds = new HashSet<TransactionId>();
    simulation.setCallDelay(
        request -> {
          if (request instanceof LoopScan scan) {
            if (scan.scan().time() instanceof ReadTime.OpenBarrier open) {
              openIds.add(open.id());
            } else if (scan.scan().time() instanceof ReadTime.CloseBarrier close) {
              openIds.remove(close.id());
            }
          }
          return 0;
        });
    SimulatedConnection reader = cluster.connect(1);
    for (int index = 0; index < 20; index++) {
      var change = writer.execute("ALTER TABLE counters ADD column%d int".formatted(index));
      while (!change.isDone()) {
        simulation.await(reader.execute(SNAPSHOT_QUERY));
        reader.query("ROLLBACK");
      }
    }
    simulation.runFor(10);

    assertThat(openIds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {SNAPSHOT_QUERY, "UPDATE counters SET value = 0 WHERE value < 0"})
  void unrelatedDdlStarvesNoReaderOfASlowPartition(String query) {
    ReadDelays.delayPartition(cluster, SLOW_PARTITION_ID, () -> 300);
    createTablesPeriodically(0);
    SimulatedConnection reader = cluster.connect(1);

    for (int index = 0; index < 5; index++) {
      long startMillis = simulation.getNowMillis();
      assertThat(simulation.await(reader.execute(query)).error()).isNull();
      assertThat(simulation.getNowMillis() - startMillis).isLessThan(8_000);
    }
  }

  private void createTablesPeriodically(int tableIndex) {
    writer
        .execute("CREATE TABLE other%d (id int PRIMARY KEY)".formatted(tableIndex))
        .onValue(_ -> simulation.schedule(1_000, () -> createTablesPeriodically(tableIndex + 1)));
  }

  private void assertWriteRateIsKept(long readDelayMillis) {
    int expectedCount = 8 * countUpdates(1_000);
    ReadDelays.delayPartition(cluster, SLOW_PARTITION_ID, () -> readDelayMillis);
    startReaders(0);
    simulation.runFor(4_000);

    assertThat(countUpdates(8_000)).isGreaterThan(expectedCount * 2 / 3);
  }

  /** Starts a reader every 100 ms, on each node in turn. */
  private void startReaders(int nodeIndex) {
    SimulatedConnection reader = cluster.connect(nodeIndex);
    reader
        .execute(SNAPSHOT_QUERY)
        .onValue(
            result -> {
              snapshotCount += result.error() == null ? 1 : 0;
              reader.close();
            });
    simulation.schedule(100, () -> startReaders((nodeIndex + 1) % NODE_COUNT));
  }

  private int countUpdates(long durationMillis) {
    long endMillis = simulation.getNowMillis() + durationMillis;
    int updateCount = 0;
    for (; simulation.getNowMillis() < endMillis; updateCount++) {
      writer.query("UPDATE counters SET value = value + 1 WHERE id = 1");
    }
    return updateCount;
  }
}
