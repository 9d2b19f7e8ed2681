package io.kindb.transaction;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.RESTRICT;
import static io.kindb.catalog.SqlState.FOREIGN_KEY_VIOLATION;
import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.setColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.AcquireLocks;
import io.kindb.partition.protocol.PartitionRequest.ApplySteps;
import io.kindb.partition.protocol.PartitionRequest.Resolve;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.StepList;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Scripted interleavings with late duplicates, unapplied commits, absent ancestors and cycles. */
class CascadeRaceTest extends IntegrityTestBase {
  @Test
  void lateStepSparesRecreatedRow() {
    startTracker();
    client.execute(deleteRow("projects", 11));
    cluster.waitUntilIdle();
    PartitionRequest.Envelope step = cluster.cascadeGate.findRequest(ApplySteps.class);
    client.execute(insertRow("projects", 11, 1));
    client.execute(insertRow("tasks", 111, 11));
    await(client.gateway.router().send(step.partitionId(), step.request()));
    assertThat(selectAll("tasks")).containsExactly("[111, 11, null]");
  }

  @Test
  void pendingDeleteRowIsNoDuplicateWhenItsCascadeEndsDuringTheCheck() {
    startTracker();
    deleteWithoutCascade("workspaces", 1);
    int projectsId = client.gateway.getLatestSchema().findTable("projects").getId();
    client.gate.holdRequests(
        request ->
            request instanceof PartitionRequest.GetRows get
                && get.keys().stream()
                    .anyMatch(
                        key ->
                            Keys.getRelationId(key) == projectsId
                                && !Arrays.equals(key, computeProjectKey(21))));
    Promise<Integer> insert = client.start(insertRow("tasks", 111, 21));
    releaseCascadeFor(insert);
    cluster.waitUntilIdle();
    otherClient.execute(insertRow("projects", 11, 2));
    client.gate.releaseRequests();
    assertThat(await(insert)).isEqualTo(1);
  }

  @Test
  void childAddedAfterExpandedDeleteDoesNotEscapeByUpdate() {
    startTracker();
    client.begin();
    client.execute(deleteRow("projects", 11));
    assertThat(selectAll("tasks")).isEmpty();
    overtakeBlock(insertRow("tasks", 112, 11));
    assertBlockFails(setColumn("tasks", 112, "project_id", 21));
  }

  @Test
  void stepWaitsForCommittedInsertThatIsNotApplied() {
    startTracker();
    commitWithoutApplyingRow("tasks", 112, insertRow("tasks", 112, 11));
    client.execute(deleteRow("projects", 11));
    assertThat(selectAll("tasks")).isEmpty();
  }

  /** The audit accepts stale entries, so the index is read directly. */
  @Test
  void deleteRemovesEntryOfSetNullThatIsNotApplied() {
    startTracker(
        CatalogBuilder.createTracker().addIndex("tasks", "assignee_id", Index.Kind.SECONDARY));
    for (int id = 112; id < 130; id++) {
      client.execute(insertRow("tasks", id, 11, 7));
    }
    deleteWithoutCascade("users", 7);
    deleteWithoutCascade("projects", 11);

    cluster.cascadeGate.releaseRequests();

    cluster.waitUntilIdle();
    Schema schema = client.gateway.getLatestSchema();
    for (IndexSchema index : schema.findTable("tasks").getIndexes()) {
      for (int partitionId = 1; partitionId <= schema.getPartitionCount(); partitionId++) {
        byte[] prefix = Keys.createRelationPrefix(partitionId, index.getIndex().id());
        var reader = new KeyReader(client.gateway, schema, null, () -> {});
        KeyRange range = KeyRange.forPrefix(prefix, schema.findTable("tasks").getId());
        assertThat(await(reader.readPage(range, 1)).keys()).isEmpty();
      }
    }
  }

  @Test
  void probeWaitsForCommittedBlockerThatIsNotApplied() {
    startTracker();
    commitWithoutApplyingRow("holds", 5, insertRow("holds", 5, 111));
    client.expectError(FOREIGN_KEY_VIOLATION, deleteRow("workspaces", 1));
  }

  @Test
  void duplicateLockDoesNotStandInForLostOne() {
    startTracker();
    Promise<Integer> delete = client.startUntilPrepare(deleteRow("workspaces", 1));
    PartitionRequest.Envelope acquisition = client.gate.findRequest(AcquireLocks.class);
    client.gate.disownLocks();
    otherClient.execute(insertRow("holds", 1, 111));
    assertThat(
            await(
                otherClient
                    .gateway
                    .router()
                    .send(acquisition.partitionId(), acquisition.request())))
        .isInstanceOf(PartitionResponse.Locks.class);
    client.gate.releaseRequests();
    client.awaitError(FOREIGN_KEY_VIOLATION, delete);
  }

  @Test
  void writerThatMeetsDeleteLockReleasesItsOwnForProbe() {
    startTracker();
    client.gate.holdRequests(PartitionRequest.ScanEntries.class::isInstance);
    Promise<Integer> insert = otherClient.startUntilPrepare(insertRow("holds", 1, 111));
    Promise<Integer> delete = client.start(deleteRow("workspaces", 1));
    cluster.simulation.runFor(50);
    otherClient.gate.releaseRequests();
    cluster.simulation.runFor(50);
    client.gate.releaseRequests();
    cluster.simulation.runFor(200);
    assertThat(delete.getValue()).isEqualTo(1);
    otherClient.awaitError(FOREIGN_KEY_VIOLATION, insert);
  }

  @Test
  void ancestorThatWasAbsentDuringWalkIsLockedOnceItExists() {
    startWithDanglingTask();
    Promise<Integer> insert = client.startUntilPrepare(insertRow("holds", 1, 111));
    otherClient.execute(insertRow("projects", 11, 2));
    deleteWithoutCascade("workspaces", 2);
    client.gate.releaseRequests();
    releaseCascadeFor(insert);
    client.awaitError(FOREIGN_KEY_VIOLATION, insert);
  }

  @Test
  void cycleOverTwoConstraintsCompletes() {
    startCluster(
        new CatalogBuilder()
            .addTable("nodes", "left_id", "right_id")
            .addForeignKey("nodes", "left_id", "nodes", CASCADE)
            .addForeignKey("nodes", "right_id", "nodes", CASCADE));
    List<Integer[]> rows =
        List.of(new Integer[] {1, 3, 3}, new Integer[] {2, 1, 2}, new Integer[] {3, 2, 2});
    client.execute(Statements.insertRows("nodes", 3, number -> rows.get(number - 1)));
    client.execute(deleteRow("nodes", 1));
    assertThat(client.notices).isEmpty();
    assertThat(selectAll("nodes")).isEmpty();
  }

  @Test
  void cycleBelowRootCompletes() {
    startTracker(
        CatalogBuilder.createTracker()
            .addTable("epics", "workspace_id", "story_id")
            .addTable("stories", "epic_id")
            .addForeignKey("epics", "workspace_id", "workspaces", CASCADE)
            .addForeignKey("epics", "story_id", "stories", CASCADE)
            .addForeignKey("stories", "epic_id", "epics", CASCADE));
    client.execute(insertRow("epics", 3, 2));
    client.execute(insertRow("stories", 4, 3));
    client.execute(setColumn("epics", 3, "story_id", 4));
    client.execute(deleteRow("workspaces", 2));
    assertThat(client.notices).isEmpty();
    assertThat(selectAll("stories")).isEmpty();
  }

  @Test
  void repeatedStepWaitsForTombstoneThatItCreated() {
    startTracker();
    cluster.cascadeGate.holdRequests(
        request -> request instanceof ApplySteps steps && steps.depth() > 1);
    Promise<Integer> delete = client.start(deleteRow("workspaces", 1));
    cluster.simulation.runUntil(cluster.cascadeGate::hasHeldRequests);
    PartitionRequest.Envelope step = cluster.cascadeGate.findRequest(ApplySteps.class);
    var results =
        (PartitionResponse.StepResults)
            await(otherClient.gateway.router().send(step.partitionId(), step.request()));
    assertThat(results.statuses()).containsExactly(PartitionResponse.StepStatus.WAITING);
    releaseCascadeFor(delete);
    assertThat(await(delete)).isEqualTo(1);
    assertThat(selectAll("tasks")).isEmpty();
  }

  @Test
  void secondSetNullOnOneEdgeNeedsNoRetry() {
    startTracker();
    cluster.cascadeGate.holdRequests(ApplySteps.class::isInstance);
    Promise<Integer> delete = client.start(deleteRow("users", 7));
    cluster.simulation.runUntil(cluster.cascadeGate::hasHeldRequests);
    PartitionRequest.Envelope envelope = cluster.cascadeGate.findRequest(ApplySteps.class);
    var request = (ApplySteps) envelope.request();
    var steps = new StepList.Builder();
    request.steps().decodeSteps().forEach(steps::addStep);
    request.steps().decodeSteps().forEach(steps::addStep);
    var doubledRequest =
        new ApplySteps(
            request.catalogVersion(),
            request.cascade(),
            request.depth(),
            steps.build(),
            request.width(),
            request.tombstoneWidth(),
            request.longPoll(),
            /* lockWaitMillis= */ 0,
            /* paced= */ false);
    var results =
        (PartitionResponse.StepResults)
            await(otherClient.gateway.router().send(envelope.partitionId(), doubledRequest));
    assertThat(results.statuses()).hasSize(2).containsOnly(PartitionResponse.StepStatus.DONE);
    assertThat(results.rowCount()).isEqualTo(1);
    releaseCascadeFor(delete);
    assertThat(selectAll("tasks")).containsExactly("[111, 11, null]");
  }

  @Test
  void insertsStopExtendingPendingDeleteChain() {
    startCluster(
        new CatalogBuilder()
            .addTable("nodes", "parent_id")
            .addForeignKey("nodes", "parent_id", "nodes", CASCADE));
    client.execute(Statements.insertRows("nodes", 2, number -> new Integer[] {number, 1}));
    deleteWithoutCascade("nodes", 1);
    var lastId = new AtomicInteger(2);
    Promise<Unit> inserts =
        Promise.repeatWhile(
            () ->
                client
                    .start(insertRow("nodes", lastId.get() + 1, lastId.getAndIncrement()))
                    .map(_ -> true));
    cluster.simulation.runFor(5_000);
    int chainLength = lastId.get();
    releaseCascadeFor(inserts);
    client.awaitError(FOREIGN_KEY_VIOLATION, inserts);
    assertThat(lastId.get()).isEqualTo(chainLength);
  }

  @Test
  void violationIsNotReportedForRowThatWasDeletedFirst() {
    startTracker();
    var reads = new AtomicInteger();
    client.gate.holdRequests(
        request -> request instanceof PartitionRequest.GetRows && reads.incrementAndGet() > 1);
    Promise<Integer> move = client.start(setColumn("tasks", 111, "project_id", 21));
    cluster.simulation.runUntil(client.gate::hasHeldRequests);
    otherClient.execute(deleteRow("tasks", 111));
    otherClient.execute(deleteRow("projects", 21));
    client.gate.releaseRequests();
    assertThat(await(move)).isZero();
  }

  /** Commits {@code insert}, and delivers its outcome everywhere but at the new row. */
  private void commitWithoutApplyingRow(String tableName, int id, StatementBody<Integer> insert) {
    byte[] key =
        cluster
            .getSchema()
            .findTable(tableName)
            .getPrimaryKeyCodec()
            .encodePrefix(Statements.toValues(id));
    otherClient.gate.holdEnvelopes(
        envelope ->
            envelope.request() instanceof Resolve
                && envelope.partitionId() == Keys.getPartitionId(key));
    otherClient.execute(insert);
    assertThat(otherClient.gate.hasHeldRequests()).isTrue();
  }

  /** Task 111 references project 11, which is absent, under a NOT VALID constraint. */
  private void startWithDanglingTask() {
    var catalog = CatalogBuilder.createTracker();
    startTracker(
        catalog.addForeignKey(
            "tasks",
            "project_id",
            "projects",
            RESTRICT,
            options -> options.state = ForeignKey.State.WRITE_ONLY));
    client.execute(deleteRow("projects", 11));
    cluster.waitUntilIdle();
    cluster.installCatalog(
        catalog.addForeignKey(
            "tasks", "project_id", "projects", CASCADE, options -> options.validated = false));
  }

  private byte[] computeProjectKey(long id) {
    return client
        .gateway
        .getLatestSchema()
        .findTable("projects")
        .getPrimaryKeyCodec()
        .encodePrefix(new Object[] {id});
  }
}
