package io.kindb.transaction;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.NO_ACTION;
import static io.kindb.catalog.ReferentialAction.RESTRICT;
import static io.kindb.catalog.SqlState.FOREIGN_KEY_VIOLATION;
import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.setColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Keys;
import io.kindb.catalog.ReferentialAction;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Scripted interleavings of deletes and writes, one for each rule of the ancestor check (I10). */
class DeleteRaceTest extends IntegrityTestBase {
  @Test
  void blockerCannotAppearBetweenProbeAndCommit() {
    startTracker();
    Promise<Integer> delete = client.startUntilPrepare(deleteRow("workspaces", 1));
    Promise<Integer> insert = otherClient.start(insertRow("holds", 1, 111));
    cluster.simulation.runFor(1_000);
    assertThat(insert.isDone()).isFalse();
    client.gate.releaseRequests();
    assertThat(await(delete)).isEqualTo(1);
    otherClient.awaitError(FOREIGN_KEY_VIOLATION, insert);
  }

  @Test
  void probeReadsNoRowBetweenItsLevels() {
    startTracker();
    client.execute(deleteRow("workspaces", 1));
    assertThat(client.gate.takeRequestNames())
        .containsExactly("AcquireLocks", "ScanEntries", "ScanEntries", "ScanEntries", "Prepare");
  }

  /** The stale entry of the deleted project leads to its successor in another workspace. */
  @Test
  void blockerBelowStaleEntryDoesNotRefuseDelete() {
    startTracker();
    cluster.cascadeGate.holdRequests(PartitionRequest.RemoveEntries.class::isInstance);
    client.execute(deleteRow("projects", 11));
    client.execute(insertRow("projects", 11, 2));
    client.execute(insertRow("tasks", 111, 11, 7));
    client.execute(insertRow("holds", 1, 111));
    client.gate.takeRequestNames();

    assertThat(client.execute(deleteRow("workspaces", 1))).isEqualTo(1);

    assertThat(client.gate.takeRequestNames()).filteredOn("ScanEntries"::equals).hasSize(3);
    assertThat(selectAll("tasks")).containsExactly("[111, 11, 7]");
    client.awaitError(FOREIGN_KEY_VIOLATION, client.start(deleteRow("workspaces", 2)));
  }

  @Test
  void blockerCannotAppearBelowRowThatBlockMovesIntoDeletedSubtree() {
    startTracker();
    otherClient.awaitError(
        FOREIGN_KEY_VIOLATION,
        raceWithBlock(setColumn("tasks", 111, "project_id", 21), insertRow("holds", 1, 111)));
  }

  @Test
  void blockerCannotAppearBelowDanglingRowThatBlockAdoptsIntoDeletedSubtree() {
    startWithDanglingCard();
    otherClient.awaitError(
        FOREIGN_KEY_VIOLATION, raceWithBlock(insertRow("boards", 5, 21), insertRow("pins", 1, 1)));
  }

  @Test
  void blockerOfAdoptedRowThatChangedItsKeyRefusesTheCommit() {
    startWithDanglingCard();
    int cardsId = client.gateway.getLatestSchema().findTable("cards").getId();
    client.begin();
    client.execute(insertRow("boards", 5, 21));
    client.execute(deleteRow("workspaces", 2));
    client.gate.holdRequests(
        request ->
            request instanceof PartitionRequest.GetRows get
                && Keys.getRelationId(get.keys().getFirst()) == cardsId);
    Promise<Unit> commit = client.startCommit();
    cluster.simulation.runUntil(client.gate::hasHeldRequests);
    otherClient.execute(setColumn("cards", 1, "id", 2));
    client.gate.releaseRequests();
    client.gate.holdRequests(PartitionRequest.Prepare.class::isInstance);
    cluster.simulation.runUntil(client.gate::hasHeldRequests);
    otherClient.execute(insertRow("pins", 1, 2));
    client.gate.releaseRequests();
    client.awaitError(FOREIGN_KEY_VIOLATION, commit);
    assertThat(selectAll("cards")).containsExactly("[2, 5]");
  }

  @Test
  void exemptBlockerCannotLeaveRowThatBlockMovesIntoDeletedSubtree() {
    startTracker(
        CatalogBuilder.createTracker()
            .addTable("boards", "project_id")
            .addTable("cards", "board_id", "workspace_id")
            .addForeignKey("boards", "project_id", "projects", CASCADE)
            .addForeignKey("cards", "board_id", "boards", CASCADE)
            .addForeignKey("cards", "workspace_id", "workspaces", NO_ACTION));
    client.execute(insertRow("boards", 5, 11));
    client.execute(insertRow("boards", 6, 11));
    client.execute(insertRow("cards", 1, 5, 2));
    Promise<Integer> move =
        raceWithBlock(
            setColumn("boards", 5, "project_id", 21), setColumn("cards", 1, "board_id", 6));
    assertThat(await(move)).isZero();
    assertThat(selectAll("cards")).isEmpty();
  }

  /** Card 1 references board 5, which is absent, under a NOT VALID constraint. */
  private void startWithDanglingCard() {
    var catalog =
        CatalogBuilder.createTracker()
            .addTable("boards", "project_id")
            .addTable("cards", "board_id")
            .addTable("pins", "card_id")
            .addForeignKey("boards", "project_id", "projects", CASCADE)
            .addForeignKey("pins", "card_id", "cards", RESTRICT)
            .addForeignKey(
                "cards",
                "board_id",
                "boards",
                RESTRICT,
                options -> options.state = ForeignKey.State.WRITE_ONLY);
    startTracker(catalog);
    client.execute(insertRow("boards", 5, 11));
    client.execute(insertRow("cards", 1, 5));
    client.execute(deleteRow("boards", 5));
    cluster.waitUntilIdle();
    cluster.installCatalog(
        catalog.addForeignKey(
            "cards", "board_id", "boards", CASCADE, options -> options.validated = false));
  }

  /**
   * Commits a block of {@code blockWrite} and the delete of workspace 2, and starts {@code
   * otherWrite} between its probe and its prepare.
   */
  private Promise<Integer> raceWithBlock(
      StatementBody<Integer> blockWrite, StatementBody<Integer> otherWrite) {
    client.begin();
    client.execute(blockWrite);
    client.execute(deleteRow("workspaces", 2));
    client.gate.holdRequests(PartitionRequest.Prepare.class::isInstance);
    Promise<Unit> commit = client.startCommit();
    cluster.simulation.runUntil(client.gate::hasHeldRequests);
    Promise<Integer> result = otherClient.start(otherWrite);
    cluster.simulation.runFor(500);
    assertThat(result.isDone()).isFalse();
    client.gate.releaseRequests();
    await(commit);
    return result;
  }

  @Test
  void deleteThatLostItsLockProbesAgain() {
    startTracker();
    Promise<Integer> delete = client.startUntilPrepare(deleteRow("workspaces", 1));
    client.gate.disownLocks();
    otherClient.execute(insertRow("holds", 1, 111));
    client.gate.releaseRequests();
    client.awaitError(FOREIGN_KEY_VIOLATION, delete);
  }

  @Test
  void lockIsKeptDuringLongProbe() {
    startTracker();
    client.gate.holdRequests(PartitionRequest.ScanEntries.class::isInstance);
    Promise<Integer> delete = client.start(deleteRow("workspaces", 1));
    cluster.simulation.runFor(100);
    Promise<Integer> insert = otherClient.start(insertRow("holds", 1, 111));
    cluster.simulation.runFor(8_000);
    client.gate.releaseRequests();
    assertThat(await(delete)).isEqualTo(1);
    otherClient.awaitError(FOREIGN_KEY_VIOLATION, insert);
  }

  @Test
  void blockerIsNotInsertedUnderCommittedDelete() {
    startTracker();
    deleteWithoutCascade("workspaces", 1);
    Promise<Integer> insert = client.start(insertRow("holds", 1, 111));
    releaseCascadeFor(insert);
    client.awaitError(FOREIGN_KEY_VIOLATION, insert);
  }

  @Test
  void ancestorThatMovedAfterWalkIsLockedAtItsNewParent() {
    startTracker();
    Promise<Integer> insert = client.startUntilPrepare(insertRow("holds", 1, 111));
    otherClient.execute(setColumn("projects", 11, "workspace_id", 2));
    deleteWithoutCascade("workspaces", 2);
    client.gate.releaseRequests();
    releaseCascadeFor(insert);
    client.awaitError(FOREIGN_KEY_VIOLATION, insert);
  }

  @Test
  void liveRowIsNotMovedIntoPendingDeleteSubtree() {
    startTracker();
    deleteWithoutCascade("workspaces", 2);
    Promise<Integer> move = client.start(setColumn("tasks", 111, "project_id", 21));
    releaseCascadeFor(move);
    client.awaitError(FOREIGN_KEY_VIOLATION, move);
    assertThat(selectAll("tasks")).containsExactly("[111, 11, 7]");
  }

  @Test
  void pendingDeleteRowDoesNotEscapeByMoveOrNewKey() {
    startTracker();
    deleteWithoutCascade("workspaces", 1);
    Promise<Integer> move = client.start(setColumn("tasks", 111, "project_id", 21));
    Promise<Integer> rekey = otherClient.start(setColumn("tasks", 111, "id", 112));
    releaseCascadeFor(move);
    assertThat(await(move)).isZero();
    assertThat(await(rekey)).isZero();
    assertThat(selectAll("tasks")).isEmpty();
  }

  @Test
  void newKeyOfPendingDeleteRowIsNotRefusedForParentThatCascadeRemoved() {
    startTracker(
        CatalogBuilder.createTracker()
            .addTable("labels", "workspace_id")
            .addTable("marks", "label_id", "task_id")
            .addForeignKey("labels", "workspace_id", "workspaces", CASCADE)
            .addForeignKey("marks", "label_id", "labels", ReferentialAction.NO_ACTION)
            .addForeignKey("marks", "task_id", "tasks", CASCADE));
    client.execute(insertRow("labels", 3, 1));
    client.execute(insertRow("marks", 4, 3, 111));
    cluster.cascadeGate.holdRequests(
        request -> request instanceof PartitionRequest.ApplySteps steps && steps.depth() > 1);
    otherClient.cascadeWaitMillis = 500;
    otherClient.execute(deleteRow("workspaces", 1));
    assertThat(selectAll("labels")).isEmpty();
    Promise<Integer> rekey = client.start(setColumn("marks", 4, "id", 5));
    releaseCascadeFor(rekey);
    assertThat(await(rekey)).isZero();
  }

  @Test
  void keysOfDeletedAndPendingDeleteRowsAreInsertedAfterCascade() {
    startTracker();
    deleteWithoutCascade("workspaces", 1);
    Promise<Integer> deletedKey = client.start(insertRow("workspaces", 1, 5));
    Promise<Integer> pendingDeleteKey = otherClient.start(insertRow("tasks", 111, 21));
    releaseCascadeFor(pendingDeleteKey);
    assertThat(await(deletedKey) + await(pendingDeleteKey)).isEqualTo(2);
    assertThat(selectAll("tasks")).containsExactly("[111, 21, null]");
  }

  @Test
  void pendingDeleteBlockerDelaysDeleteInsteadOfRefusingIt() {
    startTracker(
        CatalogBuilder.createTracker()
            .addTable("grants", "project_id", "user_id")
            .addForeignKey("grants", "project_id", "projects", CASCADE)
            .addForeignKey("grants", "user_id", "users", RESTRICT));
    client.execute(insertRow("grants", 1, 21, 7));
    deleteWithoutCascade("workspaces", 2);
    Promise<Integer> delete = client.start(deleteRow("users", 7));
    releaseCascadeFor(delete);
    assertThat(await(delete)).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTRICT", "CASCADE"})
  void danglingRowIsNotAdoptedIntoPendingDeleteSubtree(ReferentialAction action) {
    var catalog = CatalogBuilder.createTracker();
    startTracker(
        catalog.addForeignKey(
            "holds",
            "task_id",
            "tasks",
            RESTRICT,
            options -> options.state = ForeignKey.State.WRITE_ONLY));
    client.execute(insertRow("holds", 1, 111));
    client.execute(deleteRow("tasks", 111));
    cluster.installCatalog(
        catalog.addForeignKey(
            "holds", "task_id", "tasks", action, options -> options.validated = false));
    deleteWithoutCascade("workspaces", 1);
    Promise<Integer> insert = client.start(insertRow("tasks", 111, 11));
    releaseCascadeFor(insert);
    client.awaitError(FOREIGN_KEY_VIOLATION, insert);
    assertThat(selectAll("holds")).hasSize(1);
  }

  @Test
  void referenceToUniqueKeyConflictsWithDeleteThatVotedOnlyAtEntryPartition() {
    startCluster(CatalogBuilder.createUniqueKeyReference(RESTRICT, NO_ACTION));
    client.execute(insertRow("parents", 1, 100));
    client.gate.holdRequests(
        request ->
            request instanceof PartitionRequest.Prepare prepare
                && prepare.conditions().getFirst() instanceof Condition.RowLive);
    client.begin();
    client.execute(deleteRow("parents", 1));
    Promise<Unit> delete = client.startCommit();
    cluster.simulation.runFor(50);
    Promise<Integer> insert = otherClient.start(insertRow("children", 5, 100));
    cluster.simulation.runFor(100);
    assertThat(insert.isDone()).isFalse();
    client.gate.releaseRequests();
    await(delete);
    otherClient.awaitError(FOREIGN_KEY_VIOLATION, insert);
  }
}
