package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The weight of a delete's permit is the number of its roots and steps, whatever their shape. */
class DescendantCountTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(0, 3, 12);
  private final SimulatedConnection connection = cluster.connect(0);
  private final Set<Integer> requestedWeights = new TreeSet<>();

  @BeforeEach
  void createTables() {
    connection.query(
        """
        CREATE TABLE nodes (id int PRIMARY KEY, code int UNIQUE,
          parent_id int REFERENCES nodes ON DELETE CASCADE, other_id int REFERENCES nodes ON DELETE CASCADE);
        CREATE TABLE leaves (id int PRIMARY KEY, code int REFERENCES nodes (code) ON DELETE SET NULL)""");
    cluster
        .getSimulation()
        .addCallObserver(
            (_, _, request, _) -> {
              if (request instanceof PartitionRequest.Envelope envelope
                  && envelope.request() instanceof UpdateCascadePermit update
                  && update.action() == UpdateCascadePermit.Action.ACQUIRE) {
                requestedWeights.add(update.stepCount());
              }
            });
  }

  @Test
  void deleteBelowTheThresholdNeedsNoPermit() {
    insertNodes(1_023, "nullif(n / 2, 0)", "NULL");

    connection.query("DELETE FROM nodes WHERE id = 1");

    assertThat(requestedWeights).isEmpty();
  }

  @Test
  void countsRowsBelowAUniqueKeyAtDepth100() {
    insertNodes(100, "nullif(n - 1, 0)", "NULL");
    connection.query("INSERT INTO leaves SELECT generate_series(1, 3000), -100");

    connection.query("DELETE FROM nodes WHERE id = 1");

    assertThat(requestedWeights).containsExactly(3_100);
  }

  @Test
  void countsEachReferenceOnceInCyclesAndDiamonds() {
    insertNodes(1_000, "coalesce(nullif(n / 2, 0), 1000)", "greatest(1, n / 3)");

    connection.query("DELETE FROM nodes WHERE id = 1");

    assertThat(requestedWeights).containsExactly(2_001);
  }

  @Test
  void longChainTakesAWholePermit() {
    insertNodes(300, "nullif(n - 1, 0)", "NULL");

    connection.query("DELETE FROM nodes WHERE id = 1");

    assertThat(requestedWeights).containsExactly(UpdateCascadePermit.MAX_STEP_COUNT);
  }

  @Test
  void restrictedDeleteNeedsNoPermit() {
    connection.query(
        """
        CREATE TABLE roots (id int PRIMARY KEY);
        CREATE TABLE children (id int PRIMARY KEY, root_id int REFERENCES roots ON DELETE CASCADE);
        CREATE TABLE holds (id int PRIMARY KEY, root_id int REFERENCES roots ON DELETE RESTRICT)""");
    connection.query("INSERT INTO roots VALUES (1); INSERT INTO holds VALUES (1, 1)");
    connection.query("INSERT INTO children SELECT generate_series(1, 2000), 1");

    SqlResult result = connection.awaitResult("DELETE FROM roots WHERE id = 1");

    assertThat(result.getSqlState()).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    assertThat(requestedWeights).isEmpty();
  }

  private void insertNodes(int rowCount, String parentId, String otherId) {
    connection.query(
        "INSERT INTO nodes SELECT n, -n, %s, %s FROM generate_series(1, %d) n"
            .formatted(parentId, otherId, rowCount));
    // A count does not wait for the outcome of a prepared insert.
    cluster.getSimulation().runFor(1_000);
  }
}
