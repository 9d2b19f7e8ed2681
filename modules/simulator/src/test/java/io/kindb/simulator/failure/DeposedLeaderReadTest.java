package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.RowCodec;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that are confirmed beside the read, or forwarded by the leader of an index. */
class DeposedLeaderReadTest {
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
  @ValueSource(strings = {"id = %d", "tag = -%d"})
  void resumedLeaderReturnsNoOutdatedRow(String condition) {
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

  /** The follower's clock, and so a successor's, need not pass a later timestamp. */
  @Test
  void delegatedReadHoldsAtTheTimestampOfItsQuery() {
    var requiredTerms = new ArrayList<Long>();
    simulation.addCallObserver(
        (_, _, request, response) -> {
          if (request instanceof ReadBatch batch
              && batch.queriedFollower() != null
              && response.isDone()
              && response.getValue() instanceof ReadBatch.Answers answers
              && answers.responses().getFirst() instanceof PartitionResponse.Rows rows) {
            requiredTerms.add(answers.requiredTerm());
            if (answers.requiredTerm() != 0) {
              assertThat(rows.timestamp())
                  .isLessThanOrEqualTo(batch.queriedFollower().timestamp())
                  .isGreaterThanOrEqualTo(RowCodec.getVersion(rows.values().getFirst()));
            }
          }
        });

    for (int count = 0; count < 10 * ROW_COUNT; count++) {
      String condition = " WHERE id = " + (1 + count % ROW_COUNT);
      cluster.getMachine(0).jumpClock(100);
      writer.query("UPDATE counters SET value = " + count + condition);
      SimulatedConnection reader = cluster.connect(1 + count % (NODE_COUNT - 1));
      for (int repetition = 0; repetition < 2; repetition++) {
        assertThat(reader.query("SELECT value FROM counters" + condition))
            .hasToString("[[" + count + "]]");
      }
    }

    assertThat(requiredTerms).contains(0L).anyMatch(term -> term != 0);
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
