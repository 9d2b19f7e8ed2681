package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.RowCodec;
import io.kindb.control.AdminRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.replication.ReadQuorum;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that the gateway confirms by echoes, at a leader that has a successor or soon gets one. */
class DeposedLeaderReadTest {
  private record ObservedRead(
      SimulatedNode leader, ReadQuorum quorum, PartitionResponse.Rows rows) {}

  private static final int NODE_COUNT = 8;
  private static final int ROW_COUNT = 32;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 32);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection writer = cluster.connect(0);

  @BeforeEach
  void createRows() {
    writer.query("CREATE TABLE counters (id int PRIMARY KEY, tag int, value int)");
    writer.query("CREATE INDEX ON counters (tag)");
    writer.query(
        "INSERT INTO counters SELECT n, -n, 0 FROM generate_series(1, %d) n".formatted(ROW_COUNT));
  }

  @ParameterizedTest
  @CsvSource({"id = %d, false", "tag = -%d, false", "tag = -%d, true"})
  void resumedLeaderReturnsNoOutdatedRow(String condition, boolean hasReadLeases) {
    simulation.await(cluster.callAdmin(AdminRequest.Configure.setReadLeases(hasReadLeases)));
    for (int nodeIndex = 1; nodeIndex < NODE_COUNT; nodeIndex++) {
      simulation.runFor(20_000);
      // Each event loop learns the leaders and their clocks, so that no validation follows a read.
      for (int count = 0; count < 8; count++) {
        assertAllRowsHave(nodeIndex - 1, condition);
      }
      cluster.getMachine(nodeIndex).pause();
      simulation.getNetwork().isolate(cluster.getMachine(nodeIndex));
      simulation.runFor(2_000);
      writer.query("UPDATE counters SET value = " + nodeIndex);

      // At first only one node reaches it, so it learns of few later terms.
      simulation.getNetwork().heal();
      for (int offset = 2; offset < NODE_COUNT; offset++) {
        simulation
            .getNetwork()
            .block(
                cluster.getMachine((nodeIndex + offset) % NODE_COUNT),
                cluster.getMachine(nodeIndex));
      }
      simulation.schedule(50, simulation.getNetwork()::heal);
      cluster.getMachine(nodeIndex).resume();

      assertAllRowsHave(nodeIndex, condition);
    }
  }

  /** The leader's clock is ahead of its followers' by less than their ceiling, or by more. */
  @ParameterizedTest
  @ValueSource(ints = {20, 2_000})
  void successorVotesAboveTheTimestampOfAConfirmedRead(int leadMillis) {
    var reads = new ArrayList<ObservedRead>();
    simulation.addCallObserver(
        (node, _, request, response) -> {
          if (request instanceof ReadBatch
              && response.isDone()
              && response.getValue() instanceof ReadBatch.Answers answers
              && answers.unconfirmedReads() != null
              && answers.responses().getFirst() instanceof PartitionResponse.Rows rows) {
            reads.add(
                new ObservedRead(node, answers.unconfirmedReads().quorums().getFirst(), rows));
          }
        });
    // No wall clock then reaches the hybrid clocks, which rise only by messages.
    cluster.getMachine(0).jumpClock(3_600_000);
    simulation.runFor(1_000);
    cluster.getMachine(0).jumpClock(-3_600_000);
    for (int id = 1; id <= 4; id++) {
      simulation.runFor(20_000);
      String query = "SELECT value FROM counters WHERE id = " + id;
      writer.query(query);
      writer.query(query);
      ObservedRead earlierRead = reads.getLast();
      List<Integer> otherIndexes = listNodesWithoutReplica(earlierRead);
      SimulatedConnection reader = cluster.connect(otherIndexes.getFirst());
      reader.query(query);
      reader.query(query);

      SimulatedNode gateway = cluster.getMachine(otherIndexes.getFirst());
      for (SimulatedNode node : simulation.getNodes()) {
        if (!node.equals(gateway)) {
          simulation.getNetwork().block(earlierRead.leader, node);
        }
      }
      HybridClock leaderClock = earlierRead.leader.getProcess().getClock();
      leaderClock.observeTimestamp(
          leaderClock.nextTimestamp() + ((1_000L * leadMillis) << HybridClock.LOGICAL_BITS));
      simulation.await(
          reader.execute(query).andFinally(() -> simulation.getNetwork().isolate(gateway)));
      assertThat(reads.getLast().leader).isEqualTo(earlierRead.leader);
      long readTimestamp = reads.getLast().rows.timestamp();

      simulation.getNetwork().isolate(earlierRead.leader);
      SimulatedConnection laterWriter = cluster.connect(otherIndexes.getLast());
      laterWriter.query("UPDATE counters SET value = 1 WHERE id = " + id);
      simulation.runFor(1_000);
      laterWriter.query(query);
      assertThat(reads.getLast().leader).isNotEqualTo(earlierRead.leader);
      assertThat(RowCodec.getVersion(reads.getLast().rows.values().getFirst()))
          .isGreaterThan(readTimestamp);
      simulation.getNetwork().heal();
    }
  }

  private List<Integer> listNodesWithoutReplica(ObservedRead read) {
    return IntStream.range(0, NODE_COUNT)
        .filter(index -> !cluster.getMachine(index).equals(read.leader))
        .filter(
            index ->
                IntStream.of(read.quorum.nodeIds()).noneMatch(id -> id == cluster.getNodeId(index)))
        .boxed()
        .toList();
  }

  /** Reads each row through each node. The reads overlap, but share no batch. */
  private void assertAllRowsHave(long expectedValue, String condition) {
    var results = new ArrayList<Promise<SqlResult>>();
    for (int id = 1; id <= ROW_COUNT; id++) {
      for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
        SimulatedConnection reader = cluster.connect(nodeIndex);
        results.add(
            reader
                .execute("SELECT value FROM counters WHERE " + condition.formatted(id))
                .andFinally(reader::close));
      }
      simulation.runFor(1);
    }
    for (SqlResult result : simulation.await(Promise.all(results))) {
      assertThat(result.requireSuccess().rows()).containsExactly(List.of(expectedValue));
    }
  }
}
