package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.protocol.ClockQuery;
import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Rows are written in sequence while slow global barriers are open and clocks jump. Each snapshot
 * must equal a state that the rows had during its first statement (I6). Partitions have one
 * replica, so that few messages spread the clocks.
 */
class BarrierArbiterTest {
  private static final int NODE_COUNT = 12;
  private static final int ROW_COUNT = 40;
  private static final int SNAPSHOT_COUNT = 300;

  private final SimulatedCluster cluster =
      SimulatedCluster.startWithReplicas(
          1, NODE_COUNT, 48, 1, CascadeThresholds.DEFAULT, ClusterVersion.LATEST);
  private final Simulation simulation = cluster.getSimulation();
  private final RandomGenerator random = simulation.getRandom();
  private final List<SimulatedConnection> writers = connectToEachNode();
  private final List<SimulatedConnection> observers = connectToEachNode();
  private final List<SimulatedConnection> readers = connectToEachNode();
  private final long[] values = new long[ROW_COUNT];
  private long writeCount;
  private int arbitratedRequestCount;
  private int maxExchangeDelayMillis = 1;

  /** The share of the clock queries that exceed every timeout. */
  private double exchangeLossProbability;

  @BeforeEach
  void createRows() {
    SimulatedConnection connection = writers.getFirst();
    connection.query("CREATE TABLE counters (id int PRIMARY KEY, value bigint)");
    connection.query(
        "INSERT INTO counters SELECT generate_series(0, %d), 0".formatted(ROW_COUNT - 1));
    cluster.waitUntilLatestVersionIsActive();
    simulation.runFor(2_000);
    simulation.setCallDelay(this::computeDelayMillis);
  }

  @Test
  void snapshotHasNoWriteWithoutItsAcknowledgedPredecessor() {
    assertSnapshotsAreStates(/* awaitsAcknowledgement= */ true);
  }

  @Test
  void snapshotHasNoWriteWithoutThePredecessorThatItsClientHasRead() {
    maxExchangeDelayMillis = 8;
    assertSnapshotsAreStates(/* awaitsAcknowledgement= */ false);
  }

  @Test
  void snapshotIsAStateWhileExchangesAreLost() {
    exchangeLossProbability = 0.01;
    assertSnapshotsAreStates(/* awaitsAcknowledgement= */ true);
  }

  private long computeDelayMillis(Object request) {
    if (request instanceof ClockQuery) {
      return random.nextDouble() < exchangeLossProbability
          ? 60_000
          : random.nextInt(maxExchangeDelayMillis);
    }
    if (request instanceof LoopScan merged
        && !(merged.scan().time() instanceof ReadTime.Snapshot)) {
      if (merged.scan().time() instanceof ReadTime.OpenBarrier open && open.arbiter() != null) {
        arbitratedRequestCount++;
      }
      return random.nextInt(50);
    }
    return 0;
  }

  private void assertSnapshotsAreStates(boolean awaitsAcknowledgement) {
    for (int count = 0; count < SNAPSHOT_COUNT; count++) {
      var states = new ArrayList<>(List.of(Arrays.toString(values)));
      SimulatedConnection reader = readers.get(random.nextInt(NODE_COUNT));
      Promise<SqlResult> snapshot =
          reader.execute(
              "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM counters WHERE id = -1");
      var writes = new ArrayList<Promise<SqlResult>>();
      while (!snapshot.isDone()) {
        cluster.getMachine(random.nextInt(NODE_COUNT)).jumpClock(20);
        writes.add(writeNextRows(awaitsAcknowledgement));
        states.add(Arrays.toString(values));
      }
      simulation.await(Promise.all(writes)).forEach(SqlResult::requireSuccess);
      snapshot.getValue().requireSuccess();

      List<List<Object>> rows = reader.query("SELECT value FROM counters ORDER BY id");
      assertThat(rows.stream().map(List::getFirst).toList().toString()).isIn(states);
      reader.query("COMMIT");
      simulation.runFor(random.nextInt(1_000));
    }
    assertThat(arbitratedRequestCount).isGreaterThan(SNAPSHOT_COUNT * NODE_COUNT / 2);
  }

  /** Writes one or two rows, and returns once that is acknowledged, or else has been read. */
  private Promise<SqlResult> writeNextRows(boolean awaitsAcknowledgement) {
    int id = random.nextInt(ROW_COUNT);
    int otherId = random.nextInt(4) == 0 ? random.nextInt(ROW_COUNT) : id;
    long value = ++writeCount;
    values[id] = value;
    values[otherId] = value;
    String condition = id == otherId ? "id = " + id : "id IN (%d, %d)".formatted(id, otherId);
    Promise<SqlResult> write =
        writers
            .get((int) (value % NODE_COUNT))
            .execute("UPDATE counters SET value = %d WHERE %s".formatted(value, condition));
    if (awaitsAcknowledgement) {
      simulation.await(write);
      return write;
    }
    SimulatedConnection observer = observers.get(random.nextInt(NODE_COUNT));
    String query = "SELECT FROM counters WHERE id = %d AND value = %d".formatted(id, value);
    while (observer.query(query).isEmpty()) {
      simulation.runFor(1);
    }
    return write;
  }

  private List<SimulatedConnection> connectToEachNode() {
    return IntStream.range(0, NODE_COUNT).mapToObj(cluster::connect).toList();
  }
}
