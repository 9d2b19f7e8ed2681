package io.kindb.transaction;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.NO_ACTION;
import static io.kindb.catalog.ReferentialAction.RESTRICT;
import static io.kindb.catalog.SqlState.FOREIGN_KEY_VIOLATION;
import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.setColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ReferentialAction;
import io.kindb.runtime.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Another client's write could be hidden by a later statement of a block. The block's locks delay
 * that write, and if they are lost, the block fails.
 */
class BlockRaceTest extends IntegrityTestBase {
  @ParameterizedTest
  @EnumSource(names = {"RESTRICT", "NO_ACTION", "CASCADE", "SET_NULL"})
  void childAddedAfterDeleteOfParentIsNotDeleted(ReferentialAction action) {
    addChildAfterDeleteOfParent(action);
    assertBlockFails(deleteRow("children", 5));
    assertThat(selectAll("children")).containsExactly("[5, 1, 0]");
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTRICT", "NO_ACTION", "CASCADE", "SET_NULL"})
  void childAddedAfterDeleteOfParentIsNotMoved(ReferentialAction action) {
    addChildAfterDeleteOfParent(action);
    assertBlockFails(setColumn("children", 5, "parent_code", 2));
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTRICT", "NO_ACTION", "CASCADE", "SET_NULL"})
  void childAddedAfterDeleteOfParentIsNotAdoptedByNewParent(ReferentialAction action) {
    addChildAfterDeleteOfParent(action);
    assertBlockFails(insertRow("parents", 12, 1), setColumn("children", 5, "counter", 1));
  }

  @Test
  void childAddedAfterUpdateOfParentKeyIsNotDeleted() {
    startWithParents(CASCADE);
    client.begin();
    client.execute(setColumn("parents", 10, "code", 3));
    overtakeBlock(insertRow("children", 5, 1, 0));
    assertBlockFails(deleteRow("children", 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockerAddedDeepBelowDeleteIsNotDeleted(boolean expandsDelete) {
    startTracker();
    client.begin();
    client.execute(deleteRow("workspaces", 1));
    overtakeBlock(insertRow("holds", 1, 111));
    assertBlockFails(
        deleteRow("holds", 1), Statements.selectAll(expandsDelete ? "tasks" : "users"));
  }

  @Test
  void blockerMovedBelowDeleteIsNotDeleted() {
    startTracker();
    client.execute(insertRow("holds", 1, 111));
    client.begin();
    client.execute(deleteRow("workspaces", 2));
    overtakeBlock(setColumn("projects", 11, "workspace_id", 2));
    assertBlockFails(deleteRow("holds", 1));
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTRICT", "NO_ACTION"})
  void cascadeOfLaterStatementDoesNotExemptBlocker(ReferentialAction action) {
    startWithGrants(action);
    client.begin();
    client.execute(deleteRow("users", 7));
    overtakeBlock(insertRow("grants", 1, 21, 7));
    client.execute(deleteRow("workspaces", 2));
    client.awaitError(FOREIGN_KEY_VIOLATION, client.startCommit());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownCascadedRowRestrictsParentMovedBelowDelete(boolean expandsDelete) {
    startTracker(
        CatalogBuilder.createTracker()
            .addTable("links", "workspace_id", "task_id")
            .addForeignKey("links", "workspace_id", "workspaces", CASCADE)
            .addForeignKey("links", "task_id", "tasks", RESTRICT));
    client.begin();
    client.execute(insertRow("links", 1, 2, 111));
    client.execute(deleteRow("workspaces", 2));
    overtakeBlock(setColumn("projects", 11, "workspace_id", 2));
    assertBlockFails(deleteRow(expandsDelete ? "tasks" : "users", 999));
  }

  /** The later delete reaches node 3 in one step, and the earlier one in two. */
  @Test
  void rowBelowTwoDeletesIsJudgedByTheEarlier() {
    startCluster(
        new CatalogBuilder()
            .addTable("nodes", "parent_id", "owner_id")
            .addTable("owners", "node_id")
            .addForeignKey("nodes", "parent_id", "nodes", CASCADE)
            .addForeignKey("nodes", "owner_id", "owners", CASCADE)
            .addForeignKey("owners", "node_id", "nodes", NO_ACTION));
    client.execute(insertRow("owners", 7));
    client.execute(insertRow("nodes", 1));
    client.execute(insertRow("nodes", 2));
    client.execute(insertRow("nodes", 3, 2, 7));
    client.execute(setColumn("owners", 7, "node_id", 3));
    client.begin();
    client.execute(deleteRow("nodes", 1));
    client.execute(deleteRow("owners", 7));
    overtakeBlock(setColumn("nodes", 2, "parent_id", 1));
    assertBlockFails();
  }

  @Test
  void expansionIgnoresBlockerInCascadeOfEarlierStatement() {
    startWithGrants(RESTRICT);
    client.execute(insertRow("grants", 1, 21, 7));
    client.begin();
    client.execute(deleteRow("workspaces", 2));
    client.execute(deleteRow("users", 7));
    assertThat(selectAll("grants")).isEmpty();
    client.commit();
    assertThat(selectAll("users")).isEmpty();
  }

  @Test
  void expansionIsRefusedByRestrictReferenceAddedAfterProbe() {
    startTracker(
        CatalogBuilder.createTracker()
            .addTable("pins", "project_id", "task_id")
            .addForeignKey("pins", "project_id", "projects", CASCADE)
            .addForeignKey("pins", "task_id", "tasks", RESTRICT));
    client.begin();
    client.execute(deleteRow("workspaces", 1));
    overtakeBlock(insertRow("pins", 1, 11, 111));
    assertBlockFails(Statements.selectAll("tasks"));
  }

  @Test
  void ownRowThatTwoDeletesReachBelongsToTheFirst() {
    startTracker(
        CatalogBuilder.createTracker()
            .addTable("labels")
            .addTable("folders")
            .addTable("files", "project_id", "label_id", "folder_id")
            .addForeignKey("files", "project_id", "projects", CASCADE)
            .addForeignKey("files", "label_id", "labels", RESTRICT)
            .addForeignKey("files", "folder_id", "folders", CASCADE));
    client.execute(insertRow("labels", 1));
    client.execute(insertRow("folders", 1));
    client.begin();
    client.execute(insertRow("files", 1, 21, 1, 1));
    client.execute(deleteRow("workspaces", 2));
    client.execute(deleteRow("labels", 1));
    client.execute(deleteRow("folders", 1));
    client.commit();
    assertThat(selectAll("files")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTRICT", "NO_ACTION", "CASCADE", "SET_NULL"})
  void parentDeletedAfterInsertOfChildIsNotReplaced(ReferentialAction action) {
    deleteParentAfterInsertOfChild(action);
    assertBlockFails(insertRow("parents", 12, 1));
  }

  @Test
  void parentThatExistedOnlyBetweenOwnParentsIsNotReplaced() {
    startWithParents(RESTRICT);
    client.begin();
    client.execute(insertRow("parents", 12, 3));
    client.execute(deleteRow("parents", 12));
    overtakeBlock(insertRow("parents", 13, 3));
    client.execute(insertRow("children", 5, 3, 0));
    otherClient.execute(deleteRow("parents", 13));
    assertBlockFails(insertRow("parents", 14, 3));
  }

  @Test
  void releasedReferenceNeedsItsParentAtCommit() {
    deleteParentAfterInsertOfChild(CASCADE);
    assertBlockFails(setColumn("children", 5, "parent_code", 2));
  }

  @Test
  void insertedRowIsNotMovedIntoPendingDeleteSubtree() {
    startTracker();
    client.begin();
    client.execute(insertRow("tasks", 113));
    deleteWithoutCascade("workspaces", 2);
    Promise<Integer> move = client.start(setColumn("tasks", 113, "project_id", 21));
    releaseCascadeFor(move);
    client.awaitError(FOREIGN_KEY_VIOLATION, move);
  }

  private void addChildAfterDeleteOfParent(ReferentialAction action) {
    startWithParents(action);
    client.begin();
    client.execute(deleteRow("parents", 10));
    assertThat(selectAll("children")).isEmpty();
    overtakeBlock(insertRow("children", 5, 1, 0));
  }

  private void deleteParentAfterInsertOfChild(ReferentialAction action) {
    startWithParents(action);
    client.begin();
    client.execute(insertRow("children", 5, 1, 0));
    overtakeBlock(deleteRow("parents", 10));
    cluster.waitUntilIdle();
  }

  /** Parents 10 and 11 have the codes 1 and 2. */
  private void startWithParents(ReferentialAction action) {
    startCluster(CatalogBuilder.createUniqueKeyReference(action, NO_ACTION, "counter"));
    client.execute(insertRow("parents", 10, 1));
    client.execute(insertRow("parents", 11, 2));
  }

  private void startWithGrants(ReferentialAction userAction) {
    startTracker(
        CatalogBuilder.createTracker()
            .addTable("grants", "project_id", "user_id")
            .addForeignKey("grants", "project_id", "projects", CASCADE)
            .addForeignKey("grants", "user_id", "users", userAction));
  }
}
