package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Work on more wide rows than a node's budget of 64 MiB holds gets its result, stays within the
 * budget, and returns all memory.
 */
class WideRowTest extends TwoClientTestBase {
  private static final int ROW_COUNT = 160;
  private static final int ROW_BYTES = 250_000;

  private final Map<MemoryClass, Long> peakBytes = new EnumMap<>(MemoryClass.class);

  @BeforeEach
  void createTables() {
    client.query("CREATE TABLE users (id bigint PRIMARY KEY)");
    client.query(
        "CREATE TABLE files (id bigint PRIMARY KEY, view_count int, body text,"
            + " owner_id bigint REFERENCES users ON DELETE SET NULL)");
    client.query("INSERT INTO users VALUES (1)");
  }

  @AfterEach
  void verifyMemoryIsReturned() {
    simulation.runFor(1_000);
    for (MemoryClass memoryClass : MemoryClass.values()) {
      assertThat(listBudgets())
          .as("the reservations of %s", memoryClass)
          .allMatch(budget -> budget.getUsage(memoryClass).reservedBytes() == 0);
    }
  }

  @Test
  void setNullRewritesChildrenInBatchesOfBoundedSize() {
    insertFiles(ROW_COUNT);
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

    assertThat(peakBytes.get(MemoryClass.READS)).isBetween(1L, 10L << 20);
    assertThat(countRows("files WHERE owner_id IS NULL")).isEqualTo(ROW_COUNT);
  }

  @Test
  void patchesOfOneRowWaitForMemory() {
    insertFiles(1);

    executeConcurrently(100, "UPDATE files SET view_count = view_count + 1 WHERE id = 1");

    assertThat(client.query("SELECT view_count FROM files")).containsExactly(List.of(100L));
    assertThat(peakBytes.get(MemoryClass.COMMITS)).isBetween(1L, 6L << 20);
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
          return all.isDone();
        });
    return all.getValue();
  }

  private List<MemoryBudget> listBudgets() {
    return IntStream.range(0, cluster.getNodeCount())
        .mapToObj(index -> cluster.getMachine(index).getProcess().getMemoryBudget())
        .toList();
  }
}
