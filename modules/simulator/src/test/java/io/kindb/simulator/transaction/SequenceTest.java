package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceTest {
  private static final int NODE_COUNT = 3;
  private static final String NEXT_VALUE = "SELECT nextval('tickets')";

  private SimulatedCluster cluster;
  private Simulation simulation;
  private final List<Long> values = new ArrayList<>();
  private final List<String> orderViolations = new ArrayList<>();
  private long greatestValue;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void valuesIncreaseInRealTimeUnderFaults(long seed) {
    startCluster(seed, "");
    simulation.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
    IntStream.range(0, 2 * NODE_COUNT).forEach(index -> drawValuesForever(index % NODE_COUNT));

    for (int round = 0; round < 4 * NODE_COUNT; round++) {
      int nodeIndex = round % NODE_COUNT;
      simulation.runFor(1_500);
      switch (round / NODE_COUNT) {
        case 0 -> simulation.getNetwork().isolate(cluster.getMachine(nodeIndex));
        case 1 -> cluster.crashNode(nodeIndex);
        case 2 -> cluster.getMachine(nodeIndex).pause();
        default -> IntStream.range(0, NODE_COUNT).forEach(cluster::crashNode);
      }
      simulation.runFor(3_000);
      simulation.getNetwork().heal();
      if (round / NODE_COUNT == 2) {
        cluster.getMachine(nodeIndex).resume();
      }
      IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
      cluster.waitUntilReady();
    }

    assertThat(orderViolations).isEmpty();
    assertThat(values).hasSizeGreaterThan(1_000).doesNotHaveDuplicates();
  }

  /** The paused leader still has reserved values, and has not yet noticed its successor. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deposedLeaderReturnsNoValue(int nodeIndex) {
    startCluster(1, "");
    SimulatedConnection connection = cluster.connect(nodeIndex);
    connection.query(NEXT_VALUE + " FROM generate_series(1, 1100)");
    cluster.getMachine(nodeIndex).pause();
    simulation.getNetwork().isolate(cluster.getMachine(nodeIndex));
    long successorValue = drawValue((nodeIndex + 1) % NODE_COUNT);

    Promise<SqlResult> result = connection.execute(NEXT_VALUE);
    cluster.getMachine(nodeIndex).resume();
    simulation.runFor(100);
    simulation.getNetwork().heal();

    assertThat(getValue(simulation.await(result))).isGreaterThan(successorValue);
  }

  @Test
  void setvalHoldsOnEveryNodeWhileFramesAreDuplicated() {
    startCluster(1, "");
    simulation.getNetwork().setConditions(new NetworkConditions(100, 1_000, 0, 0.5, 0, 200_000));
    for (int round = 1; round <= 12; round++) {
      cluster.connect(round % NODE_COUNT).query("SELECT setval('tickets', " + round * 1_000 + ")");
      for (int index = 0; index < 60; index++) {
        values.add(drawValue(index % NODE_COUNT));
      }
    }

    assertThat(values).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void restartOfIdleSequenceLeavesNoGap() {
    startCluster(1, "");
    cluster.connect(0).query(NEXT_VALUE + " FROM generate_series(1, 1000)");
    simulation.runFor(3_000);

    IntStream.range(0, NODE_COUNT).forEach(cluster::crashNode);
    IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
    cluster.waitUntilReady();

    assertThat(drawValue(1)).isEqualTo(1_001);
  }

  @Test
  void cacheGivesEachNodeBlockUntilItIsAltered() {
    startCluster(1, "CACHE 100");
    List<SimulatedConnection> connections = List.of(cluster.connect(0), cluster.connect(1));
    assertThat(IntStream.range(0, 4).mapToObj(index -> drawValue(connections.get(index % 2))))
        .containsExactly(1L, 101L, 2L, 102L);

    connections.getFirst().query("SELECT setval('tickets', 500)");
    assertThat(drawValue(0)).isEqualTo(501);

    connections.getFirst().query("ALTER SEQUENCE tickets CACHE 1");
    assertThat(IntStream.range(0, 3).mapToObj(this::drawValue)).containsExactly(601L, 602L, 603L);
  }

  @Test
  void concurrentCallsReceiveConsecutiveValues() {
    startCluster(1, "");
    List<Promise<SqlResult>> results =
        IntStream.range(0, 90)
            .mapToObj(index -> cluster.connect(index % NODE_COUNT).execute(NEXT_VALUE))
            .toList();

    assertThat(simulation.await(Promise.all(results)).stream().map(SequenceTest::getValue))
        .doesNotHaveDuplicates()
        .allMatch(value -> value >= 1 && value <= 90);
  }

  private void startCluster(long seed, String options) {
    cluster = SimulatedCluster.start(seed, NODE_COUNT, 4);
    simulation = cluster.getSimulation();
    cluster.connect(0).query("CREATE SEQUENCE tickets " + options);
  }

  /** Each value must exceed all values that any client had received before its call began. */
  private void drawValuesForever(int nodeIndex) {
    long lowerBound = greatestValue;
    SimulatedConnection connection = cluster.connect(nodeIndex);
    connection
        .execute(NEXT_VALUE)
        .onValue(
            result -> {
              if (!result.isTransientFailure()) {
                long value = getValue(result);
                values.add(value);
                greatestValue = Math.max(greatestValue, value);
                if (value <= lowerBound) {
                  orderViolations.add("value=%d follows value=%d".formatted(value, lowerBound));
                }
              }
              connection.close();
              simulation.schedule(10, () -> drawValuesForever(nodeIndex));
            });
  }

  private long drawValue(int nodeIndex) {
    return drawValue(cluster.connect(nodeIndex));
  }

  private static long drawValue(SimulatedConnection connection) {
    return getValue(connection.awaitResult(NEXT_VALUE));
  }

  private static long getValue(SqlResult result) {
    return (Long) result.requireSuccess().rows().getFirst().getFirst();
  }
}
