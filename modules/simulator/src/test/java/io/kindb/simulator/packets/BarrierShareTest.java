package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The share of simulated time that barriers take from a writer of another table, while the reads of
 * some partitions have random delays and the clocks are skewed.
 */
class BarrierShareTest {
  private static final int NODE_COUNT = 6;
  private static final int PARTITION_COUNT = 48;
  private static final int READER_COUNT = 30;
  private static final int DURATION_MILLIS = 20_000;
  private static final String LIST = "SELECT id, version FROM tasks WHERE project_id = 1";
  private static final String BLOCK =
      "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tasks WHERE id = 1; COMMIT";

  private final SimulatedCluster cluster =
      SimulatedCluster.startWithOneLoop(1, NODE_COUNT, PARTITION_COUNT);
  private final Simulation simulation = cluster.getSimulation();
  private final RandomGenerator random = simulation.getRandom();
  private final SimulatedConnection writer = cluster.connect(0);
  private final List<Long> readMillis = new ArrayList<>();
  private long maxWriteMillis;
  private boolean isStopped;
  private int runningClientCount;

  @BeforeEach
  void createRows() {
    writer.query(
        """
        CREATE TABLE counters (id int PRIMARY KEY, value int);
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects, version int)
        """);
    writer.query(
        """
        INSERT INTO counters SELECT generate_series(0, 199), 0;
        INSERT INTO projects VALUES (1);
        INSERT INTO tasks SELECT generate_series(0, 49), 1, 0
        """);
    cluster.waitUntilLatestVersionIsActive();
    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.getMachine(index).jumpClock(random.nextInt(200));
    }
    simulation.runFor(5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 90, 250, 700})
  void listsOfSlowPartitionsLeaveMostOfTheTimeToWriters(int maxDelayMillis) {
    for (int index = 0; index < 4; index++) {
      startClient(
          index,
          () -> "UPDATE tasks SET version = version + 1 WHERE id = " + random.nextInt(50),
          50,
          new ArrayList<>());
    }
    delaySlowReads(maxDelayMillis);

    assertThat(measureRateRatio(LIST)).isGreaterThan(0.65);
    assertThat(maxWriteMillis).isLessThan(1_700);
  }

  @ParameterizedTest
  @ValueSource(ints = {90, 700, 2_000})
  void commitsDoNotWaitForTheRoundsOfGlobalSnapshots(int maxDelayMillis) {
    delaySlowReads(maxDelayMillis);

    assertThat(measureRateRatio(BLOCK)).isGreaterThan(0.65);
    assertThat(maxWriteMillis).isLessThan(50);
  }

  /** The distant node has readers too. */
  @Test
  void globalSnapshotsBesideADistantNodeLeaveMostOfTheTimeToWriters() {
    simulation.getNetwork().setDistanceMicros(cluster.getMachine(NODE_COUNT - 1), 30_000);
    simulation.runFor(20_000);

    assertThat(measureRateRatio(BLOCK)).isGreaterThan(0.65);
  }

  /** Each exchange with an arbiter is slow too. */
  @ParameterizedTest
  @ValueSource(ints = {4, 15, 60})
  void globalSnapshotsOnASlowNetworkLeaveMostOfTheTimeToWriters(int delayMillis) {
    simulation
        .getNetwork()
        .setConditions(new NetworkConditions(700L * delayMillis, 1_300L * delayMillis, 0, 0, 0, 0));
    simulation.runFor(20_000);

    assertThat(measureRateRatio(BLOCK)).isGreaterThan(0.65);
  }

  private void delaySlowReads(int maxDelayMillis) {
    ReadDelays.delayPartition(cluster, 7, () -> random.nextInt(maxDelayMillis / 2, maxDelayMillis));
  }

  /** Returns the writer's rate beside readers of {@code query}, relative to that without them. */
  private double measureRateRatio(String query) {
    double rateAlone = measureWriteRate(5_000);
    for (int index = 0; index < READER_COUNT; index++) {
      startClient(index % NODE_COUNT, () -> query, 1_000, readMillis);
    }
    simulation.runFor(5_000);
    double ratio = measureWriteRate(DURATION_MILLIS) / rateAlone;
    isStopped = true;
    simulation.runUntil(() -> runningClientCount == 0, 60_000);
    Collections.sort(readMillis);
    System.out.printf(
        "write rate ratio %.2f, slowest write %d ms; %d reads: p50 %d ms, max %d ms%n",
        ratio,
        maxWriteMillis,
        readMillis.size(),
        readMillis.get(readMillis.size() / 2),
        readMillis.getLast());
    return ratio;
  }

  private double measureWriteRate(long durationMillis) {
    long endMillis = simulation.getNowMillis() + durationMillis;
    int writeCount = 0;
    maxWriteMillis = 0;
    for (; simulation.getNowMillis() < endMillis; writeCount++) {
      long startMillis = simulation.getNowMillis();
      writer.query("UPDATE counters SET value = value + 1 WHERE id = " + writeCount % 200);
      maxWriteMillis = Math.max(maxWriteMillis, simulation.getNowMillis() - startMillis);
      simulation.runFor(2);
    }
    return (double) writeCount / durationMillis;
  }

  private void startClient(
      int nodeIndex, Supplier<String> statements, int maxPauseMillis, List<Long> latenciesMillis) {
    runningClientCount++;
    repeatStatement(cluster.connect(nodeIndex), statements, maxPauseMillis, latenciesMillis);
  }

  /** Every statement must succeed. */
  private void repeatStatement(
      SimulatedConnection connection,
      Supplier<String> statements,
      int maxPauseMillis,
      List<Long> latenciesMillis) {
    if (isStopped) {
      runningClientCount--;
      return;
    }
    simulation.schedule(
        random.nextInt(maxPauseMillis),
        () -> {
          long startMillis = simulation.getNowMillis();
          connection
              .execute(statements.get())
              .onValue(
                  result -> {
                    result.requireSuccess();
                    latenciesMillis.add(simulation.getNowMillis() - startMillis);
                    repeatStatement(connection, statements, maxPauseMillis, latenciesMillis);
                  });
        });
  }
}
