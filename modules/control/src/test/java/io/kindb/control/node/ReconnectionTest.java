package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.Replica;
import io.kindb.runtime.NodeAddress;
import io.kindb.simulator.runtime.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that reach their cluster only through their join addresses. */
class ReconnectionTest {
  /** Of six nodes, the one with the join address is no metadata voter. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void clusterFormsAgainAfterAllAddressesChange(int nodeCount) {
    TestCluster cluster = TestCluster.createInitialized(1, nodeCount, 12);
    cluster.createParentsAndChildren(2, 20);
    for (TestNode node : cluster.nodes) {
      node.machine.kill();
      NodeAddress oldAddress = node.machine.getAddress();
      node.machine.setAddress(new NodeAddress(oldAddress.host(), 6000));
      cluster.simulation.addNode(1).setAddress(oldAddress);
    }

    List<NodeAddress> joinAddresses = List.of(cluster.nodes.getLast().machine.getAddress());
    List.copyOf(cluster.nodes).forEach(node -> cluster.restartNode(node, joinAddresses));
    cluster.simulation.runFor(30_000);

    for (TestNode node : cluster.nodes) {
      assertThat(cluster.await(node.readRows("t"))).hasSize(20);
    }
  }

  /** An emptied node keeps only the addresses of its former peers. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void discardedStoresOfAllNodesReturnAsAdditionalNodes(int nodeCount) {
    TestCluster cluster = TestCluster.createInitialized(1, nodeCount, 4);
    cluster.createParentsAndChildren(2, 20);
    List<TestNode> originals = List.copyOf(cluster.nodes);
    List<NodeAddress> joinAddresses =
        originals.stream().map(node -> node.machine.getAddress()).toList();
    originals.forEach(node -> node.machine.kill());
    for (TestNode node : originals) {
      NodeAddress address = node.machine.getAddress();
      node.machine.setAddress(new NodeAddress(address.host(), 6000));
      SimulatedNode emptied = cluster.simulation.addNode(2);
      emptied.setAddress(address);
      emptied
          .getDisk()
          .replaceFile("control/peers", node.machine.getDisk().readFile("control/peers"));
      cluster.nodes.add(new TestNode(emptied, joinAddresses));
    }

    originals.forEach(node -> cluster.restartNode(node, joinAddresses));
    cluster.simulation.runFor(60_000);

    for (TestNode node : cluster.nodes) {
      assertThat(node.isServing()).isTrue();
      assertThat(cluster.await(node.readRows("t"))).hasSize(20);
    }
  }

  @Test
  void nodeWhosePeersWereReplacedHasAProblemUntilItGetsAJoinAddress() {
    TestCluster cluster = TestCluster.createInitialized(1, 4, 4);
    cluster.createParentsAndChildren(2, 20);
    cluster.administer(new AdminRequest.Configure(null, null, 10, null, null));
    cluster.nodes.get(3).machine.kill();
    IntStream.range(0, 3).forEach(_ -> cluster.addNode());
    cluster.simulation.runFor(20_000);
    for (TestNode node : cluster.nodes.subList(0, 3)) {
      cluster.administerUntil(
          new AdminRequest.Decommission(node.getNodeId()), AdminResponse.Done.class::isInstance);
      node.machine.kill();
    }

    TestNode isolated = cluster.restartNode(cluster.nodes.get(3), List.of());
    cluster.simulation.runFor(10_000);
    assertThat(listNodes(cluster).getFirst().problems()).contains("no contact with any leader");

    isolated.machine.kill();
    TestNode returned =
        cluster.restartNode(isolated, List.of(cluster.nodes.getLast().machine.getAddress()));
    cluster.simulation.runFor(30_000);
    assertThat(cluster.await(returned.readRows("t"))).hasSize(20);
    assertThat(listNodes(cluster).getFirst().problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void peersReturnToANodeAfterACopyOfItHasConnected(int nodeIndex) {
    TestCluster cluster = TestCluster.createInitialized(1, 3, 4);
    cluster.simulation.runFor(3_000);
    SimulatedNode machine = cluster.simulation.addNode(2);
    machine.restoreDisk(cluster.nodes.get(nodeIndex).machine.copyDisk());
    cluster.createParentsAndChildren(2, 20);
    cluster.simulation.runFor(1_000);

    var _ = new TestNode(machine, List.of());
    assertThatThrownBy(() -> cluster.simulation.runFor(5_000))
        .hasStackTraceContaining("rolled back");
    machine.kill();
    cluster.simulation.runFor(10_000);

    assertThat(listNodes(cluster)).allSatisfy(node -> assertThat(node.problems()).isEmpty());
  }

  @Test
  void nodeJoinsWhileItsLinkToTheMetadataLeaderIsCut() {
    TestCluster cluster = TestCluster.createInitialized(1, 3, 4);
    cluster.createParentsAndChildren(2, 20);
    TestNode leader = cluster.findLeader(Replica.METADATA_GROUP_ID);
    TestNode follower = cluster.nodes.get((cluster.nodes.indexOf(leader) + 1) % 3);
    var applicant =
        new TestNode(cluster.simulation.addNode(2), List.of(follower.machine.getAddress()));
    cluster.simulation.getNetwork().block(leader.machine, applicant.machine);
    cluster.simulation.getNetwork().block(applicant.machine, leader.machine);

    cluster.simulation.runUntil(applicant::isServing, 30_000);

    assertThat(cluster.await(applicant.readRows("t"))).hasSize(20);
  }

  @Test
  void storeWithoutItsControlFilesDoesNotJoinAsANewNode() {
    TestCluster cluster = TestCluster.createInitialized(1, 3, 4);
    TestNode node = cluster.nodes.getLast();
    node.machine.kill();
    node.machine.getDisk().listFiles("control").forEach(node.machine.getDisk()::deleteFile);

    assertThatThrownBy(() -> cluster.restartNode(node)).isInstanceOf(InvalidStoreException.class);
  }

  private static List<NodeStatus> listNodes(TestCluster cluster) {
    TestNode node = cluster.nodes.getLast();
    return cluster.await(node.control.getInspector(node.gateway.loop()).listNodes());
  }
}
