package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.PartitionHost;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tombstones in the heaps have a bound that does not depend on the deleted rows. */
class CascadeMemoryTest {
  private static final int NODE_COUNT = 3;
  private static final int ROW_COUNT = 6_000;
  private static final long MEMORY_BUDGET_BYTES = 4 << 20;

  /** In all replicas together. Without a bound, each has nearly {@link #ROW_COUNT}. */
  private static final int MAX_TOMBSTONE_COUNT = 6_000;

  /** Only a lack of memory then spills a tombstone, however deep it is. */
  private static final CascadeThresholds UNDETACHED_THRESHOLDS =
      new CascadeThresholds(
          CascadeThresholds.DEFAULT.maxLocalCost(),
          CascadeThresholds.DEFAULT.minSubtreeRowCount(),
          CascadeThresholds.DEFAULT.maxPointRemovalCount(),
          CascadeThresholds.DEFAULT.memoryLimitBytes(),
          /* minDetachedDepth= */ Integer.MAX_VALUE,
          /* minDetachedRowsPerPartition= */ 0,
          CascadeThresholds.DEFAULT.minBatchedWidth());

  private SimulatedCluster cluster;
  private Simulation simulation;
  private int peakTombstoneCount;

  @ParameterizedTest
  @CsvSource({"1, 30, false", "1, 10, true", "1, 6000, false", "12, 10, false", "12, 10, true"})
  void tombstonesAreBounded(int workspaceCount, int threadLength, boolean hasTwoPaths) {
    loadComments(workspaceCount, threadLength, hasTwoPaths);
    sampleTombstoneCount();

    List<Promise<SqlResult>> deletes =
        IntStream.range(0, workspaceCount).mapToObj(this::startDelete).toList();

    simulation.await(Promise.all(deletes)).forEach(SqlResult::requireSuccess);
    assertThat(countComments()).isZero();
    assertThat(peakTombstoneCount).isLessThan(MAX_TOMBSTONE_COUNT);
    assertCompletion();
  }

  @Test
  void spilledTombstonesSurviveCrashesAndReserveTheirKeys() {
    loadComments(1, 30, /* hasTwoPaths= */ false);
    startDelete(0);
    SimulatedConnection connection = cluster.connect(0);
    // The first comment of the last thread is deleted after the budget is used up.
    int lastThreadId = ROW_COUNT - 30;
    while (!connection.query("SELECT 1 FROM comments WHERE id = " + lastThreadId).isEmpty()) {
      simulation.runFor(1);
    }
    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.crashNode(index);
      cluster.startNode(index);
    }
    cluster.waitUntilReady();

    cluster.connect(1).query("INSERT INTO comments VALUES (%d)".formatted(lastThreadId));

    assertThat(cluster.connect(2).query("SELECT id FROM comments WHERE id >= " + lastThreadId))
        .hasSize(1);
    cluster.connect(1).query("DELETE FROM comments WHERE id = " + lastThreadId);
    assertCompletion();
  }

  @Test
  void schemaChangeWaitsForSpilledTombstones() {
    loadComments(1, 30, /* hasTwoPaths= */ false);
    SimulatedConnection connection = cluster.connect(0);
    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM workspaces");

    connection.query("ALTER TABLE comments DROP CONSTRAINT comments_reply_to_fkey");

    assertCompletion();
  }

  @Test
  void restartWithLessMemorySpillsTheInheritedTombstones() {
    loadComments(1, 30, /* hasTwoPaths= */ false);
    restartNodes(1_024 * MEMORY_BUDGET_BYTES);
    startDelete(0);
    simulation.runUntil(() -> countTombstones() > 2 * MAX_TOMBSTONE_COUNT);

    restartNodes(MEMORY_BUDGET_BYTES);

    simulation.runUntil(() -> countTombstones() < MAX_TOMBSTONE_COUNT);
    assertThat(countComments()).isPositive();
    assertCompletion();
  }

  @Test
  void deletesAreRefusedWhileUnfinishedRootsFillTheirMemory() {
    loadComments(1, 2, /* hasTwoPaths= */ false);
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? 600_000
                : 0);
    SimulatedConnection connection = cluster.connect(0);
    connection.query("SET cascade_wait = 0");

    SqlState state = SqlState.SUCCESSFUL_COMPLETION;
    for (int firstId = ROW_COUNT;
        firstId < 4 * ROW_COUNT && state == SqlState.SUCCESSFUL_COMPLETION;
        firstId += 1_000) {
      insertComments(connection, firstId, "NULL", 2);
      state =
          connection
              .awaitResult("DELETE FROM comments WHERE reply_to IS NULL AND id >= " + firstId)
              .getSqlState();
    }

    assertThat(state).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void stalledRootsDoNotBlockDeletesInAvailablePartitions() {
    cluster = SimulatedCluster.startWithOneLoop(0, NODE_COUNT, 12);
    simulation = cluster.getSimulation();
    restartNodes(MEMORY_BUDGET_BYTES);
    SimulatedConnection connection = cluster.connect(0);
    connection.query(
        """
        CREATE TABLE parents (shard int, id int, PRIMARY KEY (shard, id));
        CREATE TABLE children (shard int, id int, parent_shard int, PRIMARY KEY (shard, id),
          FOREIGN KEY (parent_shard, id) REFERENCES parents ON DELETE CASCADE)""");
    connection.query("INSERT INTO parents SELECT 0, generate_series(0, 1200)");
    connection.query("INSERT INTO children SELECT 1, generate_series(1, 1200), 0");
    connection.query("INSERT INTO children VALUES (2, 0, 0)");

    assertStalledDeletesLeaveAReserve(connection, "children", 1_000);
  }

  /** Every parent but the one with id 0 has a descendant in shard 1 of {@code table}. */
  private void assertStalledDeletesLeaveAReserve(
      SimulatedConnection connection, String table, int timeoutMillis) {
    var unavailablePartitionId = new AtomicInteger();
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.Prepare) {
            unavailablePartitionId.compareAndSet(0, envelope.partitionId());
          }
        });
    connection.query("INSERT INTO %s VALUES (1, -1)".formatted(table));
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.partitionId() == unavailablePartitionId.get()
                ? 600_000
                : 0);
    connection.query("SET cascade_wait = 0; SET statement_timeout = " + timeoutMillis);
    String delete = "DELETE FROM parents WHERE shard = 0 AND id = ";
    connection.query(delete + 1);
    simulation.runFor(10_000);
    SqlState state = SqlState.SUCCESSFUL_COMPLETION;
    for (int id = 2; id <= 1_200 && state == SqlState.SUCCESSFUL_COMPLETION; id++) {
      state = connection.awaitResult(delete + id).getSqlState();
    }
    assertThat(state).isEqualTo(SqlState.QUERY_CANCELED);

    assertThat(connection.awaitResult(delete + 0).getSqlState())
        .isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void rootsThatStallAtAGrandchildDoNotBlockDeletesInAvailablePartitions() {
    cluster = SimulatedCluster.startWithOneLoop(0, NODE_COUNT, 12);
    simulation = cluster.getSimulation();
    restartNodes(MEMORY_BUDGET_BYTES);
    SimulatedConnection connection = cluster.connect(0);
    connection.query(
        """
        CREATE TABLE parents (shard int, id int, PRIMARY KEY (shard, id));
        CREATE TABLE children (shard int, id int, parent_shard int, PRIMARY KEY (shard, id),
          FOREIGN KEY (parent_shard, id) REFERENCES parents ON DELETE CASCADE);
        CREATE TABLE leaves (shard int, id int, parent_shard int, PRIMARY KEY (shard, id),
          FOREIGN KEY (parent_shard, id) REFERENCES children ON DELETE CASCADE)""");
    connection.query("INSERT INTO parents SELECT 0, generate_series(0, 1200)");
    connection.query("INSERT INTO children SELECT 2, generate_series(0, 1200), 0");
    connection.query("INSERT INTO leaves SELECT 1, generate_series(1, 1200), 2");

    assertStalledDeletesLeaveAReserve(connection, "leaves", 5_000);
  }

  private void loadComments(int workspaceCount, int threadLength, boolean hasTwoPaths) {
    cluster = SimulatedCluster.startWithOneLoop(0, NODE_COUNT, 12, UNDETACHED_THRESHOLDS);
    simulation = cluster.getSimulation();
    TreeDeleteSwitch.disableTreeDeletes(simulation);
    SimulatedConnection connection = cluster.connect(0);
    connection.query("CREATE TABLE workspaces (id int PRIMARY KEY)");
    connection.query(
        """
        CREATE TABLE comments (id int PRIMARY KEY,
          workspace_id int REFERENCES workspaces ON DELETE CASCADE,
          reply_to int REFERENCES comments ON DELETE CASCADE)""");
    connection.query(
        "INSERT INTO workspaces SELECT generate_series(0, %d)".formatted(workspaceCount - 1));
    String workspaceId =
        "CASE WHEN %b OR n %% %d = 0 THEN n / %d %% %d END"
            .formatted(hasTwoPaths, threadLength, threadLength, workspaceCount);
    for (int firstId = 0; firstId < ROW_COUNT; firstId += 1_000) {
      insertComments(connection, firstId, workspaceId, threadLength);
    }
    restartNodes(MEMORY_BUDGET_BYTES);
  }

  private static void insertComments(
      SimulatedConnection connection, int firstId, String workspaceId, int threadLength) {
    connection.query(
        """
        INSERT INTO comments SELECT n, %s, CASE WHEN n %% %d > 0 THEN n - 1 END
        FROM generate_series(%d, %d) n"""
            .formatted(workspaceId, threadLength, firstId, firstId + 999));
  }

  private void restartNodes(long memoryBudgetBytes) {
    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.killNode(index);
      cluster.getMachine(index).setMemoryBudgetBytes(memoryBudgetBytes);
    }
    IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  private Promise<SqlResult> startDelete(int workspaceId) {
    return cluster
        .connect(workspaceId % NODE_COUNT)
        .execute("DELETE FROM workspaces WHERE id = " + workspaceId);
  }

  private void sampleTombstoneCount() {
    peakTombstoneCount = Math.max(peakTombstoneCount, countTombstones());
    simulation.schedule(5, this::sampleTombstoneCount);
  }

  private int countTombstones() {
    return cluster.listBacklogs().stream().mapToInt(PartitionHost.Backlog::tombstoneCount).sum();
  }

  private int countComments() {
    return cluster.connect(0).query("SELECT id FROM comments").size();
  }

  private void assertCompletion() {
    simulation.runUntil(() -> countTombstones() == 0, 60_000);
    assertThat(countComments()).isZero();
    assertThat(cluster.connect(0).query("SELECT * FROM kindb.check")).isEmpty();
    assertThat(cluster.listAbandonedRelationIds()).isEmpty();
  }
}
