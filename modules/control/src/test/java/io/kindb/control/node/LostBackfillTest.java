package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.control.AdminRequest;
import io.kindb.control.CatalogEditor;
import io.kindb.control.scan.ScanTask;
import io.kindb.replication.Replica;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.SimulatedNode.DiskImage;
import io.kindb.testing.ExpectedFailure;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.audit.Auditor;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes lose a WAL end that holds a backfill, and keep the image that publishes its index. */
class LostBackfillTest {
  @Test
  void finishedChangeThatNoPartitionHasIsLostWhole() {
    TestCluster cluster = createCluster(3);
    List<DiskImage> copies = copyDisks(cluster.nodes);
    cluster.await(startIndexBuild(cluster));

    truncateLogs(cluster, List.copyOf(cluster.nodes), copies);

    assertThat(cluster.readRows("t")).hasSize(100);
    cluster.assertConsistent();
    assertThat(listIndexStates(cluster)).isEmpty();
    cluster.await(startIndexBuild(cluster));
    cluster.assertConsistent();
  }

  @Test
  void changeThatIsRunningAtTheEndOfTheLogResumes() {
    TestCluster cluster = createCluster(3);
    Promise<Unit> build = startIndexBuild(cluster);
    cluster.simulation.runUntil(() -> listIndexStates(cluster).contains(ElementState.WRITE_ONLY));
    List<DiskImage> copies = copyDisks(cluster.nodes);
    cluster.await(build);
    cluster.changeSchema(editor -> editor.addColumn("t", "c"));

    truncateLogs(cluster, List.copyOf(cluster.nodes), copies);

    assertThat(cluster.readRows("t")).hasSize(100);
    cluster.assertConsistent();
    assertThat(listIndexStates(cluster)).containsExactly(ElementState.PUBLIC);
  }

  @Test
  void partitionThatAloneHasLostAChangeRefusesOnlyItsRelations() {
    TestCluster cluster = createClusterWithPartialChange(LostBackfillTest::addIndex);
    TestNode node = cluster.selectServingNode();

    assertIncomplete(cluster, readThroughIndex(node));
    assertIncomplete(cluster, node.insertRows("t", createRows(100, 120)));
    assertThat(cluster.readRows("t")).hasSize(100);
    LongStream.range(10, 30).forEach(key -> cluster.await(node.insertRow("p", key)));
  }

  @Test
  void laterChangeExposesNoPartialBackfill() {
    TestCluster cluster = createClusterWithPartialChange(LostBackfillTest::addIndex);

    cluster.changeSchema(editor -> editor.createTable("new_table", "id"));
    cluster.nodes.forEach(node -> node.machine.kill());
    List.copyOf(cluster.nodes).forEach(cluster::restartNode);
    cluster.waitUntilReady();

    TestNode node = cluster.selectServingNode();
    assertIncomplete(cluster, readThroughIndex(node));
    // The audit reads a pinned snapshot.
    assertIncomplete(
        cluster, new Auditor(node.gateway, TestNode.EVALUATOR).audit(new Cancellation()));
    cluster.changeSchema(editor -> editor.dropIndex("t", "t_b"));
    cluster.await(startIndexBuild(cluster));
    assertThat(cluster.await(readThroughIndex(node))).hasSize(100);
    cluster.assertConsistent();
  }

  @Test
  void partialReverseIndexAdmitsNoRestrictedDelete() {
    UnaryOperator<CatalogEditor> addKey =
        editor -> editor.addForeignKey("k", "t.a", "p.id", ReferentialAction.RESTRICT);
    TestCluster cluster = createClusterWithPartialChange(addKey);

    LongStream.range(0, 10)
        .forEach(key -> cluster.awaitError(cluster.selectServingNode().deleteRow("p", key)));

    assertThat(cluster.readRows("p")).hasSize(10);
    cluster.changeSchema(editor -> editor.dropForeignKey("k"));
    cluster.changeSchema(addKey);
    cluster.assertConsistent();
  }

  @Test
  void cascadeThroughAnIncompleteForeignKeyLeavesNoOrphan() {
    TestCluster cluster = createUnreplicatedCluster();
    cluster.changeSchema(
        editor -> editor.addForeignKey("t_p", "t.a", "p.id", ReferentialAction.CASCADE));
    applyPartialChange(
        cluster, editor -> editor.addForeignKey("h_t", "h.b", "t.id", ReferentialAction.CASCADE));

    for (long key = 0; key < 10; key++) {
      // A refusal is also correct.
      tryDeleteParent(cluster, key, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    }
    cluster.simulation.runFor(15_000);

    // Each row of t has exactly one child in h.
    assertThat(cluster.readRows("h").size()).isEqualTo(cluster.readRows("t").size());
  }

  @Test
  void cascadeThatPrecedesTheRepairWaitsForTheEntries() {
    assertPendingCascadeIsComplete(
        editor -> editor,
        editor -> editor.addForeignKey("h_t", "h.b", "t.id", ReferentialAction.CASCADE));
  }

  @Test
  void cascadeThatPrecedesTheRepairWaitsForTheEntriesOfAUniqueKey() {
    assertPendingCascadeIsComplete(
        editor -> editor.addIndex("t", "t_b", Index.Kind.UNIQUE, "b"),
        editor -> editor.addForeignKey("h_t", "h.b", "t.b", ReferentialAction.CASCADE));
  }

  @Test
  void cascadeIntoAPartlyRewrittenTableLeavesNoOrphan() {
    TestCluster cluster =
        deleteParentsDuringLoss(
            editor -> editor.addForeignKey("h_t", "h.a", "t.id", ReferentialAction.CASCADE),
            editor -> editor.addPrimaryKey("h", "b"));

    cluster.changeSchema(editor -> editor.renameTable("h", "incomplete_h"));

    List<?> parentIds = cluster.readRows("t").stream().map(row -> row.values()[0]).toList();
    assertThat(parentIds).hasSizeLessThan(100);
    assertThat(cluster.readRows("incomplete_h"))
        .isNotEmpty()
        .allMatch(row -> parentIds.contains(row.values()[1]));
  }

  @Test
  void undetectedRollbackIsRepairedAfterTheNextSchemaChange() {
    TestCluster cluster = createUnreplicatedCluster();
    cluster.changeSchema(
        editor -> editor.addForeignKey("t_p", "t.a", "p.id", ReferentialAction.CASCADE));
    TestNode damagedNode = findNonVoter(cluster);
    DiskImage copy = damagedNode.machine.copyDisk();
    cluster.changeSchema(
        editor -> editor.addForeignKey("h_t", "h.b", "t.id", ReferentialAction.CASCADE));
    cluster.nodes.forEach(node -> node.machine.kill());
    damagedNode.machine.rollBackDisk(copy);
    cluster.nodes.forEach(node -> node.machine.getDisk().deleteFile("replication/peers"));
    List.copyOf(cluster.nodes).forEach(cluster::restartNode);
    cluster.waitUntilReady();

    cluster.changeSchema(editor -> editor.createTable("new_table", "id"));
    LongStream.range(0, 10)
        .forEach(key -> cluster.await(cluster.nodes.getFirst().deleteRow("p", key)));
    cluster.simulation.runFor(15_000);

    assertThat(cluster.readRows("h").size()).isZero();
  }

  @Test
  void partiallyRewrittenTableIsReadableOnlyUnderAnotherName() {
    TestCluster cluster = createClusterWithPartialChange(editor -> editor.addPrimaryKey("h", "b"));
    assertIncomplete(cluster, cluster.selectServingNode().readRows("h"));
    assertIncomplete(
        cluster,
        cluster
            .selectServingNode()
            .changeSchema(editor -> editor.addIndex("h", "h_a", Index.Kind.SECONDARY, "a")));

    cluster.changeSchema(editor -> editor.renameTable("h", "incomplete_h"));
    // The damaged partition has no copies.
    assertThat(cluster.readRows("incomplete_h")).hasSizeBetween(1, 99);
    assertThat(cluster.readRows("t")).hasSize(100);
  }

  @Test
  void nodeThatJoinsBeforeTheAdoptionIsNotRemoved() {
    TestCluster cluster = createClusterWithPendingAdoption();
    TestNode joinedNode = cluster.addNode();
    cluster.simulation.runUntil(joinedNode.ready::isDone);

    // The unavailable partition makes the node fetch the images of its peers.
    cluster.awaitError(joinedNode.readRows("t"));

    assertThat(joinedNode.control.getRemoval().isDone()).isFalse();
    cluster.restartNode(findStoppedNode(cluster));
    cluster.simulation.runFor(15_000);
    assertThat(cluster.await(joinedNode.readRows("t"))).hasSize(100);
    assertThat(joinedNode.control.getRemoval().isDone()).isFalse();
  }

  @Test
  void unavailablePartitionDoesNotBlockTheOthers() {
    TestCluster cluster = createClusterWithPendingAdoption();
    TestNode node = cluster.nodes.getFirst();
    long key = findAvailableKey(cluster);

    assertThat(cluster.await(readParent(node, key))).isTrue();

    abandonStoppedNode(cluster);
    assertThat(cluster.await(node.deleteRow("p", key))).isTrue();
  }

  @Test
  @ExpectedFailure("writes get 40001 until every partition has reported its catalog version")
  void unavailablePartitionDoesNotBlockWritesToTheOthers() {
    TestCluster cluster = createClusterWithPendingAdoption();

    assertThat(tryDeleteParent(cluster, findAvailableKey(cluster), SqlState.SERIALIZATION_FAILURE))
        .isTrue();
  }

  /** The reachable nodes are in the same state as in the previous test. */
  @Test
  void pendingAdoptionLosesNoWriteToARewriteThatOnlyTheUnavailablePartitionHas() {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode absentNode = findNonVoter(cluster);
    List<TestNode> damagedNodes =
        cluster.nodes.stream().filter(node -> !node.equals(absentNode)).toList();
    List<DiskImage> copies = copyDisks(damagedNodes);
    cluster.await(startIndexBuild(cluster));
    cluster.simulation.runFor(3_000);
    byte[] image = absentNode.machine.getDisk().readFile("control/image");
    cluster.changeSchema(editor -> editor.addPrimaryKey("h", "b"));
    cluster.simulation.runFor(3_000);
    // A node saves its image at most once a second, so that file can lack a whole change.
    damagedNodes.forEach(node -> node.machine.getDisk().replaceFile("control/image", image));
    restartWithTruncatedLogs(cluster, damagedNodes, copies);
    absentNode.machine.kill();
    cluster.simulation.runFor(15_000);
    long key = findAvailableKey(cluster);

    assertThat(
            cluster.awaitError(cluster.nodes.getFirst().updateRow("h", key, 1, 7L)).getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);

    cluster.restartNode(findStoppedNode(cluster));
    cluster.simulation.runFor(15_000);
    assertThat(cluster.getSchema().findTable("h").getTable().primaryKeyColumnIds())
        .containsExactly(2);
  }

  /** The images are current, and no lost change has rewritten a table or deleted data. */
  @Test
  void pendingAdoptionKeepsAColumnThatOnlyTheUnavailablePartitionHas() {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode absentNode = findNonVoter(cluster);
    List<TestNode> damagedNodes =
        cluster.nodes.stream().filter(node -> !node.equals(absentNode)).toList();
    List<DiskImage> copies = copyDisks(damagedNodes);
    long key = cluster.findKey(absentNode::isLeader);
    cluster.changeSchema(editor -> editor.addColumn("h", "c"));
    cluster.await(absentNode.updateRow("h", key, 3, -7L));
    restartWithTruncatedLogs(cluster, damagedNodes, copies);
    absentNode.machine.kill();
    cluster.simulation.runFor(60_000);

    cluster.restartNode(findStoppedNode(cluster));
    cluster.simulation.runFor(15_000);

    assertThat(cluster.readRows("h"))
        .hasSize(100)
        .anySatisfy(row -> assertThat(row.values()).contains(-7L));
  }

  @Test
  void columnThatNoImageHasKeepsTheValuesOfAnIntactPartition() {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode intactNode = findNonVoter(cluster);
    List<TestNode> damagedNodes =
        cluster.nodes.stream().filter(node -> !node.equals(intactNode)).toList();
    List<DiskImage> copies = copyDisks(damagedNodes);
    long key = cluster.findKey(intactNode::isLeader);
    // Only the first change of a second is saved at once.
    cluster.changeSchema(editor -> editor.createTable("new_table", "id"));
    cluster.changeSchema(editor -> editor.addColumn("h", "c"));
    cluster.await(intactNode.updateRow("h", key, 3, -7L));
    cluster.nodes.forEach(node -> node.machine.kill());

    truncateLogs(cluster, damagedNodes, copies);
    cluster.changeSchema(editor -> editor.renameTable("h", "incomplete_h"));

    assertThat(cluster.readRows("incomplete_h"))
        .hasSize(100)
        .anySatisfy(row -> assertThat(row.values()).contains(-7L));
  }

  @Test
  void noLaterColumnShowsTheValuesOfAnAbandonedOne() {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode intactNode = findNonVoter(cluster);
    TestNode leader = cluster.findLeader(Replica.METADATA_GROUP_ID);
    List<TestNode> damagedNodes =
        cluster.nodes.stream().filter(node -> !node.equals(intactNode)).toList();
    List<DiskImage> copies = copyDisks(damagedNodes);
    long key = cluster.findKey(intactNode::isLeader);
    cluster.changeSchema(editor -> editor.createTable("new_table", "id"));
    // The job waits for the partition of the stopped node.
    damagedNodes.stream()
        .filter(node -> !node.equals(leader))
        .findFirst()
        .orElseThrow()
        .machine
        .kill();
    var _ = leader.changeSchema(editor -> editor.addColumn("h", "c"));
    cluster.simulation.runUntil(
        () -> intactNode.schemas.findLatestSchema().findTable("h").getTable().columns().size() > 3);
    cluster.await(intactNode.updateRow("h", key, 3, -7L));
    cluster.nodes.forEach(node -> node.machine.kill());

    truncateLogs(cluster, damagedNodes, copies);
    cluster.changeSchema(editor -> editor.renameTable("h", "incomplete_h"));

    assertIncomplete(
        cluster,
        cluster.selectServingNode().changeSchema(editor -> editor.addColumn("incomplete_h", "d")));
    assertThat(cluster.readRows("incomplete_h"))
        .hasSize(100)
        .allSatisfy(row -> assertThat(row.values()).hasSize(3));
    cluster.changeSchema(editor -> editor.createTable("rebuilt", "id"));
    cluster.changeSchema(editor -> editor.addColumn("rebuilt", "d"));
  }

  /** All nodes fail as the source rows are deleted, or after the statement has succeeded. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewriteThatNoImageHasKeepsTheRowsOfAnIntactPartition(boolean awaitsStatement) {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode intactNode = findNonVoter(cluster);
    List<TestNode> damagedNodes =
        cluster.nodes.stream().filter(node -> !node.equals(intactNode)).toList();
    List<DiskImage> copies = copyDisks(damagedNodes);
    int sourceId = cluster.getSchema().findTable("h").getId();
    int intactRowCount = intactNode.listLedKeys(sourceId).size();
    Promise<Unit> rewrite = intactNode.changeSchema(editor -> editor.addPrimaryKey("h", "b"));
    cluster.simulation.runUntil(
        () -> awaitsStatement ? rewrite.isDone() : intactNode.listLedKeys(sourceId).isEmpty());
    cluster.nodes.forEach(node -> node.machine.kill());

    truncateLogs(cluster, damagedNodes, copies);

    assertThat(cluster.readRows("t")).hasSize(100);
    // The damaged partitions have not validated their rows, as after any partially lost rewrite.
    assertIncomplete(cluster, cluster.selectServingNode().readRows("h"));
    cluster.changeSchema(editor -> editor.renameTable("h", "incomplete_h"));
    assertThat(cluster.readRows("incomplete_h")).hasSize(intactRowCount);
  }

  @Test
  void schemaChangeAfterACopyNeedsOnlyAMajorityOfEachPartition() {
    TestCluster cluster = createCluster(3);
    TestNode movedNode = cluster.nodes.get(1);
    movedNode.machine.kill();
    movedNode.machine.restoreDisk(movedNode.machine.copyDisk());
    cluster.restartNode(movedNode);
    cluster.simulation.runFor(15_000);
    cluster.nodes.getLast().machine.kill();

    cluster.await(startIndexBuild(cluster));

    assertThat(cluster.await(readThroughIndex(cluster.selectServingNode()))).hasSize(100);
  }

  @Test
  void schemaChangeWaitsForAnUnavailablePartitionWithoutACopyToo() {
    TestCluster cluster = createUnreplicatedCluster();
    findNonVoter(cluster).machine.kill();

    Promise<Unit> change =
        cluster.selectServingNode().changeSchema(editor -> editor.createTable("new_table", "id"));
    cluster.simulation.runFor(15_000);

    assertThat(change.isDone()).isFalse();
    cluster.restartNode(findStoppedNode(cluster));
    cluster.await(change);
  }

  @Test
  void abandonedPartitionThatHasLostTheSameChangeReturns() {
    TestCluster cluster = createClusterWithPendingAdoption();

    cluster.restartNode(abandonStoppedNode(cluster));

    cluster.await(startIndexBuild(cluster));
    assertThat(cluster.await(readThroughIndex(cluster.nodes.getFirst()))).hasSize(100);
  }

  @Test
  void abandonedPartitionThatHasTheUndoneChangeRefuses() {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode absentNode = findNonVoter(cluster);
    List<TestNode> damagedNodes =
        cluster.nodes.stream().filter(node -> !node.equals(absentNode)).toList();
    List<DiskImage> copies = copyDisks(damagedNodes);
    cluster.changeSchema(editor -> editor.addPrimaryKey("h", "b"));
    restartWithTruncatedLogs(cluster, damagedNodes, copies);
    absentNode.machine.kill();
    cluster.simulation.runFor(15_000);

    cluster.restartNode(abandonStoppedNode(cluster));
    cluster.simulation.runFor(15_000);

    // That partition has deleted the source of the rewrite.
    assertIncomplete(cluster, cluster.nodes.getFirst().readRows("h"));
  }

  @Test
  void indexWhoseBackfillWasTruncatedMissesNoRow() {
    TestCluster cluster = TestCluster.createInitialized(1, 3, 4);
    cluster.createParentsAndChildren(10, 10_000);
    cluster.simulation.runFor(3_000);
    Promise<Unit> build =
        cluster
            .selectServingNode()
            .changeSchema(editor -> editor.addIndex("t", "t_b", Index.Kind.SECONDARY, "b"));
    cluster.simulation.runUntil(() -> listIndexStates(cluster).contains(ElementState.WRITE_ONLY));
    int indexId = cluster.getSchema().findTable("t").getTable().indexes().getFirst().id();
    cluster.simulation.runUntil(
        () -> cluster.nodes.stream().anyMatch(node -> !node.listLedKeys(indexId).isEmpty()));
    List<DiskImage> copies = copyDisks(cluster.nodes);
    cluster.await(build);
    restartWithTruncatedLogs(cluster, List.copyOf(cluster.nodes), copies);

    assertThat(cluster.await(readThroughIndex(cluster.nodes.getFirst())).size()).isEqualTo(10_000);
  }

  @Test
  void partitionDetectsTheLossOfABackfillThatRanBesideAnotherJob() {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode damagedNode = findNonVoter(cluster);
    Promise<Unit> build = startBackgroundIndexBuild(cluster);
    cluster.changeSchema(editor -> editor.createTable("new_table", "id"));
    DiskImage copy = damagedNode.machine.copyDisk();
    assertThat(build.isDone()).isFalse();
    cluster.await(build);

    truncateLogs(cluster, List.of(damagedNode), List.of(copy));

    assertIncomplete(cluster, readThroughIndex(cluster.selectServingNode()));
  }

  @Test
  void backgroundJobEndsAfterTheLossOfAnotherJob() {
    TestCluster cluster = createCluster(3);
    var _ = startBackgroundIndexBuild(cluster);
    List<DiskImage> copies = copyDisks(cluster.nodes);
    cluster.changeSchema(editor -> editor.createTable("new_table", "id"));

    truncateLogs(cluster, List.copyOf(cluster.nodes), copies);

    cluster.assertConsistent();
    assertThat(listIndexStates(cluster)).containsExactly(ElementState.PUBLIC);
    assertThat(cluster.nodes)
        .extracting(node -> node.schemas.findLatestSchema().getCatalog())
        .containsOnly(cluster.getSchema().getCatalog());
  }

  @Test
  void backfillIsRepeatedIfTheLogRecordsProgressThatAPartitionHasLost() {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode damagedNode = findNonVoter(cluster);
    TestNode leader = cluster.findLeader(Replica.METADATA_GROUP_ID);
    cluster.await(leader.insertRows("t", createRows(100, 10_000)));
    Promise<Unit> build =
        leader.changeSchema(editor -> editor.addIndex("t", "t_b", Index.Kind.UNIQUE, "b"));
    cluster.simulation.runUntil(() -> listIndexStates(cluster).contains(ElementState.WRITE_ONLY));
    int indexId = cluster.getSchema().findTable("t").getTable().indexes().getFirst().id();
    cluster.simulation.runUntil(() -> !damagedNode.listLedKeys(indexId).isEmpty());
    DiskImage copy = damagedNode.machine.copyDisk();
    cluster.simulation.runUntil(
        () ->
            cluster.nodes.stream().mapToInt(node -> node.listLedKeys(indexId).size()).sum()
                == 10_000);
    damagedNode.machine.kill();
    assertThat(build.isDone()).isFalse();

    truncateLogs(cluster, List.of(damagedNode), List.of(copy));

    assertThat(listIndexStates(cluster)).containsExactly(ElementState.PUBLIC);
    assertThat(cluster.await(readThroughIndex(cluster.selectServingNode())).size())
        .isEqualTo(10_000);
  }

  private static void assertPendingCascadeIsComplete(
      UnaryOperator<CatalogEditor> earlierEdit, UnaryOperator<CatalogEditor> lostEdit) {
    TestCluster cluster = deleteParentsDuringLoss(earlierEdit, lostEdit);

    assertThat(cluster.readRows("h").size())
        .isEqualTo(cluster.readRows("t").size())
        .isLessThan(100);
  }

  /**
   * Deletes the available parents of {@code t} while the partition that loses {@code lostEdit} is
   * down. Each row of {@code t} has one child in {@code h}.
   */
  private static TestCluster deleteParentsDuringLoss(
      UnaryOperator<CatalogEditor> earlierEdit, UnaryOperator<CatalogEditor> lostEdit) {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode gatewayNode = cluster.findLeader(Replica.METADATA_GROUP_ID);
    // These columns put an entry into another partition than its row.
    for (long key = 0; key < 100; key++) {
      cluster.await(gatewayNode.updateRow("t", key, 2, 99 - key));
      cluster.await(gatewayNode.updateRow("h", key, 1, 99 - key));
    }
    cluster.changeSchema(
        editor ->
            earlierEdit
                .apply(editor)
                .addForeignKey("t_p", "t.a", "p.id", ReferentialAction.CASCADE));
    TestNode damagedNode = findNonVoter(cluster);
    DiskImage copy = damagedNode.machine.copyDisk();
    cluster.changeSchema(lostEdit);
    damagedNode.machine.kill();
    cluster.simulation.runFor(3_000);
    for (long key = 0; key < 10; key++) {
      // The client of an unavailable parent is disconnected by the restart.
      var _ = gatewayNode.deleteRow("p", key);
    }

    restartWithTruncatedLogs(cluster, List.of(damagedNode), List.of(copy));
    // The repair waits for the partition of this node, while the cascades continue in the others.
    cluster.nodes.get(1).machine.kill();
    cluster.simulation.runFor(15_000);
    cluster.restartNode(findStoppedNode(cluster));
    cluster.simulation.runFor(15_000);
    return cluster;
  }

  private static Promise<List<Row>> readThroughIndex(TestNode node) {
    var rows = new ArrayList<Row>();
    return node.database
        .executeAutocommit(
            TestNode.createSettings(0),
            access -> {
              rows.clear();
              TableSchema table = access.getSchema().findTable("t");
              var cursor =
                  access
                      .getReads()
                      .scanRows(
                          new ScanRange(
                              table,
                              table.getIndexes().getFirst(),
                              new Object[0],
                              null,
                              null,
                              ScanRange.Order.UNORDERED,
                              ScanRange.ALL_ROWS));
              return Promise.repeatWhile(() -> cursor.fetchRows().map(rows::addAll));
            })
        .map(_ -> rows);
  }

  private static Promise<Boolean> readParent(TestNode node, long key) {
    return node.database.executeAutocommit(
        TestNode.createSettings(0),
        access -> {
          var rows = new ArrayList<Row>();
          var range =
              new ScanRange(
                  access.getSchema().findTable("p"),
                  null,
                  new Object[] {key},
                  null,
                  null,
                  ScanRange.Order.UNORDERED,
                  ScanRange.ALL_ROWS);
          return access.getReads().scanRows(range).fetchRows().map(rows::addAll);
        });
  }

  /** Returns whether the row was deleted. Throws any error other than {@code refusalState}. */
  private static boolean tryDeleteParent(TestCluster cluster, long key, SqlState refusalState) {
    try {
      return cluster.await(cluster.nodes.getFirst().deleteRow("p", key));
    } catch (SqlException error) {
      if (error.getSqlState() != refusalState) {
        throw error;
      }
      return false;
    }
  }

  private static long findAvailableKey(TestCluster cluster) {
    return cluster.findKey(
        id -> cluster.listServingNodes().stream().anyMatch(node -> node.isLeader(id)));
  }

  private static void assertIncomplete(TestCluster cluster, Promise<?> statement) {
    SqlException error = cluster.awaitError(statement);
    assertThat(error).hasMessageContaining("may be incomplete");
    assertThat(error.getSqlState()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
  }

  private static List<Long[]> createRows(long startKey, long endKey) {
    return LongStream.range(startKey, endKey).mapToObj(key -> new Long[] {key, 0L, key}).toList();
  }

  private static TestNode findNonVoter(TestCluster cluster) {
    return cluster.nodes.reversed().stream()
        .filter(node -> node.getReplicaStatus(Replica.METADATA_GROUP_ID) == null)
        .findFirst()
        .orElseThrow();
  }

  private static TestNode findStoppedNode(TestCluster cluster) {
    return cluster.nodes.stream()
        .filter(node -> !node.process.isRunning())
        .findFirst()
        .orElseThrow();
  }

  /** Decommissions the stopped node, and returns it. */
  private static TestNode abandonStoppedNode(TestCluster cluster) {
    var nodeIds = new TreeSet<>(cluster.nodes.getFirst().control.getClusterView().getMemberIds());
    cluster.listServingNodes().forEach(node -> nodeIds.remove(node.getNodeId()));
    cluster.administer(new AdminRequest.Decommission(nodeIds.first()));
    cluster.simulation.runFor(15_000);
    return findStoppedNode(cluster);
  }

  private static TestCluster createCluster(int nodeCount) {
    TestCluster cluster = TestCluster.createInitialized(1, nodeCount, 4);
    cluster.createParentsAndChildren(10, 100);
    cluster.simulation.runFor(3_000);
    return cluster;
  }

  private static TestCluster createUnreplicatedCluster() {
    TestCluster cluster = createCluster(4);
    cluster.changeSchema(editor -> editor.createTable("h", "rowid", "a", "b"));
    cluster.await(cluster.selectServingNode().insertRows("h", createRows(0, 100)));
    cluster.administer(new AdminRequest.Configure(1, null, null, null, null));
    cluster.simulation.runFor(30_000);
    return cluster;
  }

  /** All nodes lose an index build, and the only replica of one partition stays down. */
  private static TestCluster createClusterWithPendingAdoption() {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode absentNode = findNonVoter(cluster);
    List<DiskImage> copies = copyDisks(cluster.nodes);
    cluster.await(startIndexBuild(cluster));
    restartWithTruncatedLogs(cluster, List.copyOf(cluster.nodes), copies);
    absentNode.machine.kill();
    cluster.simulation.runFor(15_000);
    return cluster;
  }

  /** The only replica of one partition loses {@code edit}. The metadata log is complete. */
  private static TestCluster createClusterWithPartialChange(UnaryOperator<CatalogEditor> edit) {
    TestCluster cluster = createUnreplicatedCluster();
    applyPartialChange(cluster, edit);
    return cluster;
  }

  private static void applyPartialChange(TestCluster cluster, UnaryOperator<CatalogEditor> edit) {
    List<TestNode> damagedNodes =
        cluster.nodes.stream()
            .filter(node -> node.getReplicaStatus(Replica.METADATA_GROUP_ID) == null)
            .limit(1)
            .toList();
    List<DiskImage> copies = copyDisks(damagedNodes);
    cluster.changeSchema(edit);
    truncateLogs(cluster, damagedNodes, copies);
  }

  private static Promise<Unit> startIndexBuild(TestCluster cluster) {
    return cluster.selectServingNode().changeSchema(LostBackfillTest::addIndex);
  }

  private static Promise<Unit> startBackgroundIndexBuild(TestCluster cluster) {
    cluster.simulation.setCallDelay(call -> call instanceof ScanTask ? 10_000 : 0);
    Promise<Unit> build = startIndexBuild(cluster);
    cluster.simulation.runFor(1_000);
    cluster.simulation.setCallDelay(_ -> 0);
    return build;
  }

  private static CatalogEditor addIndex(CatalogEditor editor) {
    return editor.addIndex("t", "t_b", Index.Kind.UNIQUE, "b");
  }

  private static List<DiskImage> copyDisks(List<TestNode> nodes) {
    return nodes.stream().map(node -> node.machine.copyDisk()).toList();
  }

  private static void truncateLogs(
      TestCluster cluster, List<TestNode> damagedNodes, List<DiskImage> copies) {
    restartWithTruncatedLogs(cluster, damagedNodes, copies);
    cluster.simulation.runFor(15_000);
  }

  /** Restarts the cluster, with {@code damagedNodes} at {@code copies} except for their images. */
  private static void restartWithTruncatedLogs(
      TestCluster cluster, List<TestNode> damagedNodes, List<DiskImage> copies) {
    cluster.simulation.runFor(3_000);
    cluster.nodes.forEach(node -> node.machine.kill());
    for (TestNode node : damagedNodes) {
      byte[] image = node.machine.getDisk().readFile("control/image");
      node.machine.restoreDisk(copies.get(damagedNodes.indexOf(node)));
      node.machine.getDisk().replaceFile("control/image", image);
      node.machine.getDisk().replaceFile("assume-complete", new byte[0]);
    }
    cluster.nodes.forEach(node -> node.machine.getDisk().deleteFile("replication/peers"));
    List.copyOf(cluster.nodes).forEach(cluster::restartNode);
  }

  private static List<ElementState> listIndexStates(TestCluster cluster) {
    return cluster.getSchema().findTable("t").getTable().indexes().stream()
        .map(Index::state)
        .toList();
  }
}
