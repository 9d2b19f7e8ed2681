package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.control.PartitionStatus;
import io.kindb.replication.Replica;
import io.kindb.runtime.NodeAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lost replicas are re-created wherever a group has a majority. */
class RepairTest {
  @Test
  void partitionsWithoutAMajorityBlockNoOtherRepair() {
    TestCluster cluster = TestCluster.createInitialized(1, 6, 256);
    cluster.administer(new AdminRequest.Configure(null, null, 10, null, null));
    List<TestNode> deadNodes =
        cluster.nodes.stream()
            .filter(node -> node.getReplicaStatus(Replica.METADATA_GROUP_ID) == null)
            .limit(2)
            .toList();
    List<Integer> deadNodeIds = deadNodes.stream().map(TestNode::getNodeId).toList();

    deadNodes.forEach(node -> node.machine.kill());
    cluster.simulation.runFor(40_000);

    assertThat(cluster.listPartitions())
        .anyMatch(partition -> partition.state().equals("unavailable"))
        .filteredOn(partition -> !partition.state().equals("unavailable"))
        .isNotEmpty()
        .allSatisfy(
            partition ->
                assertThat(partition.replicaNodeIds())
                    .hasSize(3)
                    .doesNotContainAnyElementsOf(deadNodeIds));
  }

  @Test
  void emptyNodeGetsItsReplicasWhileADeadNodeMustKeepItsOwn() {
    TestCluster cluster = createWithFiveReplicas(5);
    cluster.nodes.get(4).machine.kill();
    cluster.simulation.runFor(15_000);

    replaceDisk(cluster, cluster.nodes.get(3));

    assertThat(cluster.listPartitions())
        .extracting(PartitionStatus::replicaNodeIds)
        .containsOnly(List.of(1, 2, 3, 5, 6));
  }

  @Test
  void emptyNodeGetsItsReplicasInAClusterWithFewerNodesThanReplicas() {
    TestCluster cluster = createWithFiveReplicas(3);

    replaceDisk(cluster, cluster.nodes.get(2));

    assertThat(cluster.listPartitions())
        .extracting(PartitionStatus::replicaNodeIds)
        .containsOnly(List.of(1, 2, 4));
  }

  @Test
  void nodeKeepsItsReplicasWhenAnExistingMemberTakesItsAddress() {
    TestCluster cluster = TestCluster.createInitialized(1, 3, 4);

    TestNode restarted = swapAddresses(cluster);

    assertThat(cluster.listPartitions())
        .extracting(PartitionStatus::replicaNodeIds)
        .containsOnly(List.of(1, 2, 3));
    assertThat(cluster.await(restarted.readRows("t"))).hasSize(20);
  }

  @Test
  void nodeStaysAMemberAfterAnAddressSwapInAClusterWithASpareNode() {
    TestCluster cluster = TestCluster.createInitialized(1, 4, 4);

    swapAddresses(cluster);
    cluster.simulation.runFor(20_000);

    TestNode node = cluster.nodes.getLast();
    assertThat(cluster.await(node.control.getInspector(node.gateway.loop()).listNodes()))
        .hasSize(4);
  }

  /** Returns the first node, which starts 40 s after the last one has taken its address. */
  private static TestNode swapAddresses(TestCluster cluster) {
    cluster.createParentsAndChildren(2, 20);
    TestNode first = cluster.nodes.getFirst();
    TestNode last = cluster.nodes.getLast();
    NodeAddress firstAddress = first.machine.getAddress();
    NodeAddress lastAddress = last.machine.getAddress();
    first.machine.kill();
    last.machine.kill();
    first.machine.setAddress(lastAddress);
    last.machine.setAddress(firstAddress);

    cluster.restartNode(last);
    cluster.simulation.runFor(40_000);
    TestNode restarted = cluster.restartNode(first);
    cluster.simulation.runFor(10_000);
    return restarted;
  }

  private static TestCluster createWithFiveReplicas(int nodeCount) {
    TestCluster cluster = TestCluster.createInitialized(1, nodeCount, 4);
    cluster.administer(new AdminRequest.Configure(5, null, 10, null, null));
    cluster.simulation.runFor(10_000);
    return cluster;
  }

  private static void replaceDisk(TestCluster cluster, TestNode node) {
    node.machine.kill();
    node.machine.wipeDisk();
    cluster.restartNode(node);
    cluster.simulation.runFor(30_000);
  }
}
