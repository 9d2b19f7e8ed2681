package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tombstones and entry removals that a node derives from deletes fit its memory. */
class DeleteMemoryTest {
  private static final long MEMORY_BUDGET_BYTES = 8 << 20;
  private static final int TASK_COUNT = 4_800;
  private static final int RELATION_COUNT = 8;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 1, 6);
  private final Simulation simulation = cluster.getSimulation();
  private SimulatedConnection connection;

  @BeforeEach
  void restartWithLessMemory() {
    cluster.killNode(0);
    cluster.getMachine(0).setMemoryBudgetBytes(MEMORY_BUDGET_BYTES);
    cluster.startNode(0);
    cluster.waitUntilReady();
    connection = cluster.connect(0);
    connection.query("CREATE TABLE tasks (shard int, id int, title text, PRIMARY KEY (shard, id))");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void deleteWithTooManyTombstonesIsRefusedAndItsHalvesSucceed(int shardCount) {
    insertTasks(shardCount, 0);
    insertChildren();

    assertOnlyHalvesAreDeleted();
    assertThat(connection.query("SELECT FROM children")).isEmpty();
  }

  @Test
  void deleteWithTooManyIndexEntriesIsRefusedAndItsHalvesSucceed() {
    for (int index = 0; index < RELATION_COUNT; index++) {
      connection.query("CREATE INDEX ON tasks (shard, title)");
    }
    insertTasks(1, 50);

    assertOnlyHalvesAreDeleted();
  }

  @Test
  void rowsWithoutChildrenDoNotCount() {
    insertChildren();
    insertTasks(1, 0);

    assertThat(connection.awaitResult("DELETE FROM tasks").commandTag())
        .isEqualTo("DELETE " + TASK_COUNT);
  }

  @Test
  void rowsWithoutChildrenDoNotCountAfterManyRowsWithChildren() {
    insertTasks(1, 0);
    insertChildren();
    for (int remainder = 0; remainder < 16; remainder++) {
      connection.query("DELETE FROM children WHERE id >= 1100 AND id % 16 = " + remainder);
    }
    simulation.runFor(10_000);

    assertThat(connection.awaitResult("DELETE FROM tasks").commandTag())
        .isEqualTo("DELETE " + TASK_COUNT);
    assertThat(connection.query("SELECT FROM children")).isEmpty();
  }

  @Test
  void concurrentDeletesThatDoNotFitTogetherRunInTurn() {
    insertTasks(2, 0);
    insertChildren();
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? 600_000
                : 0);

    List<Promise<SqlResult>> deletes = IntStream.range(0, 2).mapToObj(this::startDelete).toList();
    simulation.runFor(10_000);
    assertThat(deletes).filteredOn(Promise::isDone).hasSize(1);
    simulation.setCallDelay(_ -> 0);

    simulation.await(Promise.all(deletes)).forEach(SqlResult::requireSuccess);
  }

  private Promise<SqlResult> startDelete(int shard) {
    SimulatedConnection client = cluster.connect(0);
    return client
        .execute("SET cascade_wait = 0")
        .then(_ -> client.execute("DELETE FROM tasks WHERE shard = " + shard));
  }

  private void assertOnlyHalvesAreDeleted() {
    assertThat(connection.awaitResult("DELETE FROM tasks").getSqlState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    for (int remainder = 0; remainder < 2; remainder++) {
      assertThat(
              connection.awaitResult("DELETE FROM tasks WHERE id % 2 = " + remainder).commandTag())
          .isEqualTo("DELETE " + TASK_COUNT / 2);
    }
  }

  private void insertTasks(int shardCount, int titleLength) {
    for (int firstId = 0; firstId < TASK_COUNT; firstId += 600) {
      connection.query(
          "INSERT INTO tasks SELECT n %% %d, n, repeat('x', %d) FROM generate_series(%d, %<d + 599) n"
              .formatted(shardCount, titleLength, firstId));
    }
  }

  /** Gives each task one child, which references it through several foreign keys. */
  private void insertChildren() {
    connection.query("CREATE TABLE children (id int PRIMARY KEY, shard int)");
    for (int index = 0; index < RELATION_COUNT; index++) {
      connection.query(
          "ALTER TABLE children ADD task_%d int, ADD FOREIGN KEY (shard, task_%<d) REFERENCES tasks ON DELETE CASCADE"
              .formatted(index));
    }
    for (int remainder = 0; remainder < 16; remainder++) {
      connection.query(
          "INSERT INTO children SELECT id, shard%s FROM tasks WHERE id %% 16 = %d"
              .formatted(", id".repeat(RELATION_COUNT), remainder));
    }
  }
}
