package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.control.image.Assignment;
import io.kindb.control.image.Topology;
import io.kindb.replication.Replica;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A silent zone is not repaired until an operator decommissions it, or part of it returns. */
class ZoneOutageTest {
  private static final int TIMEOUT_SECONDS = 20;
  private static final long TIMEOUT_MILLIS = 1_000L * TIMEOUT_SECONDS;

  private TestCluster cluster;

  @Test
  void zoneThatStopsAndReturnsGraduallyCausesNoMove() {
    createCluster("abcabcabc");
    List<Assignment> assignments = getTopology().assignments();

    List<TestNode> stoppedNodes = stopZone("c");

    assertThat(listWarnings())
        .singleElement()
        .asString()
        .contains("zone c is silent", "nodes 3,6,9");
    for (TestNode node : stoppedNodes) {
      cluster.restartNode(node);
      cluster.simulation.runFor(TIMEOUT_MILLIS / 3);
    }
    cluster.simulation.runFor(2 * TIMEOUT_MILLIS);
    assertThat(getTopology().assignments()).isEqualTo(assignments);
    assertThat(listWarnings()).isEmpty();
  }

  @Test
  void decommissionOfASilentZoneStartsItsRepair() {
    createCluster("abcabcabc");
    stopZone("c");

    List.of(3, 6, 9).forEach(nodeId -> cluster.administer(new AdminRequest.Decommission(nodeId)));

    cluster.waitUntilBalanced(6);
    assertThat(listWarnings()).isEmpty();
  }

  @Test
  void onlyReturningNodeGetsABoundedShareAndTheSpreadIsReported() {
    createCluster("abcabcabc");

    TestNode returned = cluster.restartNode(stopZone("c").getFirst());

    cluster.waitUntilBalanced(7);
    assertThat(cluster.listPartitions())
        .filteredOn(partition -> partition.replicaNodeIds().contains(returned.getNodeId()))
        .hasSize(18);
    assertThat(listWarnings())
        .singleElement()
        .asString()
        .startsWith("10 partitions are not spread evenly over zones");
  }

  @Test
  void onlyNodeOfAZoneIsRepairedLikeAnyNode() {
    createCluster("abcab");

    stopZone("c");

    assertThat(getTopology().countAssignments(3)).isZero();
  }

  @Test
  void newMetadataLeaderKeepsTheRepairSuspended() {
    createCluster("abcdabcd");
    List<Assignment> assignments = getTopology().assignments();
    stopZone("d");

    TestNode leader = cluster.findLeader(Replica.METADATA_GROUP_ID);
    leader.machine.kill();
    cluster.restartNode(leader);
    cluster.simulation.runFor(2 * TIMEOUT_MILLIS);

    assertThat(getTopology().assignments()).isEqualTo(assignments);
  }

  /** Each character of {@code zones} is the zone of one node. */
  private void createCluster(String zones) {
    cluster =
        TestCluster.createInZones(1, zones.chars().mapToObj(Character::toString).toList(), 28);
    cluster.administer(new AdminRequest.Configure(null, null, TIMEOUT_SECONDS, null, null));
  }

  private List<TestNode> stopZone(String zone) {
    List<TestNode> nodes = cluster.nodes.stream().filter(node -> node.zone.equals(zone)).toList();
    for (TestNode node : nodes) {
      node.machine.kill();
      cluster.simulation.runFor(TIMEOUT_MILLIS / 6);
    }
    cluster.simulation.runFor(3 * TIMEOUT_MILLIS);
    return nodes;
  }

  private Topology getTopology() {
    return cluster.nodes.getFirst().control.getTopology();
  }

  private List<String> listWarnings() {
    return cluster.nodes.getFirst().control.listPlacementWarnings();
  }
}
