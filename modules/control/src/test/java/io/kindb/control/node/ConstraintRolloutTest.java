package io.kindb.control.node;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.NO_ACTION;
import static io.kindb.catalog.ReferentialAction.RESTRICT;
import static io.kindb.catalog.ReferentialAction.SET_NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.SqlState;
import io.kindb.control.AdminRequest;
import io.kindb.control.CatalogEditor;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.replication.Replica;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.StatementSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The schedules that break a constraint change if one rule of the rollout is missing.
 *
 * <p>Each of the tables p, t, x and y has at most one row, in a partition of its own with a single
 * replica. Row t references p with CASCADE, and the foreign key from x to t changes. A blocked link
 * suspends a cascade after its commit, and a paused node suspends the job at a version.
 */
class ConstraintRolloutTest {
  private static final int NODE_COUNT = 8;
  private static final int GUARDED_STEP_COUNT = 3;
  private static final long SETTLE_MILLIS = 1_000;

  private final TestCluster cluster = new TestCluster(1, NODE_COUNT);
  private final TestNode gateway = cluster.nodes.get(1);
  private final TestNode rolloutBlocker = cluster.nodes.getLast();
  private final Map<String, TestNode> nodesByTable = new HashMap<>();
  private final Map<String, Long> keysByTable = new HashMap<>();

  @BeforeEach
  void createTables() {
    cluster.administer(new AdminRequest.Initialize(NODE_COUNT, 1, NODE_COUNT));
    cluster.waitUntilReady();
    cluster.changeSchema(
        editor ->
            editor
                .createTable("p", "id")
                .createTable("t", "id", "p")
                .createTable("x", "id", "t", "p")
                .createTable("y", "id", "x")
                .addForeignKey("tp", "t.p", "p.id", CASCADE)
                .addForeignKey("yx", "y.x", "x.id", RESTRICT));
    for (String table : List.of("p", "t", "x", "y")) {
      TestNode node = cluster.nodes.get(3 + nodesByTable.size());
      nodesByTable.put(table, node);
      keysByTable.put(table, cluster.findKey(node::isLeader));
    }
    cluster.await(insertRow("p"));
    cluster.await(insertRow("t", "p"));
  }

  @Test
  void validationWaitsForACascadeOfAnEarlierVersion() {
    cluster.await(insertRow("x", "t"));
    deleteParentAndSuspendCascade();
    Promise<Unit> change = startChange(setAction(RESTRICT), 1);
    resumeAll();
    assertViolation(change);
  }

  @Test
  void deleteThatNeedsAGuardedKeyWaitsForItsAction() {
    cluster.await(insertRow("x", "t"));
    Promise<Unit> change = startChange(setAction(RESTRICT), GUARDED_STEP_COUNT);
    Promise<Boolean> delete = deleteRow("p");
    resumeAll();
    cluster.await(change);
    assertViolation(delete);
  }

  @Test
  void writersTreatANonPublicCascadeKeyAsBlocking() {
    Promise<Unit> change = startChange(setAction(CASCADE), GUARDED_STEP_COUNT);
    deleteParentAndSuspendCascade();
    Promise<Unit> insert = insertRow("x", "t");
    resumeAll();
    assertViolation(insert);
    cluster.await(change);
  }

  @Test
  void writersStayStrictUntilTheGuardedVersionHasDrained() {
    Promise<Unit> change = startChange(setAction(CASCADE), GUARDED_STEP_COUNT);
    deleteParentAndSuspendCascade();
    advanceVersion();
    Promise<Unit> insert = insertRow("x", "t");
    resumeAll();
    assertViolation(insert);
    cluster.await(change);
  }

  @Test
  void newCascadeActionDoesNotReachARowThatAnEarlierDeleteNulls() {
    cluster.changeSchema(setAction(SET_NULL));
    cluster.await(insertRow("x", "t"));
    deleteParentAndSuspendCascade();
    Promise<Unit> change = startChange(setAction(CASCADE), 1);
    Promise<Boolean> delete = deleteRow("t");
    resumeAll();
    assertThat(cluster.await(delete)).isFalse();
    cluster.await(change);
    assertThat(cluster.readRows("x")).singleElement().matches(row -> row.values()[1] == null);
  }

  @Test
  void newSetNullActionDoesNotSaveARowThatAnEarlierDeleteMustRemove() {
    cluster.changeSchema(
        editor -> setAction(CASCADE).apply(editor).addForeignKey("xp", "x.p", "p.id", NO_ACTION));
    cluster.await(insertRow("x", "t", "p"));
    deleteParentAndSuspendCascade();
    Promise<Unit> change = startChange(setAction(SET_NULL), 1);
    Promise<Boolean> delete = deleteRow("t");
    resumeAll();
    assertThat(cluster.await(delete)).isFalse();
    cluster.await(change);
    assertThat(cluster.readRows("x")).isEmpty();
  }

  @Test
  void writersStillTreatAFormerRestrictKeyAsBlocking() {
    cluster.changeSchema(setAction(RESTRICT));
    deleteParentAndSuspendCascade();
    Promise<Unit> change = startChange(setAction(CASCADE), 1);
    Promise<Unit> insert = insertRow("x", "t");
    resumeAll();
    assertViolation(insert);
    cluster.await(change);
  }

  @Test
  void writersStillFollowAFormerCascadeKeyToAncestors() {
    cluster.changeSchema(setAction(CASCADE));
    cluster.await(insertRow("x", "t"));
    deleteParentAndSuspendCascade();
    Promise<Unit> change = startChange(setAction(RESTRICT), 1);
    Promise<Unit> insert = insertRow("y", "x");
    resumeAll();
    assertViolation(insert);
    cluster.await(change);
  }

  @Test
  void deleteWaitsForAnOverlappingCascadeBelowAFormerCascadeKey() {
    cluster.changeSchema(
        editor ->
            setAction(CASCADE)
                .apply(editor)
                .dropForeignKey("yx")
                .addForeignKey("yx", "y.x", "x.id", CASCADE));
    cluster.await(insertRow("x", "t"));
    cluster.await(insertRow("y", "x"));
    blockLink("p", "t");
    // The tree seems too large for one commit, so the delete leaves a tombstone.
    cluster.simulation.setCallOverride(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ListChildEntries
                ? new PartitionResponse.ChildEntries(List.of())
                : null);
    Promise<Boolean> delete =
        gateway.database.executeAutocommit(
            new StatementSettings(/* cascadeWaitMillis= */ -1, 0, new Cancellation(), _ -> {}),
            access ->
                access
                    .getWrites()
                    .deleteByKey(
                        access.getSchema().findTable("p"), new Object[] {keysByTable.get("p")}));
    cluster.simulation.runFor(SETTLE_MILLIS);
    Promise<Unit> change = startChange(setAction(NO_ACTION), 1);
    blockLink("x", "y");
    assertThat(cluster.await(deleteRow("x"))).isTrue();

    nodesByTable.get("y").machine.pause();
    cluster.simulation.getNetwork().heal();
    cluster.simulation.runFor(20_000);

    assertThat(delete.isDone()).isFalse();
    nodesByTable.get("y").machine.resume();
    resumeAll();
    assertThat(cluster.await(delete)).isTrue();
    cluster.await(change);
    assertThat(cluster.readRows("y")).isEmpty();
  }

  /** Row y dangles. Its parent x would be inserted under t, which is pending deletion. */
  @Test
  void pendingDeleteParentCannotSatisfyValidationOfADanglingRow() {
    prepareDanglingRow();
    Promise<Unit> change =
        startChange(
            editor -> editor.addForeignKey("yx", "y.x", "x.id", RESTRICT), GUARDED_STEP_COUNT);
    deleteParentAndSuspendCascade();
    Promise<Unit> insert = insertRow("x", "t");
    cluster.simulation.runFor(SETTLE_MILLIS);
    advanceVersion();
    resumeAll();
    assertViolation(insert);
    assertViolation(change);
  }

  @Test
  void danglingRowIsNotCascadedThroughAParentInsertedUnderAPendingDeleteRow() {
    prepareDanglingRow();
    cluster.changeSchema(
        editor -> editor.addForeignKey("yx", "y.x", "x.id", CASCADE).setValidated("yx", false));
    deleteParentAndSuspendCascade();
    Promise<Unit> insert = insertRow("x", "t");
    resumeAll();
    assertViolation(insert);
    assertThat(cluster.readRows("y")).hasSize(1);
  }

  private void prepareDanglingRow() {
    cluster.changeSchema(editor -> setAction(CASCADE).apply(editor).dropForeignKey("yx"));
    cluster.await(insertRow("y", "x"));
  }

  private static UnaryOperator<CatalogEditor> setAction(ReferentialAction action) {
    return editor -> editor.dropForeignKey("xt").addForeignKey("xt", "x.t", "t.id", action);
  }

  /** Inserts the row of the first table, with references to the rows of the others. */
  private Promise<Unit> insertRow(String... tables) {
    return gateway.insertRow(
        tables[0], Stream.of(tables).map(keysByTable::get).toArray(Long[]::new));
  }

  private Promise<Boolean> deleteRow(String table) {
    return gateway.deleteRow(table, keysByTable.get(table));
  }

  private void deleteParentAndSuspendCascade() {
    blockLink("p", "t");
    assertThat(cluster.await(deleteRow("p"))).isTrue();
  }

  private void blockLink(String sourceTable, String destinationTable) {
    cluster
        .simulation
        .getNetwork()
        .block(nodesByTable.get(sourceTable).machine, nodesByTable.get(destinationTable).machine);
  }

  /** Starts a change and suspends it when it has published {@code stepCount} versions. */
  private Promise<Unit> startChange(UnaryOperator<CatalogEditor> edit, int stepCount) {
    rolloutBlocker.machine.pause();
    Promise<Unit> change = gateway.changeSchema(edit);
    IntStream.range(0, stepCount).forEach(_ -> advanceVersion());
    return change;
  }

  private void advanceVersion() {
    TestNode leader = cluster.findLeader(Replica.METADATA_GROUP_ID);
    long version = leader.schemas.getLatestVersion() + 1;
    rolloutBlocker.machine.resume();
    cluster.simulation.runUntil(() -> leader.schemas.getLatestVersion() == version);
    rolloutBlocker.machine.pause();
    cluster.simulation.runFor(100);
  }

  /** Lets the statements go as far as they can, then the job, and only then the cascade. */
  private void resumeAll() {
    cluster.simulation.runFor(SETTLE_MILLIS);
    if (rolloutBlocker.process.isPaused()) {
      rolloutBlocker.machine.resume();
    }
    cluster.simulation.runFor(SETTLE_MILLIS);
    cluster.simulation.getNetwork().heal();
    cluster.assertConsistent();
  }

  private void assertViolation(Promise<?> statement) {
    assertThat(cluster.awaitError(statement).getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }
}
