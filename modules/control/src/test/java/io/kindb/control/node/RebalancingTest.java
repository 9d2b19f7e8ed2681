package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ReferentialAction;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.control.PartitionStatus;
import io.kindb.kvclient.ClusterView;
import io.kindb.replication.GroupStatus;
import io.kindb.replication.Replica;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RebalancingTest {
  private static final int PARENT_COUNT = 20;
  private static final int CHILD_COUNT = 400;

  /** The stages of one move, as its group's leader has committed them. */
  enum MoveStage {
    ASSIGNED,
    LEARNER_ADDED,
    LEARNER_CREATED,
    PROMOTED,
    SOURCE_REMOVED
  }

  @Test
  void clusterGrowsAndShrinksUnderLoad() {
    TestCluster cluster = createLoadedCluster(1, 3, 32);
    var workload = new Workload(cluster, PARENT_COUNT, CHILD_COUNT);
    IntStream.range(0, 4).forEach(_ -> cluster.addNode());
    assertThat(cluster.waitUntilBalanced(7).nodes())
        .allMatch(node -> Math.abs(node.replicaCount() - 14) <= 2);

    for (TestNode node : List.copyOf(cluster.nodes.subList(0, 4))) {
      cluster.administerUntil(
          new AdminRequest.Decommission(node.getNodeId()), AdminResponse.Done.class::isInstance);
      cluster.await(node.control.getRemoval());
      node.machine.kill();
    }
    AdminResponse.Status status = cluster.waitUntilBalanced(3);
    assertThat(status.nodes()).hasSize(3).allMatch(NodeStatus::metadataVoter);
    assertThat(
            cluster.administer(new AdminRequest.Decommission(status.nodes().getFirst().nodeId())))
        .isInstanceOf(AdminResponse.Refused.class);
    assertThat(cluster.administer(new AdminRequest.Decommission(99)))
        .isInstanceOf(AdminResponse.Refused.class);
    workload.stopAndVerify();
  }

  @ParameterizedTest
  @EnumSource(MoveStage.class)
  void crashOfTheSourceTargetOrMetadataLeaderLosesNothing(MoveStage stage) {
    for (int failedNodeIndex = 0; failedNodeIndex < 3; failedNodeIndex++) {
      TestCluster cluster = createLoadedCluster(3L * stage.ordinal() + failedNodeIndex, 3, 4);
      var workload = new Workload(cluster, PARENT_COUNT, CHILD_COUNT);
      TestNode target = cluster.addNode();
      cluster.simulation.runUntil(() -> findMovingPartition(cluster, target) != 0);
      int partitionId = findMovingPartition(cluster, target);
      TestNode source = cluster.findLeader(partitionId);
      TestNode crashed =
          List.of(source, target, cluster.findLeader(Replica.METADATA_GROUP_ID))
              .get(failedNodeIndex);
      cluster.simulation.runUntil(
          () ->
              hasReachedStage(
                  stage,
                  source.getReplicaStatus(partitionId),
                  target.getReplicaStatus(partitionId)));

      crashed.machine.crash();
      cluster.simulation.runFor(3_000);
      cluster.restartNode(crashed);
      cluster.waitUntilBalanced(4);
      workload.stopAndVerify();
    }
  }

  @Test
  void replicasOfADeadNodeAreRecreatedAndItMayReturn() {
    TestCluster cluster = createLoadedCluster(1, 5, 16);
    cluster.administer(new AdminRequest.Configure(null, null, 10, null, null));
    TestNode dead = cluster.findLeader(Replica.METADATA_GROUP_ID);
    dead.machine.crash();
    AdminResponse.Status status = cluster.waitUntilBalanced(4);
    assertThat(status.nodes())
        .filteredOn(NodeStatus::metadataVoter)
        .hasSize(3)
        .allMatch(node -> node.state().equals("live"));

    cluster.restartNode(dead);
    cluster.waitUntilBalanced(5);
    assertThat(cluster.readRows("t")).hasSize(CHILD_COUNT);
  }

  @Test
  void moveToANodeThatDiesIsRedirected() {
    TestCluster cluster = createLoadedCluster(1, 3, 8);
    cluster.administer(new AdminRequest.Configure(null, null, 10, null, null));
    TestNode target = cluster.addNode();
    cluster.simulation.runUntil(() -> findMovingPartition(cluster, target) != 0);
    target.machine.crash();
    cluster.waitUntilBalanced(3);
    assertThat(
            cluster.administerUntil(
                new AdminRequest.Decommission(4),
                response -> !(response instanceof AdminResponse.Decommissioning)))
        .isEqualTo(new AdminResponse.Done());
    cluster.assertConsistent();
  }

  @Test
  void nodeWithAnEmptyDiskJoinsUnderANewId() {
    TestCluster cluster = createLoadedCluster(1, 3, 8);
    TestNode wiped = cluster.nodes.getLast();
    wiped.machine.crash();
    wiped.machine.wipeDisk();
    cluster.restartNode(wiped);
    cluster.waitUntilBalanced(3);
    cluster.simulation.runFor(1_000);
    assertThat(cluster.waitUntilBalanced(3).nodes())
        .extracting(NodeStatus::nodeId)
        .containsExactly(1, 2, 4);
    assertThat(cluster.readRows("t")).hasSize(CHILD_COUNT);
  }

  @Test
  void leadersReturnAfterARestartWithoutAnyMove() {
    TestCluster cluster = createLoadedCluster(1, 4, 64);
    List<PartitionStatus> before = cluster.listPartitions();
    TestNode node = cluster.nodes.getLast();
    node.machine.kill();
    cluster.simulation.runFor(20_000);
    assertThat(cluster.listPartitions()).allMatch(partition -> partition.state().equals("ready"));
    cluster.restartNode(node);
    cluster.simulation.runFor(10_000);
    assertThat(cluster.listPartitions()).isEqualTo(before);
  }

  @Test
  void movesKeepToTheConfiguredRate() {
    TestCluster cluster = createLoadedCluster(1, 3, 64);
    cluster.administer(new AdminRequest.Configure(null, 0, null, null, null));
    TestNode target = cluster.addNode();
    cluster.simulation.runFor(10_000);
    assertThat(countReplicas(target, 64)).isZero();
    cluster.administer(new AdminRequest.Configure(null, 30, null, null, null));
    cluster.simulation.runFor(20_000);
    assertThat(countReplicas(target, 64)).isBetween(8L, 11L);
    cluster.administer(new AdminRequest.Configure(null, 600, null, null, null));
    cluster.simulation.runFor(5_000);
    assertThat(countReplicas(target, 64)).isEqualTo(48);
  }

  private static TestCluster createLoadedCluster(long seed, int nodeCount, int partitionCount) {
    TestCluster cluster = TestCluster.createInitialized(seed, nodeCount, partitionCount);
    cluster.createParentsAndChildren(PARENT_COUNT, CHILD_COUNT);
    cluster.changeSchema(
        editor -> editor.addForeignKey("k", "t.a", "p.id", ReferentialAction.CASCADE));
    cluster.waitUntilBalanced(nodeCount);
    return cluster;
  }

  /** Returns a partition that is assigned to {@code target}, or 0. */
  private static int findMovingPartition(TestCluster cluster, TestNode target) {
    ClusterView view = cluster.nodes.getFirst().control.getClusterView();
    return IntStream.rangeClosed(1, 4)
        .filter(
            id ->
                Arrays.stream(view.getReplicaNodeIds(id))
                    .anyMatch(nodeId -> nodeId == target.getNodeId()))
        .findFirst()
        .orElse(0);
  }

  private static boolean hasReachedStage(MoveStage stage, GroupStatus source, GroupStatus target) {
    boolean promoted = target != null && target.configuration().isVoter(4);
    return switch (stage) {
      case ASSIGNED -> true;
      case LEARNER_ADDED -> source.configuration().isMember(4);
      case LEARNER_CREATED -> target != null;
      case PROMOTED -> promoted;
      case SOURCE_REMOVED -> promoted && target.configuration().voters().size() == 3;
    };
  }

  private static long countReplicas(TestNode node, int partitionCount) {
    return IntStream.rangeClosed(1, partitionCount)
        .filter(id -> node.getReplicaStatus(id) != null)
        .count();
  }
}
