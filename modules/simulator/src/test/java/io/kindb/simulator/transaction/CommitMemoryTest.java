package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Promise;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What deletes and updates add to their log entries counts against a node's budget of 64 MiB. A
 * statement is refused for its own rows, and never for their descendants.
 */
class CommitMemoryTest extends TwoClientTestBase {
  private static final Codec<Mutation> MUTATION_CODEC = RecordCodec.create(Mutation.class);
  private static final int ROW_BYTES = 100_000;

  private long maxMutationBytes;
  private long preparedBytes;
  private int stepBatchCount;

  CommitMemoryTest() {
    super(SimulatedCluster.start(1, 3, 64));
  }

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY, logo text);
        CREATE TABLE files (workspace_id int REFERENCES workspaces ON DELETE CASCADE, id int, body text,
          PRIMARY KEY (workspace_id, id));
        CREATE TABLE tasks (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE attachments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE, body text);
        INSERT INTO workspaces VALUES (1)""");
    simulation.runFor(1_000);
  }

  @AfterEach
  void waitUntilMemoryIsReturned() {
    simulation.runUntil(
        () ->
            listBudgets().stream()
                .flatMap(budget -> Stream.of(MemoryClass.values()).map(budget::getUsage))
                .allMatch(usage -> usage.reservedBytes() == 0));
  }

  @ParameterizedTest
  @CsvSource({
    "false, 300, DELETE FROM files",
    "true, 120, DELETE FROM files",
    "true, 200, UPDATE files SET body = NULL"
  })
  void statementWhoseOldRowsDoNotFitItsLogEntryIsRefused(
      boolean hasSlot, int rowCount, String sql) {
    insertRows("files SELECT 1, id", rowCount);
    createSlotIf(hasSlot);
    recordMutations();

    assertThat(client.awaitResult(sql + " WHERE workspace_id = 1").getSqlState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);

    assertThat(maxMutationBytes).isLessThan(ROW_BYTES);
    assertThat(countRows("files WHERE body IS NOT NULL")).isEqualTo(rowCount);
    client.query(sql + " WHERE workspace_id = 1 AND id % 2 = 0");
    client.query(sql + " WHERE workspace_id = 1 AND id % 2 = 1");
    assertThat(countRows("files WHERE body IS NOT NULL")).isZero();
  }

  /** The rows have 19 MB, and G1 gives each a region of 1 MiB. */
  @Test
  void rowsAboveHalfARegionCountAsWholeRegions() {
    for (int id = 1; id <= 32; id++) {
      client.query("INSERT INTO files VALUES (1, %d, repeat('x', 600000))".formatted(id));
    }

    assertThat(client.awaitResult("DELETE FROM files").getSqlState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    client.query("DELETE FROM files WHERE id <= 20");
  }

  @Test
  void deleteOfStagedRowsHasOnlyTheirKeysInItsLogEntry() {
    insertRows("files SELECT 1, id", 200);
    recordMutations();

    client.query("DELETE FROM files WHERE workspace_id = 1");

    assertThat(maxMutationBytes).isLessThan(ROW_BYTES);
    assertThat(countRows("files")).isZero();
  }

  @Test
  void updateWithoutASlotDoesNotLogItsOldRows() {
    insertRows("files SELECT 1, id", 200);

    client.query("UPDATE files SET body = NULL WHERE workspace_id = 1");

    assertThat(countRows("files WHERE body IS NULL")).isEqualTo(200);
  }

  @Test
  void deleteByKeysInManyPartitionsIsLimitedOnEachNode() {
    client.query("INSERT INTO tasks VALUES (1, 1)");
    insertRows("attachments SELECT id, 1", 600);

    SqlResult result = client.awaitResult(formatDelete(1, 600));

    assertThat(result.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(countRows("attachments")).isEqualTo(600);
  }

  @Test
  void concurrentDeletesThatFitOnlyAloneAllCommit() {
    client.query("INSERT INTO tasks VALUES (1, 1)");
    insertRows("attachments SELECT id, 1", 540);

    List<SqlResult> results =
        simulation.await(
            Promise.all(
                IntStream.range(0, 3)
                    .mapToObj(
                        index -> cluster.connect(index).execute(formatDelete(180 * index + 1, 180)))
                    .toList()));

    results.forEach(SqlResult::requireSuccess);
    assertThat(countRows("attachments")).isZero();
  }

  private static String formatDelete(int firstId, int rowCount) {
    return IntStream.range(firstId, firstId + rowCount)
        .mapToObj(String::valueOf)
        .collect(Collectors.joining(",", "DELETE FROM attachments WHERE id IN (", ")"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void treeOfWideRowsInManyPartitionsTakesSteps(boolean hasSlot) {
    client.query("INSERT INTO tasks VALUES (1, 1)");
    insertRows("attachments SELECT id, 1", 150);
    createSlotIf(hasSlot);
    recordMutations();

    client.query("DELETE FROM workspaces WHERE id = 1");

    assertThat(countRows("attachments")).isZero();
    assertThat(stepBatchCount).isPositive();
    assertThat(preparedBytes / SimulatedCluster.REPLICA_COUNT).isLessThan(12L << 20);
  }

  @Test
  void treeWithManyChildTablesTakesSteps() {
    for (int index = 0; index < 40; index++) {
      client.query(
          "CREATE TABLE details_%d (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE)"
              .formatted(index));
    }
    client.query("INSERT INTO tasks SELECT generate_series(1, 2000), 1");
    simulation.runFor(1_000);
    recordMutations();

    client.query("DELETE FROM workspaces WHERE id = 1");

    assertThat(countRows("tasks")).isZero();
    assertThat(stepBatchCount).isPositive();
    assertThat(preparedBytes).isZero();
  }

  @Test
  void wideParentWithWideColocatedChildrenIsDeletedBesideASlot() {
    client.query("UPDATE workspaces SET logo = repeat('x', 5000000)");
    for (int id = 1; id <= 3; id++) {
      client.query("INSERT INTO files VALUES (1, %d, repeat('x', 5000000))".formatted(id));
    }
    createSlotIf(true);
    recordMutations();

    client.query("DELETE FROM workspaces WHERE id = 1");

    assertThat(countRows("files")).isZero();
    assertThat(maxMutationBytes).isBetween(10_000_000L, 10_100_000L);
  }

  @Test
  void subtreesOfManyRootsAreCopiedWithinTheirPool() {
    client.query("INSERT INTO workspaces SELECT generate_series(2, 40)");
    for (int id = 1; id <= 40; id++) {
      client.query(
          "INSERT INTO files SELECT %d, generate_series(1, 1100), repeat('x', 500)".formatted(id));
    }
    client.query(
        "UPDATE files SET body = repeat('y', 2000000) WHERE workspace_id = 7 AND id IN (1, 2, 900)");
    long[] peaks = new long[2];

    Promise<SqlResult> result = client.execute("DELETE FROM workspaces");
    simulation.runUntil(
        () -> {
          for (MemoryBudget budget : listBudgets()) {
            MemoryBudget.Usage usage = budget.getUsage(MemoryClass.SUBTREE_COPIES);
            peaks[0] = Math.max(peaks[0], usage.reservedBytes());
            peaks[1] = Math.max(peaks[1], usage.waiterCount());
          }
          return result.isDone();
        });

    result.getValue().requireSuccess();
    assertThat(peaks[0]).as("reserved bytes").isBetween(1L, 11L << 20);
    assertThat(peaks[1]).as("waiters").isPositive();
    assertThat(countRows("files")).isZero();
    client.query(
        "SELECT kindb.undo_delete(delete_id, true) FROM (SELECT delete_id FROM kindb.deletes LIMIT 1) newest");
    assertThat(client.query("SELECT count(*), sum(length(body)) FROM files"))
        .hasToString("[[44000, %d]]".formatted(43_997 * 500 + 6_000_000));
  }

  /** {@code target} is a table, and a SELECT of the columns before its body. */
  private void insertRows(String target, int rowCount) {
    for (int firstId = 1; firstId <= rowCount; firstId += 10) {
      client.query(
          "INSERT INTO %s, repeat('x', %d) FROM generate_series(%d, %d) id"
              .formatted(target, ROW_BYTES, firstId, firstId + 9));
    }
    simulation.runFor(1_000);
  }

  private void createSlotIf(boolean hasSlot) {
    if (hasSlot) {
      client.query("CREATE PUBLICATION everything FOR ALL TABLES");
      client.query("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')");
    }
  }

  private void recordMutations() {
    cluster.addEffectListener(
        effect -> {
          switch (effect) {
            case Effect.Commit commit -> measureMutation(commit.mutation());
            case Effect.Prepare prepare ->
                preparedBytes += measureMutation(prepare.content().readMutation());
            case Effect.Mutate mutate -> {
              measureMutation(mutate.mutation());
              stepBatchCount += mutate.cascadeId() == null ? 0 : 1;
            }
            default -> {}
          }
        });
  }

  /** Returns the encoded size, and checks that admission has counted all of it. */
  private int measureMutation(Mutation mutation) {
    var writer = new ByteWriter();
    MUTATION_CODEC.write(writer, mutation);
    assertThat(mutation.estimateEncodedBytes()).isGreaterThanOrEqualTo(writer.getSize());
    maxMutationBytes = Math.max(maxMutationBytes, writer.getSize());
    return writer.getSize();
  }

  private List<MemoryBudget> listBudgets() {
    return IntStream.range(0, cluster.getNodeCount())
        .mapToObj(index -> cluster.getMachine(index).getProcess().getMemoryBudget())
        .toList();
  }
}
