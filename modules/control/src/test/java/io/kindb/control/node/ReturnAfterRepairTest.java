package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ReferentialAction;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.replication.Configuration;
import io.kindb.replication.snapshot.SnapshotRequest;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that returns after its repair catches up from the log. */
class ReturnAfterRepairTest {
  private static final int NODE_COUNT = 9;
  private static final int PARTITION_COUNT = 72;

  private final TestCluster cluster = TestCluster.createInitialized(1, NODE_COUNT, PARTITION_COUNT);
  private final TestNode deadNode = cluster.nodes.getLast();
  private final int deadNodeId = deadNode.getNodeId();
  private List<Integer> heldPartitionIds;

  @BeforeEach
  void repairDeadNode() {
    cluster.createParentsAndChildren(20, 400);
    cluster.changeSchema(
        editor -> editor.addForeignKey("k", "t.a", "p.id", ReferentialAction.CASCADE));
    cluster.administer(new AdminRequest.Configure(null, null, 5, null, null));
    heldPartitionIds = listPartitionIds(configuration -> configuration.isVoter(deadNodeId));
    deadNode.machine.crash();
    cluster.waitUntilBalanced(NODE_COUNT - 1);
    assertThat(
            listPartitionIds(configuration -> configuration.learners().equals(List.of(deadNodeId))))
        .isEqualTo(heldPartitionIds)
        .hasSize(24);
  }

  @Test
  void returningNodeReusesMostOfItsReplicas() {
    var workload = new Workload(cluster, 20, 400);
    cluster.simulation.runFor(2_000);
    var snapshotCount = new AtomicInteger();
    cluster.simulation.setCallObserver(
        (server, _, request, _) ->
            snapshotCount.addAndGet(
                request instanceof SnapshotRequest.Finish && server.equals(deadNode.machine)
                    ? 1
                    : 0));

    cluster.restartNode(deadNode);
    cluster.waitUntilBalanced(NODE_COUNT);

    assertThat(listPartitionIds(configuration -> configuration.isVoter(deadNodeId)))
        .isEqualTo(heldPartitionIds);
    assertThat(listPartitionIds(configuration -> !configuration.learners().isEmpty())).isEmpty();

    assertThat(snapshotCount.get()).isLessThanOrEqualTo(heldPartitionIds.size() / 4);
    workload.stopAndVerify();
  }

  @Test
  void decommissionRemovesTheLearners() {
    cluster.administerUntil(
        new AdminRequest.Decommission(deadNodeId), AdminResponse.Done.class::isInstance);
    cluster.simulation.runFor(5_000);

    assertThat(listPartitionIds(configuration -> configuration.isMember(deadNodeId))).isEmpty();
  }

  private List<Integer> listPartitionIds(Predicate<Configuration> filter) {
    return IntStream.rangeClosed(1, PARTITION_COUNT)
        .filter(id -> filter.test(cluster.findLeader(id).getReplicaStatus(id).configuration()))
        .boxed()
        .toList();
  }
}
