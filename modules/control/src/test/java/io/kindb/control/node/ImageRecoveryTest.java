package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node loses its file {@code control/image}. */
class ImageRecoveryTest {
  private static final int PARTITION_COUNT = 12;
  private static final AdminRequest INITIALIZE = new AdminRequest.Initialize(PARTITION_COUNT, 3, 3);

  /** After 90 s, the metadata state is in a checkpoint and no longer in the log. */
  @ParameterizedTest
  @ValueSource(ints = {0, 90_000})
  void clusterRecoversWithoutAnOperator(int idleMillis) {
    TestCluster cluster = createCluster(4);
    cluster.simulation.runFor(idleMillis);

    restartWithoutImages(cluster, cluster.nodes);
    cluster.simulation.runFor(30_000);

    assertThat(cluster.listServingNodes()).hasSize(4);
    assertThat(cluster.readRows("t")).hasSize(20);
  }

  @Test
  void nodeCanBeAddedAfterARepeatedInit() {
    TestCluster cluster = createCluster(3);

    restartWithoutImages(cluster, cluster.nodes);
    cluster.administer(INITIALIZE);
    cluster.addNode();

    cluster.waitUntilBalanced(4);
    assertThat(cluster.await(cluster.nodes.getLast().readRows("t"))).hasSize(20);
  }

  @Test
  void replacementNodeKeepsItsId() {
    TestCluster cluster = createCluster(3);
    TestNode replaced = cluster.nodes.getFirst();
    replaced.machine.kill();
    replaced.machine.wipeDisk();
    cluster.restartNode(replaced, List.of(cluster.nodes.getLast().machine.getAddress()));
    cluster.simulation.runFor(30_000);
    cluster.waitUntilBalanced(3);

    restartWithoutImages(cluster, cluster.nodes);
    cluster.administer(INITIALIZE);
    cluster.waitUntilReady();

    assertThat(cluster.nodes).extracting(TestNode::getNodeId).containsExactly(4, 2, 3);
    assertThat(cluster.readRows("t")).hasSize(20);
  }

  @Test
  void initFoundsNoClusterOnStoresWithReplicas() {
    TestCluster cluster = createCluster(4);
    TestNode founder = cluster.nodes.getFirst();
    restartWithoutImages(cluster, List.of(founder));

    assertThat(
            cluster.await(cluster.sendAdminRequest(founder, new AdminRequest.Initialize(4, 1, 1))))
        .isInstanceOfSatisfying(
            AdminResponse.Retry.class,
            retry -> assertThat(retry.message()).contains("existing cluster"));
  }

  private static TestCluster createCluster(int nodeCount) {
    TestCluster cluster = TestCluster.createInitialized(1, nodeCount, PARTITION_COUNT);
    cluster.createParentsAndChildren(5, 20);
    return cluster;
  }

  private static void restartWithoutImages(TestCluster cluster, List<TestNode> restartedNodes) {
    for (TestNode node : cluster.nodes) {
      node.machine.kill();
      node.machine.getDisk().deleteFile("control/image");
    }
    List.copyOf(restartedNodes).forEach(cluster::restartNode);
    cluster.simulation.runFor(1_000);
  }
}
