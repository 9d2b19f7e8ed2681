package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.control.AdminRequest;
import io.kindb.replication.Replica;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.SimulatedNode.DiskImage;
import io.kindb.testing.ExpectedFailure;
import io.kindb.transaction.ScanRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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
  void partitionThatAloneHasLostAChangeRefuses() {
    TestCluster cluster = createClusterWithPartialBackfill();

    assertThat(cluster.awaitError(cluster.selectServingNode().readRows("t")).getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  @ExpectedFailure("the next DDL ends the refusal, and does not repeat the lost backfill")
  void laterChangeExposesNoPartialBackfill() {
    TestCluster cluster = createClusterWithPartialBackfill();

    cluster.changeSchema(editor -> editor.createTable("new_table", "id"));

    cluster.assertConsistent();
  }

  @Test
  @ExpectedFailure("a fetched image from before the node's admission counts as its removal")
  void nodeThatJoinsBeforeTheAdoptionIsNotRemoved() {
    TestCluster cluster = createClusterWithPendingAdoption();
    TestNode joinedNode = cluster.addNode();
    cluster.simulation.runUntil(joinedNode.ready::isDone);

    // The unavailable partition makes the node fetch the images of its peers.
    cluster.awaitError(joinedNode.readRows("t"));

    assertThat(joinedNode.control.getRemoval().isDone()).isFalse();
  }

  @Test
  @ExpectedFailure("all partitions refuse the lost version until every partition has answered")
  void unavailablePartitionDoesNotBlockTheOthers() {
    TestCluster cluster = createClusterWithPendingAdoption();
    TestNode node = cluster.nodes.getFirst();

    List<Promise<Boolean>> deletions =
        LongStream.range(0, 10)
            .mapToObj(key -> node.deleteRow("p", key).recover(_ -> Promise.of(false)))
            .toList();

    assertThat(deletions.stream().map(cluster::await)).contains(true);
  }

  @Test
  @ExpectedFailure("a partition accepts the version after that of a backfill which it has lost")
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
    TestNode node = cluster.nodes.getFirst();

    var rows = new ArrayList<Row>();
    cluster.await(
        node.database.executeAutocommit(
            TestNode.createSettings(0),
            access -> {
              rows.clear();
              TableSchema table = access.getSchema().findTable("t");
              var cursor =
                  access.scanRows(
                      new ScanRange(
                          table,
                          table.getIndexes().getFirst(),
                          new Object[0],
                          null,
                          null,
                          ScanRange.Order.UNORDERED,
                          ScanRange.ALL_ROWS));
              return Promise.repeatWhile(() -> cursor.fetchRows().map(rows::addAll));
            }));

    assertThat(rows.size()).isEqualTo(10_000);
  }

  private static TestCluster createCluster(int nodeCount) {
    TestCluster cluster = TestCluster.createInitialized(1, nodeCount, 4);
    cluster.createParentsAndChildren(10, 100);
    cluster.simulation.runFor(3_000);
    return cluster;
  }

  private static TestCluster createUnreplicatedCluster() {
    TestCluster cluster = createCluster(4);
    cluster.administer(new AdminRequest.Configure(1, null, null, null, null));
    cluster.simulation.runFor(30_000);
    return cluster;
  }

  /** All nodes lose an index build, and the only replica of one partition stays down. */
  private static TestCluster createClusterWithPendingAdoption() {
    TestCluster cluster = createUnreplicatedCluster();
    TestNode absentNode =
        cluster.nodes.reversed().stream()
            .filter(node -> node.getReplicaStatus(Replica.METADATA_GROUP_ID) == null)
            .findFirst()
            .orElseThrow();
    List<DiskImage> copies = copyDisks(cluster.nodes);
    cluster.await(startIndexBuild(cluster));
    restartWithTruncatedLogs(cluster, List.copyOf(cluster.nodes), copies);
    absentNode.machine.kill();
    cluster.simulation.runFor(15_000);
    return cluster;
  }

  /** The only replica of one partition loses the backfill. The metadata log is complete. */
  private static TestCluster createClusterWithPartialBackfill() {
    TestCluster cluster = createUnreplicatedCluster();
    List<TestNode> damagedNodes =
        cluster.nodes.stream()
            .filter(node -> node.getReplicaStatus(Replica.METADATA_GROUP_ID) == null)
            .limit(1)
            .toList();
    List<DiskImage> copies = copyDisks(damagedNodes);
    cluster.await(startIndexBuild(cluster));
    truncateLogs(cluster, damagedNodes, copies);
    return cluster;
  }

  private static Promise<Unit> startIndexBuild(TestCluster cluster) {
    return cluster
        .selectServingNode()
        .changeSchema(editor -> editor.addIndex("t", "t_b", Index.Kind.UNIQUE, "b"));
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
