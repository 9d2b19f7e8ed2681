package io.kindb.control.node;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.RESTRICT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.control.CatalogEditor;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.StatementSettings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SchemaChangeTest {
  private static final int PARENT_COUNT = 50;
  private static final int CHILD_COUNT = 3_000;

  private final TestCluster cluster = TestCluster.createInitialized(1, 3, 4);
  private final TestNode node = cluster.nodes.getLast();

  @BeforeEach
  void createTables() {
    cluster.createParentsAndChildren(PARENT_COUNT, CHILD_COUNT);
  }

  @Test
  void backfillsUnderLoadLeaveExactlyTheRightEntries() {
    var workload = new Workload(cluster, PARENT_COUNT, CHILD_COUNT);
    cluster.changeSchema(editor -> editor.addIndex("t", "unique", Index.Kind.UNIQUE, "b"));
    cluster.changeSchema(editor -> editor.addIndex("t", "local", Index.Kind.LOCAL, "b", "a"));
    cluster.changeSchema(
        editor -> editor.addColumn("t", "c").addIndex("t", "nulls", Index.Kind.UNIQUE, "c"));
    cluster.changeSchema(editor -> editor.addForeignKey("k", "t.a", "p.id", CASCADE));
    workload.stopAndVerify();
  }

  @Test
  void failedValidationNamesARowAndLeavesNoTrace() {
    cluster.await(node.insertRow("t", -1L, -7L, 5L));
    cluster.await(node.insertRow("t", -2L, 1L, null));
    SqlException orphanError =
        assertRolledBack(
            editor -> editor.addForeignKey("k", "t.a", "p.id", CASCADE),
            SqlState.FOREIGN_KEY_VIOLATION,
            "Key (a)=(-7) is not present in table \"p\".");
    assertThat(orphanError.getFields())
        .containsEntry(SqlException.Field.HINT, "Failing row contains (-1, -7, 5).");
    assertRolledBack(
        editor -> editor.addIndex("t", "u", Index.Kind.UNIQUE, "b"),
        SqlState.UNIQUE_VIOLATION,
        "Key (b)=(5) is duplicated.");
    assertRolledBack(
        editor -> editor.addCheck("t", "a"),
        SqlState.CHECK_VIOLATION,
        "Failing row contains (-1, -7, 5).");
    assertRolledBack(
        editor -> editor.setNotNull("t", "b", true),
        SqlState.NOT_NULL_VIOLATION,
        "Failing row contains (-2, 1, null).");
    assertThat(listJobs())
        .extracting(SchemaChangeStatus::state)
        .containsExactly("succeeded", "failed", "failed", "failed", "failed");
  }

  @Test
  void failingCascadeKeyRemovesNoRowUnderConcurrentDeletes() {
    cluster.await(node.insertRow("t", -1L, -7L));
    Promise<Unit> change =
        node.changeSchema(editor -> editor.addForeignKey("k", "t.a", "p.id", CASCADE));
    deleteParentsUntilDone(change, 0);
    assertThat(cluster.awaitError(change).getSqlState()).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    cluster.assertConsistent();
    assertThat(cluster.readRows("t")).hasSize(CHILD_COUNT + 1);
  }

  @Test
  void deleteInAnyStateOfANewKeyLeavesNoOrphanUnderIt() {
    var outcomes = new HashSet<Boolean>();
    for (long stepCount = 1; stepCount <= 5; stepCount++) {
      long version = node.schemas.getLatestVersion() + stepCount;
      Promise<Unit> change =
          node.changeSchema(editor -> editor.addForeignKey("k", "t.a", "p.id", CASCADE));
      cluster.simulation.runUntil(() -> node.schemas.getLatestVersion() >= version);
      assertThat(cluster.await(node.deleteRow("p", stepCount))).isTrue();
      boolean added = cluster.await(change.map(_ -> true).recover(_ -> Promise.of(false)));
      outcomes.add(added);
      cluster.assertConsistent();
      long parentId = stepCount;
      assertThat(cluster.readRows("t").stream().noneMatch(row -> row.values()[1].equals(parentId)))
          .isEqualTo(added);
      cluster.changeSchema(editor -> editor.dropForeignKey("k"));
      cluster.await(node.insertRow("p", parentId));
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }

  @Test
  void notValidKeyIsEnforcedAndValidatedLater() {
    cluster.await(node.insertRow("t", -1L, -7L));
    cluster.changeSchema(
        editor -> editor.addForeignKey("k", "t.a", "p.id", RESTRICT).setValidated("k", false));
    assertThat(cluster.awaitError(node.insertRow("t", -2L, -7L)).getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    assertRolledBack(
        editor -> editor.setValidated("k", true),
        SqlState.FOREIGN_KEY_VIOLATION,
        "Key (a)=(-7) is not present in table \"p\".");
    cluster.await(node.deleteRow("t", -1));
    cluster.changeSchema(editor -> editor.setValidated("k", true));
    assertThat(cluster.getSchema().getCatalog().foreignKeys()).allMatch(ForeignKey::validated);
  }

  @Test
  void validationFindsADanglingRowWhosePrimaryKeyKeepsChanging() {
    var rowId = new AtomicLong(-1);
    cluster.await(node.insertRow("t", rowId.get(), -7L));
    cluster.changeSchema(
        editor -> editor.addForeignKey("k", "t.a", "p.id", RESTRICT).setValidated("k", false));
    for (int attempt = 0; attempt < 20; attempt++) {
      Promise<Unit> validation = node.changeSchema(editor -> editor.setValidated("k", true));
      Promise<Unit> updates =
          Promise.repeatWhile(
              () ->
                  node.updateRow("t", rowId.get(), 0, rowId.decrementAndGet())
                      .map(_ -> !validation.isDone()));
      assertThat(cluster.awaitError(validation).getSqlState())
          .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
      cluster.await(updates);
    }
  }

  @Test
  void keyToAUniqueIndexIsValidated() {
    cluster.changeSchema(editor -> editor.addIndex("t", "u", Index.Kind.UNIQUE, "b"));
    cluster.await(node.insertRow("t", -1L, -7L));
    assertRolledBack(
        editor -> editor.addForeignKey("k", "t.a", "t.b", RESTRICT),
        SqlState.FOREIGN_KEY_VIOLATION,
        "Key (a)=(-7) is not present in table \"t\".");
    cluster.await(node.deleteRow("t", -1));
    cluster.changeSchema(editor -> editor.addForeignKey("k", "t.a", "t.b", RESTRICT));
    cluster.assertConsistent();
  }

  @Test
  void acknowledgedCascadeFinishesUnderItsOwnRules() {
    cluster.changeSchema(editor -> editor.addForeignKey("k", "t.a", "p.id", CASCADE));
    cluster.await(
        node.insertRows(
            "t",
            LongStream.range(0, 20_000).mapToObj(id -> new Long[] {10_000 + id, 0L}).toList()));
    StatementSettings noWait = new StatementSettings(0, 0, new Cancellation(), _ -> {});
    cluster.await(
        node.database.executeAutocommit(
            noWait,
            access ->
                access
                    .getWrites()
                    .deleteByKey(access.getSchema().findTable("p"), new Object[] {0L})));
    cluster.changeSchema(editor -> editor.dropForeignKey("k"));
    assertThat(cluster.readRows("t")).hasSize(CHILD_COUNT - CHILD_COUNT / PARENT_COUNT);
  }

  @Test
  void truncateAndDropReclaimTheirData() {
    cluster.changeSchema(editor -> editor.addForeignKey("k", "t.a", "p.id", RESTRICT));
    Table table = cluster.getSchema().findTable("t").getTable();
    int parentTableId = cluster.getSchema().findTable("p").getId();
    cluster.changeSchema(editor -> editor.truncateTable("t"));
    assertThat(cluster.readRows("t")).isEmpty();
    assertThat(cluster.await(node.deleteRow("p", 1))).isTrue();
    cluster.changeSchema(editor -> editor.dropTable("p"));
    assertThat(List.of(table.id(), table.indexes().getFirst().id(), parentTableId))
        .allMatch(id -> cluster.listStoredKeys(id).isEmpty());
  }

  @Test
  void addedPrimaryKeyKeepsEveryAcknowledgedRow() {
    cluster.changeSchema(
        editor ->
            editor.createTable("h", "rowid", "a", "b").addForeignKey("k", "h.a", "p.id", CASCADE));
    cluster.await(
        node.insertRows(
            "h",
            LongStream.range(0, 2_000)
                .mapToObj(id -> new Long[] {id, id % PARENT_COUNT, -id})
                .toList()));
    cluster.await(node.insertRow("h", -1L, 0L, -5L));
    assertRolledBack(
        editor -> editor.addPrimaryKey("h", "b"),
        SqlState.UNIQUE_VIOLATION,
        "Key (b)=(-5) is duplicated.");
    cluster.await(node.deleteRow("h", -1));

    Promise<Unit> change =
        cluster.nodes.getFirst().changeSchema(editor -> editor.addPrimaryKey("h", "b"));
    var writes = new ArrayList<Promise<Object>>();
    for (long id = 10_000; !change.isDone(); id++) {
      writes.add(node.insertRow("h", id, 1L, id).map(Object.class::cast));
      if (id == 10_005) {
        node.deleteRow("p", 2).onValue(_ -> {});
      }
      cluster.simulation.runFor(3);
    }
    cluster.await(change);
    cluster.await(Promise.all(writes));
    cluster.assertConsistent();
    assertThat(cluster.readRows("h")).hasSize(2_000 - 2_000 / PARENT_COUNT + writes.size());
    assertThat(cluster.awaitError(node.insertRow("h", 0L, 1L, -5L)).getSqlState())
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void cancelledBackfillShowsProgressAndRollsBack() {
    Catalog before = cluster.getSchema().getCatalog();
    var cancellation = new Promise<Unit>();
    Promise<Unit> change =
        node.changeSchema(
            editor -> editor.addIndex("t", "i", Index.Kind.SECONDARY, "b"), cancellation);
    while (!listJobs().getLast().state().equals("backfilling")) {
      assertThat(change.isDone()).isFalse();
    }
    cancellation.complete(Unit.VALUE);
    assertThat(cluster.awaitError(change).getSqlState()).isEqualTo(SqlState.QUERY_CANCELED);
    assertThat(cluster.getSchema().getCatalog().tables()).isEqualTo(before.tables());
    assertThat(cluster.listStoredKeys(before.nextId())).isEmpty();
  }

  @Test
  void concurrentStatementsAreOrdered() {
    var changes = new ArrayList<Promise<Boolean>>();
    for (int index = 0; index < 30; index++) {
      String name = "table" + index / 2;
      changes.add(
          cluster
              .nodes
              .get(index % 3)
              .changeSchema(editor -> editor.createTable(name, "id"))
              .handle(
                  _ -> Promise.of(true),
                  error ->
                      ((SqlException) error).getSqlState() == SqlState.DUPLICATE_TABLE
                          ? Promise.of(false)
                          : Promise.failed(error)));
    }
    assertThat(cluster.await(Promise.all(changes))).filteredOn(created -> created).hasSize(15);
    assertThat(cluster.getSchema().getTables()).hasSize(17);
  }

  private void deleteParentsUntilDone(Promise<Unit> change, long parentId) {
    if (!change.isDone()) {
      node.deleteRow("p", parentId)
          .onComplete((_, _) -> deleteParentsUntilDone(change, parentId + 1));
    }
  }

  private List<SchemaChangeStatus> listJobs() {
    return cluster.await(node.control.getInspector(node.gateway.loop()).listSchemaChanges());
  }

  private SqlException assertRolledBack(
      UnaryOperator<CatalogEditor> edit, SqlState expectedState, String expectedDetail) {
    Catalog before = cluster.getSchema().getCatalog();
    SqlException error = cluster.awaitError(node.changeSchema(edit));
    assertThat(error.getSqlState()).isEqualTo(expectedState);
    assertThat(error.getFields()).containsEntry(SqlException.Field.DETAIL, expectedDetail);
    Catalog after = cluster.getSchema().getCatalog();
    assertThat(after.tables()).isEqualTo(before.tables());
    assertThat(after.foreignKeys()).isEqualTo(before.foreignKeys());
    assertThat(IntStream.range(before.nextId(), after.nextId()))
        .allMatch(id -> cluster.listStoredKeys(id).isEmpty());
    return error;
  }
}
