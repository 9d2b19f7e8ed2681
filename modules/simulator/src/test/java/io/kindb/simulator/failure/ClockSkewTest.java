package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.packets.ReadDelays;
import io.kindb.simulator.runtime.Simulation;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots while one node's clock is ahead of the others. */
class ClockSkewTest {
  private static final int NODE_COUNT = 7;
  private static final int ROW_COUNT = 24;
  private static final String VALUES_QUERY = "SELECT value FROM counters ORDER BY id";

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
        request -> request instanceof LoopScan ? simulation.getRandom().nextInt(20) : 0);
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

  @Test
  void overlappingSlowSnapshotsHaveNoWriteWithoutItsPredecessor() {
    List<SimulatedConnection> readers = IntStream.range(1, 5).mapToObj(cluster::connect).toList();
    simulation.setCallDelay(request -> isRead(request) ? simulation.getRandom().nextInt(200) : 0);
    for (int value = 1; value <= 100; value++) {
      assertReadsSeePrefixOfWrites(
          readers, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + VALUES_QUERY, value);
      readers.forEach(connection -> connection.query("COMMIT"));
    }
  }

  @Test
  void readByKeysHasNoWriteWithoutItsPredecessor() {
    for (int round = 0; round < 200; round++) {
      int firstId = simulation.getRandom().nextInt(ROW_COUNT);
      // The reader's node stalls between its two reads.
      simulation.setCallDelay(
          request -> {
            if (request instanceof ReadBatch) {
              simulation.setCallDelay(_ -> 0);
              cluster.getMachine(1).pause();
              cluster.getMachine(0).jumpClock(100);
            }
            return 0;
          });
      var result =
          reader.execute(
              "SELECT a.value >= b.value FROM counters a JOIN counters b ON b.id = a.id + 1 + a.value * 0 WHERE a.id = "
                  + firstId);
      simulation.runFor(2);
      for (int id = firstId; id <= firstId + 1; id++) {
        cluster
            .connect(2 + simulation.getRandom().nextInt(NODE_COUNT - 2))
            .query("UPDATE counters SET value = 1 WHERE id = " + id);
      }
      cluster.getMachine(1).resume();

      assertThat(simulation.await(result).requireSuccess().rows()).hasToString("[[true]]");
      reader.query("UPDATE counters SET value = 0");
      simulation.runFor(1_000);
    }
  }

  /** Each {@code query} returns whether it sees the insert, and whether the later update. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT EXISTS (SELECT FROM notes WHERE tag = %1$d), (SELECT value = %1$d FROM counters WHERE id = %2$d)",
        "INSERT INTO flags SELECT EXISTS (SELECT FROM notes WHERE id = %1$d), (SELECT value = %1$d FROM counters WHERE id = %2$d) RETURNING *"
      })
  void statementMissesNoInsertThatPrecedesAWriteThatItSees(String query) {
    reader.query("CREATE TABLE flags (is_inserted bool, is_updated bool)");
    reader.query("CREATE TABLE notes (id int PRIMARY KEY, tag int); CREATE INDEX ON notes (tag)");
    List<SimulatedConnection> writers =
        IntStream.range(2, NODE_COUNT).mapToObj(cluster::connect).toList();
    skewDelayedReads();
    for (int tag = 1; tag <= 1_000; tag++) {
      cluster.getMachine(1).jumpClock(10_000);
      var result = reader.execute(query.formatted(tag, tag % ROW_COUNT));
      simulation.runFor(simulation.getRandom().nextInt(20));
      writers
          .get(tag % writers.size())
          .query("INSERT INTO notes VALUES (%1$d, %1$d)".formatted(tag));
      writers
          .get(simulation.getRandom().nextInt(writers.size()))
          .query("UPDATE counters SET value = %d WHERE id = %d".formatted(tag, tag % ROW_COUNT));

      assertThat(simulation.await(result).requireSuccess().rows())
          .doesNotContain(List.of(false, true));
    }
  }

  @Test
  void slowReadOfRowsThatAlwaysChangeNeedsNoOtherPartition() {
    var barrierPartitionIds = new TreeSet<Integer>();
    simulation.setCallDelay(
        request -> {
          assertThat(request).isNotInstanceOf(LoopScan.class);
          if (request
              instanceof PartitionRequest.Envelope(int id, PartitionRequest.OpenRanges _, _)) {
            barrierPartitionIds.add(id);
          }
          return request instanceof ReadBatch ? 20 : 0;
        });
    var result = reader.execute("SELECT value FROM counters WHERE id IN (1, 2) ORDER BY id");
    SimulatedConnection writer = cluster.connect(2);
    for (int count = 0; count < 2_000 && !result.isDone(); count++) {
      writer.query("UPDATE counters SET value = value + 1 WHERE id = " + (1 + count % 2));
    }

    assertThat(result.getValue().requireSuccess().rows().stream().map(row -> (Long) row.getFirst()))
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(barrierPartitionIds).hasSize(2);
  }

  /** Delays each read, and steps one clock forward. */
  private void skewDelayedReads() {
    simulation.setCallDelay(
        request -> {
          if (!isRead(request) && !(request instanceof ReadBatch)) {
            return 0;
          }
          cluster.getMachine(0).jumpClock(100);
          return simulation.getRandom().nextInt(20);
        });
  }

  @Test
  void writesContinueWhileASnapshotWaitsForAPartition() {
    ReadDelays.delayPartition(cluster, 1, () -> 5_000);
    var snapshot = reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + VALUES_QUERY);
    simulation.runFor(10);

    SimulatedConnection writer = cluster.connect(2);
    for (int id = 0; id <= ROW_COUNT; id++) {
      writer.query("UPDATE counters SET value = 1 WHERE id = " + id);
    }

    assertThat(snapshot.isDone()).isFalse();
  }

  private static boolean isRead(Object request) {
    return request instanceof LoopScan
        || request instanceof PartitionRequest.Envelope(_, PartitionRequest.Read<?> _, _);
  }

  /** Runs {@code query} on each reader while the rows get {@code value}, one after the other. */
  private void assertReadsSeePrefixOfWrites(
      List<SimulatedConnection> readers, String query, int value) {
    List<SimulatedConnection> writers =
        IntStream.range(0, NODE_COUNT).mapToObj(cluster::connect).toList();
    cluster.getMachine(0).jumpClock(100);
    var results = readers.stream().map(connection -> connection.execute(query)).toList();
    for (int id = 0; id <= ROW_COUNT; id++) {
      writers
          .get(simulation.getRandom().nextInt(NODE_COUNT))
          .query("UPDATE counters SET value = %d WHERE id = %d".formatted(value, id));
    }
    for (var result : results) {
      assertThat(
              simulation.await(result).requireSuccess().rows().stream()
                  .map(row -> (Long) row.getFirst()))
          .hasSize(ROW_COUNT + 1)
          .isSortedAccordingTo(Comparator.reverseOrder());
    }
    writers.forEach(SimulatedConnection::close);
  }
}
