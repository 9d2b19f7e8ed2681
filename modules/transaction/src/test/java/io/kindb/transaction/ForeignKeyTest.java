package io.kindb.transaction;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.NO_ACTION;
import static io.kindb.catalog.ReferentialAction.RESTRICT;
import static io.kindb.catalog.ReferentialAction.SET_NULL;
import static io.kindb.catalog.SqlState.FOREIGN_KEY_VIOLATION;
import static io.kindb.catalog.SqlState.UNIQUE_VIOLATION;
import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.insertRows;
import static io.kindb.transaction.Statements.setColumn;
import static io.kindb.transaction.Statements.updateColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.SqlException;
import io.kindb.partition.protocol.PartitionRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The results of autocommit statements with no concurrency. */
class ForeignKeyTest extends IntegrityTestBase {
  @Test
  void missingParentNamesConstraintAndKey() {
    startTracker();
    SqlException error = client.expectError(FOREIGN_KEY_VIOLATION, insertRow("projects", 31, 3));
    assertThat(error)
        .hasMessage(
            "insert or update on table \"projects\" violates foreign key constraint \"projects_workspace_id_fkey\"");
    assertThat(error.getFields())
        .containsEntry(
            SqlException.Field.DETAIL,
            "Key (workspace_id)=(3) is not present in table \"workspaces\".")
        .containsEntry(SqlException.Field.CONSTRAINT, "projects_workspace_id_fkey");
  }

  @Test
  void duplicateKeyIsReportedBeforeMissingParent() {
    startTracker();
    client.execute(insertRow("holds", 1, 111));
    SqlException error = client.expectError(UNIQUE_VIOLATION, insertRow("holds", 1, 999));
    assertThat(error.getFields())
        .containsEntry(SqlException.Field.DETAIL, "Key (id)=(1) already exists.");
  }

  @Test
  void plainInsertReadsNothing() {
    startTracker();
    client.execute(insertRow("tasks", 112, 11, 7));
    assertThat(client.gate.takeRequestNames()).containsOnly("Prepare", "Resolve");
  }

  @Test
  void clearingReferenceCommitsInRowPartitionAlone() {
    startTracker();
    client.execute(setColumn("tasks", 111, "assignee_id", null));
    assertThat(client.gate.takeRequestNames()).containsExactly("GetRows", "Prepare");
  }

  @Test
  void ancestorCheckDoesNotReadRootRow() {
    startTracker();
    client.execute(insertRow("holds", 1, 111));
    assertThat(client.gate.takeRequestNames()).filteredOn("GetRows"::equals).hasSize(2);
  }

  @Test
  void deleteWithOnlyDirectBlockingEdgeIsOneRequest() {
    startTracker();
    assertThat(client.execute(deleteRow("tasks", 111))).isEqualTo(1);
    assertThat(client.gate.takeRequestNames()).containsExactly("Prepare");
    assertThat(client.execute(deleteRow("tasks", 111))).isZero();
  }

  @Test
  void deleteCascadesAndSetsNull() {
    startTracker();
    client.execute(insertRow("tasks", 211, 21, 7));
    client.execute(deleteRow("workspaces", 1));
    client.execute(deleteRow("users", 7));
    assertThat(selectAll("projects")).containsExactly("[21, 2]");
    assertThat(selectAll("tasks")).containsExactly("[211, 21, null]");
    assertThat(client.notices).isEmpty();
  }

  @Test
  void slowCascadeIsAcknowledgedWithNotice() {
    startTracker();
    cluster.cascadeGate.holdRequests(PartitionRequest.ApplySteps.class::isInstance);
    client.cascadeWaitMillis = 100;
    assertThat(client.execute(deleteRow("workspaces", 1))).isEqualTo(1);
    assertThat(client.notices).hasSize(1);
    client.expectError(FOREIGN_KEY_VIOLATION, insertRow("projects", 12, 1));
  }

  @Test
  void blockerOnLastPageOfSubtreeRefusesDelete() {
    startTracker();
    client.execute(insertRows("tasks", 1_000, number -> new Integer[] {1_000 + number, 11}));
    client.execute(insertRow("holds", 1, 2_000));
    SqlException error = client.expectError(FOREIGN_KEY_VIOLATION, deleteRow("workspaces", 1));
    assertThat(error.getFields())
        .containsEntry(
            SqlException.Field.DETAIL, "Key (id)=(2000) is still referenced from table \"holds\".");
    assertThat(selectAll("tasks")).hasSize(1_001);
    client.execute(deleteRow("holds", 1));
    client.execute(deleteRow("workspaces", 1));
    assertThat(selectAll("tasks")).isEmpty();
  }

  @Test
  void noActionAllowsReferenceThatSameDeleteRemoves() {
    startDiamond(NO_ACTION);
    client.execute(insertRow("links", 2, 2, 111));
    client.expectError(FOREIGN_KEY_VIOLATION, deleteRow("workspaces", 1));
    client.execute(deleteRow("links", 2));
    assertThat(client.execute(deleteRow("workspaces", 1))).isEqualTo(1);
    assertThat(selectAll("links")).isEmpty();
  }

  @Test
  void restrictRefusesReferenceThatSameDeleteRemoves() {
    startDiamond(RESTRICT);
    client.expectError(FOREIGN_KEY_VIOLATION, deleteRow("workspaces", 1));
  }

  @Test
  void restrictRefusesReferenceOfRowThatItsTransactionWrote() {
    startDiamond(RESTRICT);
    client.begin();
    client.execute(setColumn("links", 1, "task_id", 111));
    client.expectError(FOREIGN_KEY_VIOLATION, deleteRow("workspaces", 1));
    client.execute(setColumn("links", 1, "workspace_id", 2));
    client.execute(deleteRow("workspaces", 2));
    client.commit();
    assertThat(selectAll("links")).isEmpty();
  }

  @Test
  void rowsOfOneStatementMayFormCycleThatProbeAndCascadeTerminateOn() {
    startCluster(
        new CatalogBuilder()
            .addTable("nodes", "parent_id")
            .addTable("holds", "node_id")
            .addForeignKey("nodes", "parent_id", "nodes", CASCADE)
            .addForeignKey("holds", "node_id", "nodes", RESTRICT));
    client.execute(insertRows("nodes", 50, number -> new Integer[] {number, number % 50 + 1}));
    client.execute(insertRow("holds", 1, 30));
    client.expectError(FOREIGN_KEY_VIOLATION, deleteRow("nodes", 7));
    client.execute(deleteRow("holds", 1));
    client.execute(deleteRow("nodes", 7));
    assertThat(selectAll("nodes")).isEmpty();
  }

  @Test
  void uniqueKeyIsFreedByUpdateAndDeleteAndIgnoresNull() {
    startCluster(
        new CatalogBuilder()
            .addTable("users", "code")
            .addIndex("users", "code", Index.Kind.UNIQUE));
    client.execute(
        insertRows("users", 3, number -> new Integer[] {number, number == 1 ? (Integer) 5 : null}));
    client.expectError(UNIQUE_VIOLATION, insertRow("users", 4, 5));
    client.expectError(UNIQUE_VIOLATION, updateColumn("users", List.of(2, 3), "code", _ -> 6L));
    client.execute(setColumn("users", 1, "code", 6));
    client.execute(setColumn("users", 2, "code", 5));
    client.execute(deleteRow("users", 1));
    client.execute(insertRow("users", 4, 6));
    assertThat(selectAll("users")).containsExactly("[2, 5]", "[3, null]", "[4, 6]");
  }

  @Test
  void primaryKeyUpdateAppliesEachUpdateAction() {
    startCluster(
        new CatalogBuilder()
            .addTable("parents")
            .addTable("children", "cascade_id", "null_id", "plain_id")
            .addForeignKey(
                "children",
                "cascade_id",
                "parents",
                NO_ACTION,
                options -> options.onUpdate = CASCADE)
            .addForeignKey(
                "children", "null_id", "parents", NO_ACTION, options -> options.onUpdate = SET_NULL)
            .addForeignKey("children", "plain_id", "parents", CASCADE));
    client.execute(insertRows("parents", 3, number -> new Integer[] {number}));
    client.execute(insertRows("children", 2, number -> new Integer[] {number, number, 1, 3}));
    client.execute(updateColumn("parents", List.of(1, 2, 3), "id", id -> id + 1));
    assertThat(selectAll("children")).containsExactly("[1, 2, null, 3]", "[2, 3, null, 3]");
    client.expectError(FOREIGN_KEY_VIOLATION, setColumn("parents", 3, "id", 9));
    client.expectError(UNIQUE_VIOLATION, setColumn("parents", 4, "id", 2));
  }

  @Test
  void referenceToUniqueKeyFollowsUpdateAndDelete() {
    startCluster(CatalogBuilder.createUniqueKeyReference(CASCADE, CASCADE));
    client.execute(insertRow("parents", 1, 100));
    client.expectError(FOREIGN_KEY_VIOLATION, insertRow("children", 5, 1));
    client.execute(insertRow("children", 5, 100));
    client.execute(setColumn("parents", 1, "code", 200));
    client.execute(setColumn("parents", 1, "id", 2));
    assertThat(selectAll("children")).containsExactly("[5, 200]");
    client.execute(deleteRow("parents", 2));
    assertThat(selectAll("children")).isEmpty();
  }

  /** Link 1 belongs to workspace 1, and references its task 111 with {@code taskAction}. */
  private void startDiamond(ReferentialAction taskAction) {
    startTracker(
        CatalogBuilder.createTracker()
            .addTable("links", "workspace_id", "task_id")
            .addForeignKey("links", "workspace_id", "workspaces", CASCADE)
            .addForeignKey("links", "task_id", "tasks", taskAction));
    client.execute(insertRow("links", 1, 1, 111));
  }
}
