package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Work on more wide rows than a node's budget of 64 MiB holds gets its result, stays within the
 * budget, and returns all memory.
 */
class WideRowTest extends TwoClientTestBase {
  private static final int ROW_COUNT = 160;
  private static final int ROW_BYTES = 250_000;

  private final Map<MemoryClass, Long> peakBytes = new EnumMap<>(MemoryClass.class);
  private long peakScanBytes;

  @BeforeEach
  void createTables() {
    client.query("CREATE TABLE users (id bigint PRIMARY KEY)");
    client.query(
        "CREATE TABLE files (id bigint PRIMARY KEY, view_count int, body text,"
            + " owner_id bigint REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)");
    client.query("INSERT INTO users VALUES (1)");
  }

  @AfterEach
  void verifyMemoryIsReturned() {
    simulation.runFor(1_000);
    EnumSet.complementOf(EnumSet.of(MemoryClass.SNAPSHOTS)).forEach(this::assertNoReservation);
    for (MemoryUse use : MemoryUse.values()) {
      assertThat(listBudgets())
          .as("the accounts of %s in idle sessions", use)
          .allMatch(budget -> budget.getUsage(use).reservedBytes() <= 16 << 10);
    }
    // A leader retains a state for 3 s after the last barrier.
    simulation.runFor(3_000);
    assertNoReservation(MemoryClass.SNAPSHOTS);
  }

  private void assertNoReservation(MemoryClass memoryClass) {
    assertThat(listBudgets())
        .as("the reservations of %s", memoryClass)
        .allMatch(budget -> budget.getUsage(memoryClass).reservedBytes() == 0);
  }

  @Test
  void setNullRewritesChildrenInBatchesOfBoundedSize() {
    insertFiles(ROW_COUNT);

    assertSetNullBatchesAreBounded();
  }

  @Test
  void blockReadsANulledChildThatAnAddedDefaultTakesPastTheRowLimit() {
    SimulatedConnection session = createOversizedChild();
    String query = "SELECT id FROM files WHERE owner_id IS NULL AND length(template) = 100000";

    session.query("BEGIN; DELETE FROM users");
    assertThat(session.query(query)).hasSize(1);
    session.query("COMMIT");

    assertThat(session.query(query)).hasSize(1);
  }

  @Test
  void migrationNullsAChildThatAnAddedDefaultTakesPastTheRowLimit() {
    SimulatedConnection session = createOversizedChild();

    assertThat(
            session
                .awaitResult(
                    "DELETE FROM users; SELECT id FROM files; ALTER TABLE files ADD rank int")
                .error())
        .isNull();
    assertThat(
            session.query(
                "SELECT rank FROM files WHERE owner_id IS NULL AND length(template) = 100000"))
        .hasSize(1);
  }

  @Test
  void setNullBatchesCountTheDefaultsOfAddedColumns() {
    client.query("INSERT INTO files SELECT generate_series(1, %d), 0, '', 1".formatted(ROW_COUNT));
    client.query(
        "ALTER TABLE files ADD template text DEFAULT '%s'".formatted("x".repeat(ROW_BYTES)));

    assertSetNullBatchesAreBounded();
  }

  private void assertSetNullBatchesAreBounded() {
    var entrySizes = new ArrayList<Integer>();
    cluster.addEffectListener(
        effect -> {
          if (effect instanceof Effect.Mutate mutate) {
            entrySizes.add(
                (int)
                    mutate.mutation().writes().stream()
                        .filter(Write.PutRow.class::isInstance)
                        .count());
          }
        });

    awaitResults(List.of(client.execute("DELETE FROM users")));

    assertThat(countRows("files WHERE owner_id IS NULL")).isEqualTo(ROW_COUNT);
    assertThat(Collections.max(entrySizes)).isEqualTo(Math.ceilDiv(1 << 20, ROW_BYTES));
    assertThat(peakBytes.get(MemoryClass.CASCADES)).isBetween(1L, 10L << 20);
  }

  @Test
  void setNullThatNeedsTransactionsRunsFewAtATime() {
    client.query("CREATE INDEX ON files (view_count, owner_id)");
    insertFiles(ROW_COUNT);

    awaitResults(List.of(client.execute("DELETE FROM users")));

    assertThat(peakBytes.get(MemoryClass.CASCADE_WRITES)).isBetween(1L, 10L << 20);
    assertThat(peakBytes.get(MemoryClass.READS)).isLessThanOrEqualTo(10L << 20);
    assertThat(countRows("files WHERE owner_id IS NULL")).isEqualTo(ROW_COUNT);
  }

  @Test
  void patchesOfOneRowWaitForMemory() {
    insertFiles(1);

    executeConcurrently(100, "UPDATE files SET view_count = view_count + 1 WHERE id = 1");

    assertThat(client.query("SELECT view_count FROM files")).containsExactly(List.of(100L));
    assertThat(peakBytes.get(MemoryClass.COMMITS)).isBetween(1L, 6L << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, body FROM files",
        "SELECT id, body FROM files ORDER BY id",
        "SELECT id, body FROM files ORDER BY id DESC",
        "SELECT id, body FROM files WHERE owner_id = 1",
        "SELECT id, body FROM files WHERE view_count >= 0 ORDER BY view_count LIMIT 5000",
        "SELECT f.id, body FROM users u JOIN files f ON f.owner_id = u.id",
      })
  void scanReturnsRowsOfAnyWidthInSmallRounds(String query) {
    client.query("CREATE INDEX ON files (view_count)");
    insertFiles(ROW_COUNT);
    client.query("UPDATE files SET body = repeat('y', 3000000) WHERE id IN (7, 8)");
    client.query("INSERT INTO files SELECT g, 0, 'z', 1 FROM generate_series(1001, 3000) g");

    List<List<@Nullable Object>> rows = executeConcurrently(1, query).getFirst().rows();

    List<Long> ids = rows.stream().map(row -> (Long) row.getFirst()).toList();
    assertThat(ids).hasSize(ROW_COUNT + 2_000).doesNotHaveDuplicates();
    assertThat(rows.stream().mapToLong(row -> ((String) row.getLast()).length()).sum())
        .isEqualTo((ROW_COUNT - 2L) * ROW_BYTES + 6_000_000 + 2_000);
    if (query.contains("ORDER BY id")) {
      assertThat(query.endsWith("DESC") ? ids.reversed() : ids).isSorted();
    }
    assertThat(peakBytes.get(MemoryClass.READS)).isBetween(1L, 5L << 20);
    assertThat(peakScanBytes).isLessThan(8L << 20);
  }

  @Test
  void concurrentReadsOfOneRowWaitForMemory() {
    insertFiles(1);
    client.query("UPDATE files SET body = repeat('y', 3000000)");

    assertThat(executeConcurrently(60, "SELECT length(body) FROM files WHERE id = 1"))
        .allMatch(result -> result.rows().equals(List.of(List.of(3_000_000L))));
    assertThat(peakBytes.get(MemoryClass.READS)).isBetween(1L, 12L << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM files",
        "UPDATE files SET body = ''",
        "SELECT rank() OVER (ORDER BY body) FROM files",
        "UPDATE users SET id = 2",
      })
  void statementThatMustHoldAllRowsIsRefused(String sql) {
    insertFiles(ROW_COUNT);

    assertThat(client.awaitResult(sql).getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(countRows("files WHERE owner_id = 1 AND body <> ''")).isEqualTo(ROW_COUNT);
  }

  @Test
  void blocksWaitForTheLockOfAWideRowAndSeeItsNewestVersion() {
    insertFiles(1);

    List<SqlResult> results =
        executeConcurrently(
            20,
            "BEGIN; SELECT id FROM files FOR UPDATE; UPDATE files SET body = body || 'y' WHERE id = 1; COMMIT");

    assertThat(results).allMatch(result -> result.error() == null);
    assertThat(client.query("SELECT length(body) FROM files"))
        .containsExactly(List.of(ROW_BYTES + 20L));
  }

  @Test
  void schemaChangesReadRowsOfAnyWidth() {
    insertFiles(ROW_COUNT);
    client.query("UPDATE files SET body = repeat('y', 3000000) WHERE id IN (7, 8)");

    executeConcurrently(1, "CREATE INDEX ON files (view_count)").getFirst().requireSuccess();
    SqlResult unique = executeConcurrently(1, "CREATE UNIQUE INDEX ON files (owner_id)").getFirst();

    assertThat(countRows("files WHERE view_count = 0")).isEqualTo(ROW_COUNT);
    assertThat(unique.getSqlState()).isEqualTo(SqlState.UNIQUE_VIOLATION);
    assertThat(peakBytes.get(MemoryClass.READS)).isBetween(1L, 18L << 20);
  }

  @Test
  void antiJoinReleasesTheRowsThatItAbandons() {
    client.query("INSERT INTO users SELECT generate_series FROM generate_series(2, 1001)");
    client.query("INSERT INTO files VALUES (1, 0, repeat('x', 50000), 1)");

    assertThat(
            countRows(
                "users u WHERE NOT EXISTS (SELECT FROM files f"
                    + " WHERE f.owner_id = u.id / u.id AND length(body) > u.id)"))
        .isZero();
  }

  private void insertFiles(int rowCount) {
    for (int first = 1; first <= rowCount; first += 10) {
      client.query(
          "INSERT INTO files SELECT g, 0, repeat('x', %d), 1 FROM generate_series(%d, %d) g"
              .formatted(ROW_BYTES, first, Math.min(rowCount, first + 9)));
    }
  }

  private List<SqlResult> executeConcurrently(int clientCount, String sql) {
    List<SimulatedConnection> connections =
        IntStream.range(0, clientCount).mapToObj(index -> cluster.connect(index % 3)).toList();
    return awaitResults(connections.stream().map(connection -> connection.execute(sql)).toList());
  }

  /** Records the peak of each class on any node meanwhile. */
  private List<SqlResult> awaitResults(List<Promise<SqlResult>> results) {
    Promise<List<SqlResult>> all = Promise.all(results);
    List<MemoryBudget> budgets = listBudgets();
    simulation.runUntil(
        () -> {
          for (MemoryClass memoryClass : MemoryClass.values()) {
            budgets.forEach(
                budget ->
                    peakBytes.merge(
                        memoryClass, budget.getUsage(memoryClass).reservedBytes(), Math::max));
          }
          for (MemoryBudget budget : budgets) {
            peakScanBytes =
                Math.max(peakScanBytes, budget.getUsage(MemoryUse.SCANS).reservedBytes());
          }
          return all.isDone();
        });
    return all.getValue();
  }

  private List<MemoryBudget> listBudgets() {
    return IntStream.range(0, cluster.getNodeCount())
        .mapToObj(index -> cluster.getMachine(index).getProcess().getMemoryBudget())
        .toList();
  }

  /** Restarts the nodes, and returns a new session. */
  private SimulatedConnection createOversizedChild() {
    // A budget of 64 MiB does not admit a transaction that updates a row of 8 MiB.
    for (int index = 0; index < 3; index++) {
      cluster.killNode(index);
      cluster.getMachine(index).setMemoryBudgetBytes(256 << 20);
      cluster.startNode(index);
    }
    cluster.waitUntilReady();
    simulation.runFor(10_000);
    var session = cluster.connect(0);
    session.query("INSERT INTO files VALUES (1, 0, repeat('x', 8300000), 1)");
    session.query("ALTER TABLE files ADD template text DEFAULT repeat('y', 100000)");
    return session;
  }
}
