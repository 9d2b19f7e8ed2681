package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.control.RestartCheck;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node whose round trips are milliseconds longer than those of its peers leads nothing. */
class HighLatencyTest {
  private static final int NODE_COUNT = 12;
  private static final int NODE_INDEX = 7;
  private static final long JITTER_MICROS = 4_000;

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, NODE_COUNT, 240);
  private final Simulation simulation = cluster.getSimulation();
  private List<Integer> initialLeaderCounts = List.of();

  @BeforeEach
  void awaitBalance() {
    simulation.runFor(20_000);
    initialLeaderCounts = listLeaderCounts();
    assertThat(initialLeaderCounts).doesNotContain(0);
  }

  @Test
  void nodeWithHighLatencyLeadsNothingUntilItRecovers() {
    setJitterMicros(NODE_INDEX, JITTER_MICROS);
    simulation.runFor(6_000);

    for (int second = 0; second < 30; second++) {
      assertThat(fetchStatus().nodes())
          .filteredOn(node -> !node.problems().isEmpty())
          .singleElement()
          .satisfies(
              node -> {
                assertThat(node.nodeId()).isEqualTo(cluster.getNodeId(NODE_INDEX));
                assertThat(node.problems()).containsExactly("high latency");
                assertThat(node.leaderCount()).isZero();
              });
      simulation.runFor(1_000);
    }
    assertThat(RestartCheck.listBlockers(fetchStatus(), fetchStatus())).isEmpty();

    setJitterMicros(NODE_INDEX, 0);
    simulation.runFor(30_000);
    assertThat(listLeaderCounts()).isEqualTo(initialLeaderCounts);
  }

  @Test
  void shortEpisodeOfHighLatencyMovesNoLeadership() {
    setJitterMicros(NODE_INDEX, JITTER_MICROS);
    simulation.runFor(2_000);
    setJitterMicros(NODE_INDEX, 0);

    assertThatLeadersStay();
  }

  @Test
  void latencyOfAllNodesMovesNoLeadership() {
    for (int index = 0; index < NODE_COUNT; index++) {
      setJitterMicros(index, JITTER_MICROS);
    }
    assertThatLeadersStay();
  }

  @Test
  void saturatedNodeKeepsItsLeaderships() {
    cluster.getMachine(NODE_INDEX).setIterationCostMicros(30_000);
    assertThatLeadersStay();
  }

  private void assertThatLeadersStay() {
    for (int second = 0; second < 15; second++) {
      simulation.runFor(1_000);
      assertThat(listLeaderCounts()).isEqualTo(initialLeaderCounts);
    }
  }

  private void setJitterMicros(int nodeIndex, long meanMicros) {
    simulation.getNetwork().setJitterMicros(cluster.getMachine(nodeIndex), meanMicros);
  }

  private List<Integer> listLeaderCounts() {
    return fetchStatus().nodes().stream().map(NodeStatus::leaderCount).toList();
  }

  private AdminResponse.Status fetchStatus() {
    return (AdminResponse.Status) simulation.await(cluster.callAdmin(new AdminRequest.GetStatus()));
  }
}
