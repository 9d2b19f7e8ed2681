package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.SqlState;
import io.kindb.partition.PartitionHost;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.DeleteLog;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Bytes;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queues, batches and pages of keys are bounded in bytes, however long the keys are. */
class LongKeyTest {
  private static final int NODE_COUNT = 3;
  private static final long SMALL_BUDGET_BYTES = 16 << 20;
  private static final long MAX_BATCH_BYTES = 2 << 20;
  private static final String LONG_TEXT = "x".repeat(8_000);

  private SimulatedCluster cluster;
  private Simulation simulation;
  private SimulatedConnection connection;

  /** The most key bytes in one effect. */
  private long peakBatchBytes;

  @Test
  void staleEntriesFitTheHeapOfEachReplicaAndSurviveRestarts() {
    startCluster(4);
    createLinks("CASCADE", 1_200);
    addDefaultAndIndexes("id, url", 1);
    restartWithBudget(SMALL_BUDGET_BYTES);
    simulation.setCallDelay(request -> isRemoval(request) ? 600_000 : 0);

    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM workspaces");
    simulation.runFor(10_000);
    assertStaleEntriesFit();
    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();
    restartWithBudget(SMALL_BUDGET_BYTES);
    assertStaleEntriesFit();
    simulation.setCallDelay(_ -> 0);

    simulation.runUntil(
        () ->
            cluster.listBacklogs().stream()
                .allMatch(backlog -> backlog.staleEntryCount() + backlog.tombstoneCount() == 0));
    assertThat(connection.query("SELECT FROM links")).isEmpty();
    assertThat(cluster.listStoredRelationIds())
        .allMatch(id -> id == DeleteLog.RELATION_ID || (id >= 0 && id < Catalog.INITIAL.nextId()));
  }

  @Test
  void queuedStepsPauseAtTheLimitOfStaleEntries() {
    startCluster(4);
    createLinks("CASCADE", 3_000);
    connection.query("ALTER TABLE links ADD url text DEFAULT '%s'".formatted("x".repeat(200)));
    createIndexes("id, url", 12);
    restartWithBudget(SMALL_BUDGET_BYTES);
    simulation.setCallDelay(request -> isRemoval(request) ? 600_000 : 0);

    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM workspaces");
    simulation.runFor(10_000);
    assertStaleEntriesFit();
    simulation.setCallDelay(_ -> 0);

    simulation.runUntil(
        () -> cluster.listBacklogs().stream().allMatch(backlog -> backlog.tombstoneCount() == 0));
    assertThat(connection.query("SELECT FROM links")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL"})
  void stepsCountTheirIndexEntries(String action) {
    startCluster(2);
    createLinks(action, 200);
    addDefaultAndIndexes("id, url, workspace_id", 8);

    assertBatchesFit("DELETE FROM workspaces");
    assertThat(connection.query("SELECT FROM links WHERE workspace_id IS NOT NULL")).isEmpty();
  }

  @Test
  void cascadeReadsFewLongPrimaryKeysAtOnce() {
    startCluster(1);
    createLinks("CASCADE", 800);
    addDefaultAndIndexes("", 0);
    connection.query("ALTER TABLE links DROP CONSTRAINT links_pkey, ADD PRIMARY KEY (id, url)");
    var sentKeyBytes = new AtomicLong();
    simulation.setCallDelay(
        request -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.ApplySteps steps) {
            sentKeyBytes.addAndGet((long) steps.steps().count() * LONG_TEXT.length());
            return 600_000;
          }
          return 0;
        });

    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM workspaces");
    simulation.runFor(500);

    assertThat(sentKeyBytes.get()).isBetween(1L, MAX_BATCH_BYTES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE links DROP CONSTRAINT links_pkey, ADD PRIMARY KEY (id, url)",
        "DROP TABLE links"
      })
  void schemaChangesCountTheirKeys(String statement) {
    startCluster(1);
    createLinks("CASCADE", 190);
    addDefaultAndIndexes("id, url", 4);

    assertBatchesFit(statement);
  }

  @Test
  void batchesOfWideFillDoNotRefuseEachOther() {
    startCluster(2);
    createLinks("CASCADE", 1_024);
    restartWithBudget(48 << 20);

    connection.query("BEGIN");
    connection.query("ALTER TABLE links ADD url text");
    connection.query("CREATE INDEX ON links (url)");
    connection.query("UPDATE links SET url = id || repeat('x', 8000)");
    connection.query("COMMIT");

    assertThat(connection.query("SELECT FROM links WHERE url IS NULL")).isEmpty();
  }

  @Test
  void lockingReadCountsLongPrimaryKeys() {
    startCluster(1);
    createLinks("CASCADE", 600);
    addDefaultAndIndexes("", 0);
    connection.query("ALTER TABLE links DROP CONSTRAINT links_pkey, ADD PRIMARY KEY (id, url)");
    restartWithBudget(SMALL_BUDGET_BYTES);

    connection.query("BEGIN");
    List<SqlResult> results =
        IntStream.range(0, 6)
            .mapToObj(
                group ->
                    connection.awaitResult(
                        "SELECT FROM links WHERE id %% 6 = %d FOR UPDATE".formatted(group)))
            .toList();

    results.subList(0, 3).forEach(SqlResult::requireSuccess);
    assertThat(results).anyMatch(result -> result.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  private void startCluster(int partitionCount) {
    cluster = SimulatedCluster.startWithOneLoop(1, NODE_COUNT, partitionCount);
    simulation = cluster.getSimulation();
    connection = cluster.connect(0);
  }

  private void restartWithBudget(long budgetBytes) {
    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.killNode(index);
      cluster.getMachine(index).setMemoryBudgetBytes(budgetBytes);
      cluster.startNode(index);
    }
    cluster.waitUntilReady();
    connection = cluster.connect(0);
  }

  private void createLinks(String action, int rowCount) {
    connection.query("CREATE TABLE workspaces (id int PRIMARY KEY)");
    connection.query("INSERT INTO workspaces VALUES (1)");
    connection.query(
        """
        CREATE TABLE links (
          shard int, id int, workspace_id int REFERENCES workspaces ON DELETE %s, PRIMARY KEY (shard, id))
        """
            .formatted(action));
    connection.query(
        "INSERT INTO links SELECT 1, n, 1 FROM generate_series(1, %d) n".formatted(rowCount));
  }

  /** The stored rows stay small, and each of their entries has 8 kB. */
  private void addDefaultAndIndexes(String columns, int indexCount) {
    connection.query("ALTER TABLE links ADD url text DEFAULT '%s'".formatted(LONG_TEXT));
    createIndexes(columns, indexCount);
  }

  private void createIndexes(String columns, int indexCount) {
    for (int index = 0; index < indexCount; index++) {
      connection.query("CREATE INDEX ON links (%s)".formatted(columns));
    }
  }

  private void assertStaleEntriesFit() {
    List<Long> sizes =
        cluster.listBacklogs().stream().map(PartitionHost.Backlog::staleEntryHeapBytes).toList();
    assertThat(sizes).allSatisfy(size -> assertThat(size).isBetween(1L, SMALL_BUDGET_BYTES / 4));
  }

  private void assertBatchesFit(String statement) {
    cluster.addEffectListener(
        effect -> peakBatchBytes = Math.max(peakBatchBytes, Bytes.sumLengths(listKeys(effect))));

    connection.query(statement);
    simulation.runFor(10_000);

    assertThat(peakBatchBytes).isLessThan(MAX_BATCH_BYTES);
  }

  private static List<byte[]> listKeys(Effect effect) {
    return switch (effect) {
      case Effect.Commit commit -> listKeys(commit.mutation().writes());
      case Effect.Mutate mutate -> listKeys(mutate.mutation().writes());
      case Effect.Prepare prepare -> listKeys(prepare.content().readMutation().writes());
      case Effect.Cleanup cleanup -> cleanup.keys();
      default -> List.of();
    };
  }

  private static List<byte[]> listKeys(List<Write> writes) {
    return writes.stream().map(Write::key).toList();
  }

  private static boolean isRemoval(Object request) {
    return request instanceof PartitionRequest.Envelope envelope
        && envelope.request() instanceof PartitionRequest.RemoveEntries;
  }
}
