package io.kindb.transaction;

import static io.kindb.catalog.ReferentialAction.NO_ACTION;
import static io.kindb.catalog.SqlState.FOREIGN_KEY_VIOLATION;
import static io.kindb.catalog.SqlState.PROGRAM_LIMIT_EXCEEDED;
import static io.kindb.catalog.SqlState.SERIALIZATION_FAILURE;
import static io.kindb.catalog.SqlState.UNIQUE_VIOLATION;
import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.insertRows;
import static io.kindb.transaction.Statements.setColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowLockMode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionBlockTest extends IntegrityTestBase {
  @Test
  void violationSurfacesAtStatementAndUndoesOnlyThatStatement() {
    startTracker();
    client.begin();
    client.execute(insertRow("projects", 12, 1));
    client.expectError(
        FOREIGN_KEY_VIOLATION,
        insertRows("projects", 3, number -> new Integer[] {30 + number, number}));
    client.expectError(UNIQUE_VIOLATION, insertRow("projects", 12, 2));
    assertThat(otherClient.execute(Statements.selectAll("projects"))).hasSize(2);
    client.commit();
    assertThat(selectAll("projects")).containsExactly("[11, 1]", "[12, 1]", "[21, 2]");
  }

  @Test
  void referenceExcludesDeleteOfItsParent() {
    startTracker();
    client.begin();
    client.execute(insertRow("projects", 22, 2));
    overtakeBlock(deleteRow("workspaces", 2));
    assertBlockFails();
  }

  @Test
  void commitFailsIfAnotherTransactionTookAUniqueKeyThatItReleased() {
    startWithUniqueCodes();
    client.begin();
    client.execute(insertRow("users", 1, 5));
    client.execute(deleteRow("users", 1));
    overtakeBlock(insertRow("users", 2, 5));
    assertBlockFails();
  }

  @Test
  void commitFailsIfItDeletesALaterHolderOfAUniqueKeyThatItReleased() {
    startWithUniqueCodes();
    client.begin();
    client.execute(insertRow("users", 1, 5));
    client.execute(setColumn("users", 1, "code", 6));
    overtakeBlock(insertRow("users", 2, 5));
    assertBlockFails(deleteRow("users", 2));
    assertThat(selectAll("users")).containsExactly("[2, 5]");
  }

  @Test
  void commitFailsIfItDeletesALaterHolderOfAUniqueKeyThatItKeeps() {
    startWithUniqueCodes();
    client.begin();
    client.execute(insertRow("users", 1, 5));
    overtakeBlock(insertRow("users", 2, 5));
    assertBlockFails(deleteRow("users", 2));
  }

  @Test
  void uniqueKeyCanPassBetweenRowsOfOneTransaction() {
    startWithUniqueCodes();
    client.execute(insertRow("users", 1, 5));
    client.begin();
    client.execute(setColumn("users", 1, "code", 6));
    client.execute(insertRow("users", 2, 5));
    client.execute(setColumn("users", 2, "code", 7));
    client.execute(setColumn("users", 1, "code", 5));
    client.execute(insertRow("users", 3, 6));
    client.commit();
    assertThat(selectAll("users")).containsExactly("[1, 5]", "[2, 7]", "[3, 6]");
  }

  @Test
  void cascadedRestrictReferenceRefusesDeleteOfOwnUniqueKey() {
    startCluster(
        new CatalogBuilder()
            .addTable("users", "code")
            .addIndex("users", "code", Index.Kind.UNIQUE)
            .addTable("notes", "author_id", "reviewer_code")
            .addForeignKey("notes", "author_id", "users", ReferentialAction.CASCADE)
            .addForeignKey(
                "notes",
                "reviewer_code",
                "users",
                ReferentialAction.RESTRICT,
                options -> options.parentColumn = "code"));
    client.begin();
    client.execute(insertRow("users", 1, 5));
    client.execute(insertRow("notes", 2, 1, 5));
    client.expectError(FOREIGN_KEY_VIOLATION, deleteRow("users", 1));
  }

  @Test
  void deleteExcludesNewBlockerInItsSubtree() {
    startTracker();
    client.begin();
    client.execute(deleteRow("workspaces", 1));
    overtakeBlock(insertRow("holds", 1, 111));
    assertBlockFails();
  }

  @Test
  void lossOfLockOnUnwrittenRowFailsCommit() {
    startTracker();
    client.begin();
    client.execute(
        rows -> {
          TableSchema table = rows.getSchema().findTable("workspaces");
          return rows.getReads()
              .getRows(table, List.<Object[]>of(Statements.toValues(1)))
              .then(
                  found ->
                      rows.getLocks()
                          .lockRows(
                              List.of(
                                  new RowToLock(table, found.getFirst(), RowLockMode.FOR_UPDATE)),
                              WaitPolicy.WAIT));
        });
    client.execute(insertRow("users", 8));
    client.gate.disownLocks();
    otherClient.execute(setColumn("workspaces", 1, "counter", 5));
    client.awaitError(SERIALIZATION_FAILURE, client.startCommit());
    assertThat(selectAll("users")).containsExactly("[7]");
  }

  @Test
  void transactionSeesItsOwnCascadeUntilSavepointRollback() {
    startTracker();
    client.begin();
    int savepoint = client.transaction.createSavepoint();
    client.execute(deleteRow("workspaces", 1));
    assertThat(selectAll("tasks")).isEmpty();
    client.expectError(FOREIGN_KEY_VIOLATION, insertRow("holds", 1, 111));
    client.transaction.rollbackToSavepoint(savepoint);
    client.execute(deleteRow("users", 7));
    assertThat(selectAll("tasks")).containsExactly("[111, 11, null]");
    client.commit();
    assertThat(selectAll("tasks")).containsExactly("[111, 11, null]");
  }

  @Test
  void recreatedKeyKeepsOnlyItsNewChildren() {
    startTracker();
    client.begin();
    client.execute(deleteRow("workspaces", 1));
    client.execute(insertRow("workspaces", 1, 9));
    client.execute(insertRow("projects", 12, 1));
    client.commit();
    cluster.waitUntilIdle();
    assertThat(selectAll("projects")).containsExactly("[12, 1]", "[21, 2]");
    assertThat(selectAll("tasks")).isEmpty();
  }

  @Test
  void expandedCascadeFailsIfChildIsAdded() {
    startTracker();
    client.begin();
    client.execute(deleteRow("workspaces", 1));
    assertThat(selectAll("tasks")).isEmpty();
    overtakeBlock(insertRow("tasks", 112, 11));
    assertBlockFails();
  }

  @Test
  void conflictAfterLossOfLocksIsReportedWithoutRetryingUntilTheTimeout() {
    startTracker();
    client.begin();
    client.execute(insertRow("workspaces", 3, 0));
    client.execute(deleteRow("workspaces", 3));
    overtakeBlock(insertRow("workspaces", 3, 0));

    long startMillis = cluster.simulation.getNowMillis();
    assertBlockFails(Statements.upsertCounter("workspaces", 3));
    assertThat(cluster.simulation.getNowMillis() - startMillis).isLessThan(1_000);
  }

  @Test
  void deleteSeesEarlierWritesOfItsTransaction() {
    startTracker();
    client.execute(insertRow("holds", 1, 111));
    client.execute(insertRow("tasks", 113, 11));
    client.begin();
    client.execute(insertRow("projects", 12, 1));
    client.execute(insertRow("tasks", 112, 11));
    client.execute(setColumn("tasks", 113, "project_id", 21));
    client.execute(insertRow("holds", 2, 112));
    client.execute(deleteRow("holds", 1));
    client.expectError(FOREIGN_KEY_VIOLATION, deleteRow("workspaces", 1));
    client.execute(deleteRow("holds", 2));
    client.execute(deleteRow("workspaces", 1));
    client.commit();
    assertThat(selectAll("projects")).containsExactly("[21, 2]");
    assertThat(selectAll("tasks")).containsExactly("[113, 21, null]");
  }

  @Test
  void deferredConstraintIsCheckedAtCommitOrWhenMadeImmediate() {
    startCluster(
        new CatalogBuilder()
            .addTable("parents")
            .addTable("children", "parent_id")
            .addForeignKey(
                "children",
                "parent_id",
                "parents",
                NO_ACTION,
                options -> options.timing = ForeignKey.Timing.INITIALLY_DEFERRED));
    client.begin();
    client.execute(insertRow("children", 5, 1));
    client.execute(insertRow("parents", 1));
    client.commit();
    client.begin();
    client.execute(deleteRow("parents", 1));
    client.execute(insertRow("parents", 1));
    client.commit();
    client.begin();
    client.execute(deleteRow("parents", 1));
    client.awaitError(FOREIGN_KEY_VIOLATION, client.startCommit());
    client.begin();
    client.execute(insertRow("children", 6, 2));
    client.awaitError(
        FOREIGN_KEY_VIOLATION,
        client.transaction.setConstraints(client.getSettings(), 0, List.of(), false));
  }

  @Test
  void deleteOfChildrenAndThenParentCommitsWithoutReads() {
    startTracker();
    client.execute(insertRows("holds", 50, number -> new Integer[] {number, 111}));
    client.begin();
    IntStream.rangeClosed(1, 50).forEach(id -> client.execute(deleteRow("holds", id)));
    client.execute(deleteRow("tasks", 111));
    client.gate.takeRequestNames();
    client.commit();
    assertThat(client.gate.takeRequestNames()).containsOnly("Prepare", "Resolve");
  }

  @Test
  void statementOverSizeLimitChangesNothing() {
    startTracker();
    cluster
        .addClient(/* memoryBudgetBytes= */ 256 << 20)
        .expectError(
            PROGRAM_LIMIT_EXCEEDED,
            insertRows("users", 300_001, number -> new Integer[] {10 + number}));
    assertThat(selectAll("users")).hasSize(1);
  }

  private void startWithUniqueCodes() {
    startCluster(
        new CatalogBuilder()
            .addTable("users", "code")
            .addIndex("users", "code", Index.Kind.UNIQUE));
  }
}
