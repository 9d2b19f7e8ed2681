package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.SqlState;
import io.kindb.control.AdminRequest;
import io.kindb.replication.Replica;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.SimulatedNode.DiskImage;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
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

  private static TestCluster createCluster(int nodeCount) {
    TestCluster cluster = TestCluster.createInitialized(1, nodeCount, 4);
    cluster.createParentsAndChildren(10, 100);
    cluster.simulation.runFor(3_000);
    return cluster;
  }

  /** The only replica of one partition loses the backfill. The metadata log is complete. */
  private static TestCluster createClusterWithPartialBackfill() {
    TestCluster cluster = createCluster(4);
    cluster.administer(new AdminRequest.Configure(1, null, null, null, null));
    cluster.simulation.runFor(30_000);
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

  /** Restarts the cluster, with {@code damagedNodes} at {@code copies} except for their images. */
  private static void truncateLogs(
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
    cluster.simulation.runFor(15_000);
  }

  private static List<ElementState> listIndexStates(TestCluster cluster) {
    return cluster.getSchema().findTable("t").getTable().indexes().stream()
        .map(Index::state)
        .toList();
  }
}
