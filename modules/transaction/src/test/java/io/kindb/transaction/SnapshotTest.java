package io.kindb.transaction;

import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.insertRows;
import static io.kindb.transaction.Statements.selectRange;
import static io.kindb.transaction.Statements.selectRows;
import static io.kindb.transaction.Statements.setColumn;
import static io.kindb.transaction.Statements.updateColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Index;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.transaction.ScanRange.Bound;
import io.kindb.transaction.ScanRange.Order;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans, and the snapshot that they read (I6). Item {@code n} starts with rank {@code n % 10}. */
class SnapshotTest extends IntegrityTestBase {
  private static final int ITEM_COUNT = 40;
  private static final List<Integer> ALL_IDS =
      IntStream.rangeClosed(1, ITEM_COUNT).boxed().toList();

  @BeforeEach
  void loadItems() {
    startCluster(
        new CatalogBuilder()
            .addTable("items", "rank")
            .addIndex("items", "rank", Index.Kind.SECONDARY));
    client.execute(insertRows("items", ITEM_COUNT, number -> new Integer[] {number, number % 10}));
  }

  @Test
  void indexScanMergesOwnWritesInOrderAndExcludesNull() {
    client.begin();
    client.execute(setColumn("items", 19, "rank", 0));
    client.execute(setColumn("items", 1, "rank", 9));
    client.execute(setColumn("items", 2, "rank", null));
    client.execute(deleteRow("items", 29));
    client.execute(insertRow("items", 50, 12));
    StatementBody<List<String>> scan =
        selectRange(
            schema ->
                createRankRange(schema, new Object[0], new Bound(8L, false), Order.DESCENDING));
    List<String> expectedRows = List.of("[50, 12]", "[39, 9]", "[9, 9]", "[1, 9]");
    assertThat(client.execute(scan)).isEqualTo(expectedRows);
    client.commit();
    assertThat(client.execute(scan)).isEqualTo(expectedRows);
    assertThat(
            client.execute(
                selectRange(
                    schema -> createRankRange(schema, new Object[] {null}, null, Order.ASCENDING))))
        .containsExactly("[2, null]");
  }

  @Test
  void primaryKeyRangeRespectsBothBounds() {
    List<String> rows =
        client.execute(
            selectRange(
                schema ->
                    new ScanRange(
                        schema.findTable("items"),
                        null,
                        new Object[0],
                        new Bound(9L, true),
                        new Bound(12L, false),
                        Order.UNORDERED,
                        1)));
    assertThat(rows).containsExactlyInAnyOrder("[9, 9]", "[10, 0]", "[11, 1]");
  }

  @Test
  void readerWithSlowClockSeesEveryAcknowledgedWriteWhole() {
    cluster.getNode(2).jumpClock(5_000);
    for (long round = 0; round < 10; round++) {
      long rank = 100 + round;
      client.execute(updateColumn("items", ALL_IDS, "rank", _ -> rank));
      assertThat(cluster.addClient().execute(selectRows("items", ALL_IDS)))
          .hasSize(ITEM_COUNT)
          .allMatch(row -> row.endsWith(rank + "]"));
    }
  }

  @Test
  void readsDuringWritesSeeNoPartialTransaction() {
    client.execute(updateColumn("items", ALL_IDS, "rank", _ -> 0L));
    for (int round = 0; round < 20; round++) {
      Promise<Integer> update =
          client.start(updateColumn("items", ALL_IDS, "rank", rank -> rank + 1));
      cluster.simulation.runFor(round);
      List<String> rows =
          otherClient.execute(
              round % 2 == 0 ? selectRows("items", ALL_IDS) : Statements.selectAll("items"));
      assertThat(rows.stream().map(row -> row.substring(row.indexOf(','))).distinct()).hasSize(1);
      await(update);
    }
  }

  @Test
  void readsWaitForLargeCommitThatIsNotApplied() {
    client.gate.holdRequests(PartitionRequest.Resolve.class::isInstance);
    client.execute(
        insertRows("items", 3_000, number -> new Integer[] {ITEM_COUNT + number, number}));
    Promise<List<String>> byKey = otherClient.start(selectRows("items", List.of(2_000)));
    Promise<List<String>> byIndex =
        otherClient.start(
            selectRange(
                schema -> createRankRange(schema, new Object[] {500L}, null, Order.ASCENDING)));
    assertThat(otherClient.execute(selectRows("items", List.of(1)))).hasSize(1);
    assertThat(byKey.isDone() || byIndex.isDone()).isFalse();
    client.gate.releaseRequests();
    assertThat(await(byKey)).containsExactly("[2000, 1960]");
    assertThat(await(byIndex)).containsExactly("[540, 500]");
  }

  @Test
  void repeatableReadOutlastsVersionHistoryAndLeaderChanges() {
    client.transaction = client.database.beginTransaction(IsolationLevel.REPEATABLE_READ);
    List<String> initialRows = otherClient.execute(Statements.selectAll("items"));
    client.execute(selectRows("items", List.of(1)));
    otherClient.execute(updateColumn("items", ALL_IDS, "rank", _ -> 77L));
    cluster.simulation.runFor(5_000);
    cluster.getNode(1).pause();
    cluster.simulation.runFor(3_000);
    cluster.getNode(1).resume();
    cluster.simulation.runFor(120_000);
    assertThat(selectAll("items")).isEqualTo(initialRows);
    client.expectError(SqlState.SERIALIZATION_FAILURE, setColumn("items", 1, "rank", 5));
  }

  @ParameterizedTest
  @CsvSource({"UNORDERED, 2147483647", "UNORDERED, 1", "DESCENDING, 20"})
  void uncertainScanSeesAcknowledgedAndConcurrentWritesWhole(Order order, int expectedRowCount) {
    cluster.getNode(2).jumpClock(5_000);
    client.execute(updateColumn("items", ALL_IDS, "rank", _ -> 0L));
    for (int round = 0; round < 20; round++) {
      Promise<Integer> update =
          client.start(updateColumn("items", ALL_IDS, "rank", rank -> rank + 1));
      cluster.simulation.runFor(round);
      List<String> rows = cluster.addClient().execute(scanUncertainly(order, expectedRowCount));
      assertThat(rows).hasSize(ITEM_COUNT);
      assertThat(rows.stream().map(row -> row.substring(row.indexOf(' ') + 1)).distinct())
          .singleElement()
          .isIn(round + "]", (round + 1) + "]");
      await(update);
    }
  }

  @Test
  void uncertainScanTakesOneRoundAndItsValidationUnlessTheTableIsLarge() {
    StatementBody<List<String>> scan = scanUncertainly(Order.UNORDERED, ScanRange.ALL_ROWS);
    cluster.waitUntilIdle();
    client.gate.takeRequestNames();
    assertThat(client.execute(scan)).hasSize(ITEM_COUNT);
    assertThat(client.gate.takeRequestNames())
        .hasSize(2 * TestCluster.PARTITION_COUNT)
        .containsOnly("ScanRows");
    client.execute(insertRows("items", 9_000, number -> new Integer[] {ITEM_COUNT + number, null}));
    assertThat(client.execute(scan)).hasSize(ITEM_COUNT + 9_000).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"ASCENDING, 1", "DESCENDING, 7", "ASCENDING, 39", "DESCENDING, 200"})
  void orderedScanContinuesAfterTheKeysThatTheNodesMerged(Order order, int expectedRowCount) {
    List<String> ascendingRows = selectAll("items");
    assertThat(client.execute(scanUncertainly(order, expectedRowCount)))
        .isEqualTo(order == Order.ASCENDING ? ascendingRows : ascendingRows.reversed());
  }

  @Test
  void orderedScanWithSmallLimitSendsNoRequestToASinglePartition() {
    cluster.activateLatestVersion();
    cluster.waitUntilIdle();
    client.gate.takeRequestNames();
    StatementBody<List<Row>> firstRows =
        rows -> {
          rows.getReads().allowUncertainScans();
          TableSchema table = rows.getSchema().findTable("items");
          return rows.getReads()
              .scanRows(new ScanRange(table, null, new Object[0], null, null, Order.DESCENDING, 3))
              .fetchRows();
        };
    assertThat(client.execute(firstRows))
        .extracting(row -> row.values()[0])
        .containsExactly(40L, 39L, 38L);
    assertThat(client.gate.takeRequestNames()).isEmpty();
  }

  private static StatementBody<List<String>> scanUncertainly(Order order, int expectedRowCount) {
    StatementBody<List<String>> scan =
        selectRange(
            schema ->
                new ScanRange(
                    schema.findTable("items"),
                    null,
                    new Object[0],
                    null,
                    null,
                    order,
                    expectedRowCount));
    return rows -> {
      rows.getReads().allowUncertainScans();
      return scan.run(rows);
    };
  }

  private static ScanRange createRankRange(
      Schema schema, Object[] prefix, Bound lowerBound, Order order) {
    TableSchema table = schema.findTable("items");
    return new ScanRange(
        table,
        Statements.getIndex(table, "rank", Index.Kind.SECONDARY),
        prefix,
        lowerBound,
        null,
        order,
        2);
  }
}
