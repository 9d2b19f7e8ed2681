package io.kindb.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.control.stream.SlotReader;
import io.kindb.simulator.runtime.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The limits of slots, and the statements on publications. */
class ReplicationSlotTest extends SlotTestBase {
  @BeforeEach
  void createTable() {
    connection.query(
        "CREATE TABLE items (id int PRIMARY KEY, body text); CREATE PUBLICATION feed FOR TABLE items");
    createSlot();
  }

  @Test
  void backlogLargerThanTheReadersMemoryArrivesInCommitOrder() {
    int nodeIndex = 2;
    restartWithSmallBudget(nodeIndex);
    List<String> expected = insertLargeRows();

    assertThat(readChanges(nodeIndex, openSlot(nodeIndex))).isEqualTo(expected);
  }

  /** Each partition's first page has the shared transaction, followed by a large one. */
  @Test
  void largeTransactionsArriveAfterOneThatSpansAllPartitions() {
    int nodeIndex = 2;
    restartWithSmallBudget(nodeIndex);
    connection.query("INSERT INTO items SELECT generate_series(1001, 1100)");
    List<String> expected = insertLargeRows();

    List<String> changes = readChanges(nodeIndex, openSlot(nodeIndex));
    assertThat(changes.subList(0, 100))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1001, 1100).mapToObj(id -> "INSERT items " + id).toList());
    assertThat(changes.subList(100, changes.size())).isEqualTo(expected);
  }

  private void restartWithSmallBudget(int nodeIndex) {
    cluster.killNode(nodeIndex);
    cluster.getMachine(nodeIndex).setMemoryBudgetBytes(16 << 20);
    cluster.startNode(nodeIndex);
    cluster.waitUntilReady();
  }

  /** Returns the changes, each of which is a transaction. */
  private List<String> insertLargeRows() {
    var changes = new ArrayList<String>();
    for (int id = 0; id < 80; id++) {
      connection.query("INSERT INTO items VALUES (%d, repeat('x', 300000))".formatted(id));
      changes.add("INSERT items " + id);
    }
    return changes;
  }

  @Test
  void slotThatOutgrowsTheDiskGivesAnErrorAndReleasesItsLog() {
    connection.query(
        "INSERT INTO items SELECT i, repeat('x', 5000) FROM generate_series(1, 100) i");
    cluster.getMachine(0).setDiskCapacityBytes(0);
    simulation.runFor(10_000);
    cluster.getMachine(0).setDiskCapacityBytes(SimulatedNode.DEFAULT_DISK_CAPACITY_BYTES);
    simulation.runFor(60_000);

    assertThat(connection.query("SELECT wal_status FROM pg_replication_slots"))
        .containsExactly(List.of("lost"));
    assertThatThrownBy(() -> readChanges(1, openSlot(1))).hasMessageContaining("invalidated");
    assertThat(cluster.listStoredRelationIds().first()).isNotNegative();
    connection.query("SELECT pg_drop_replication_slot('feed')");
    createSlot();
    connection.query("DELETE FROM items WHERE id = 1");
    assertThat(readChanges(1, openSlot(1))).containsExactly("DELETE items 1");
  }

  /** All writes go to one partition, and so to one of the node's event loops. */
  @Test
  void slotIsInvalidatedOnlyAboveAnEighthOfTheFreeSpace() {
    connection.query("INSERT INTO items VALUES (1)");
    setFreeBytes(64 << 20);
    for (int count = 0; count < 14; count++) {
      connection.query("UPDATE items SET body = repeat('%d', 250000)".formatted(count % 10));
      setFreeBytes(64 << 20);
    }
    assertThat(readStatusAfterCleanup()).isEqualTo("reserved");

    setFreeBytes(48 << 20);
    assertThat(readStatusAfterCleanup()).isEqualTo("lost");
  }

  @Test
  void slotThatKeepsUpSurvivesOnASmallDisk() {
    connection.query("INSERT INTO items SELECT generate_series(1, 100)");
    SlotReader reader = openSlot(1);
    for (int count = 0; count < 20; count++) {
      connection.query("UPDATE items SET body = repeat('%d', 5000)".formatted(count % 10));
      setFreeBytes(64 << 20);
      readChanges(1, reader);
      simulation.runFor(10_000);
      runOnNode(
          1,
          _ -> {
            reader.confirmLsn(Long.MAX_VALUE);
            return reader.storePosition();
          });
    }
    assertThat(readStatusAfterCleanup()).isEqualTo("reserved");
  }

  @Test
  void idleSlotOutlastsALargeMigration() {
    String columns =
        IntStream.range(0, 100).mapToObj("column_%d text"::formatted).collect(joining(", "));
    List<String> tableNames = IntStream.range(0, 100).mapToObj(n -> "table_" + n).toList();
    connection.query("INSERT INTO items VALUES (1)");
    connection.query("ALTER TABLE items RENAME TO goods");
    connection.query("INSERT INTO goods VALUES (2)");
    tableNames.forEach(name -> connection.query("CREATE TABLE %s (%s)".formatted(name, columns)));
    connection.query("BEGIN");
    tableNames.forEach(name -> connection.query("CREATE INDEX ON %s (column_0)".formatted(name)));
    connection.query("COMMIT");
    connection.query("INSERT INTO goods VALUES (3)");
    simulation.runFor(60_000);
    IntStream.range(0, cluster.getNodeCount()).forEach(cluster::killNode);
    IntStream.range(0, cluster.getNodeCount()).forEach(cluster::startNode);
    cluster.waitUntilReady();

    assertThat(readChanges(1, openSlot(1)))
        .containsExactly("INSERT items 1", "INSERT goods 2", "INSERT goods 3");
  }

  @Test
  void idleSlotOutlastsCatalogChangesThatExceedTheMemory() {
    List<String> expected = changeLargeDefinition(/* changeCount= */ 600);
    IntStream.range(0, cluster.getNodeCount()).forEach(cluster::killNode);
    IntStream.range(0, cluster.getNodeCount()).forEach(cluster::startNode);
    cluster.waitUntilReady();

    assertThat(readChanges(1, openSlot(1))).isEqualTo(expected);
  }

  @Test
  void catalogChangesInvalidateASlotAboveAnEighthOfTheFreeSpace() {
    changeLargeDefinition(/* changeCount= */ 400);
    assertThat(readStatusAfterCleanup()).isEqualTo("reserved");
    setFreeBytes(150 << 20);
    changeLargeDefinition(/* changeCount= */ 20);

    assertThat(readStatusAfterCleanup()).isEqualTo("lost");
  }

  /** Each change has 100 kB. Returns the inserts, which have the table's name at their time. */
  private List<String> changeLargeDefinition(int changeCount) {
    connection.query(
        "ALTER TABLE items ALTER body SET DEFAULT '%s'".formatted("x".repeat(100_000)));
    var inserts = new ArrayList<String>();
    String name = "items";
    for (int count = 1; count <= changeCount; count++) {
      String newName = count == changeCount ? "items" : "items_" + count;
      connection.query("ALTER TABLE %s RENAME TO %s".formatted(name, newName));
      name = newName;
      if (count % 25 == 0) {
        connection.query("INSERT INTO %s VALUES (%d, NULL)".formatted(name, count));
        inserts.add("INSERT %s %d".formatted(name, count));
      }
    }
    return inserts;
  }

  @Test
  void previousOwnerCannotConfirmWhatItsSuccessorHasNotRead() {
    connection.query("INSERT INTO items VALUES (1)");
    SlotReader previous = openSlot(1);
    assertThat(readChanges(1, previous)).hasSize(1);
    openSlot(2);

    assertThatThrownBy(
            () ->
                runOnNode(
                    1,
                    _ -> {
                      previous.confirmLsn(Long.MAX_VALUE);
                      return previous.storePosition();
                    }))
        .hasMessageContaining("acquired by another session");

    assertThat(readChanges(0, openSlot(0))).containsExactly("INSERT items 1");
  }

  @Test
  void eachChangeHasTheNamesAndThePublicationOfItsCommit() {
    Stream.of(
            "INSERT INTO items VALUES (1)",
            "ALTER TABLE items RENAME TO goods; INSERT INTO goods VALUES (2)",
            "ALTER PUBLICATION feed SET (publish = 'delete')",
            "INSERT INTO goods VALUES (3)",
            "DELETE FROM goods WHERE id = 1",
            "ALTER PUBLICATION feed DROP TABLE goods",
            "DELETE FROM goods",
            "DROP TABLE goods")
        .forEach(connection::query);

    assertThat(readChanges(1, openSlot(1)))
        .containsExactly("INSERT items 1", "INSERT goods 2", "DELETE goods 1");
  }

  @Test
  void invalidStatementsHavePostgresqlsErrors() {
    Map.of(
            "CREATE PUBLICATION feed",
            "42710",
            "ALTER PUBLICATION feed ADD TABLE items",
            "42710",
            "DROP PUBLICATION other",
            "42704",
            "CREATE PUBLICATION other WITH (publish = 'select')",
            "42601",
            "CREATE PUBLICATION other FOR TABLE items WHERE (id > 1)",
            "0A000",
            "CREATE PUBLICATION other FOR TABLE items (id)",
            "0A000",
            "ALTER TABLE items REPLICA IDENTITY NOTHING",
            "0A000",
            "SELECT pg_create_logical_replication_slot('Bad', 'pgoutput')",
            "42602",
            "SELECT pg_drop_replication_slot('other')",
            "42704")
        .forEach(
            (sql, state) ->
                assertThat(connection.awaitResult(sql).error().getSqlState().getCode())
                    .as(sql)
                    .isEqualTo(state));
  }

  private void setFreeBytes(long freeBytes) {
    for (int index = 0; index < cluster.getNodeCount(); index++) {
      SimulatedNode machine = cluster.getMachine(index);
      machine.setDiskCapacityBytes(0);
      machine.setDiskCapacityBytes(freeBytes - machine.getProcess().getDisk().getFreeBytes());
    }
  }

  private Object readStatusAfterCleanup() {
    simulation.runFor(40_000);
    return connection.query("SELECT wal_status FROM pg_replication_slots").getFirst().getFirst();
  }
}
