package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Load delays heartbeats as a lossy link does, but must not move leaderships. */
class BusyClusterHealthTest {
  private static final int NODE_COUNT = 3;
  private static final long STALL_MILLIS = 450;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 12);
  private final Simulation simulation = cluster.getSimulation();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stalledPeersDegradeNoNode(boolean areStallsConcurrent) {
    for (int round = 0; round < 8; round++) {
      if (areStallsConcurrent) {
        stallNodes(List.of(1, 2));
      } else {
        stallNodes(List.of(1));
        stallNodes(List.of(2));
      }
      simulation.runFor(300);
    }
    assertThat(listProblems()).isEmpty();
  }

  @RepeatedTest(20)
  void queueingOnAllLinksDegradesNoNode(RepetitionInfo repetition) {
    simulation.runFor(13L * (repetition.getCurrentRepetition() - 1));
    simulation.getNetwork().setConditions(new NetworkConditions(150_000, 250_000, 0, 0, 0, 0));
    simulation.runFor(10_000);
    simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
    simulation.runFor(1_000);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void lossyNodeIsDetectedAmongStalledPeers() {
    simulation.getNetwork().setRetransmissionProbability(cluster.getMachine(0), 0.2);
    for (int round = 0; round < 4; round++) {
      stallNodes(List.of(1, 2));
      simulation.runFor(1_500);
    }
    assertThat(listProblems())
        .containsExactly(List.of((long) cluster.getNodeId(0), "slow or lossy links"));
  }

  private void stallNodes(List<Integer> nodeIndexes) {
    nodeIndexes.forEach(index -> cluster.getMachine(index).pause());
    simulation.runFor(STALL_MILLIS);
    nodeIndexes.forEach(index -> cluster.getMachine(index).resume());
  }

  private List<List<Object>> listProblems() {
    return cluster
        .connect(1)
        .query("SELECT node_id::bigint, problems FROM kindb.nodes WHERE problems IS NOT NULL");
  }
}
