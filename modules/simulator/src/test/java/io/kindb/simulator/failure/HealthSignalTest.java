package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.replication.NodePhase;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node has leaderships and clients only while it serves them about as fast as its peers would.
 */
class HealthSignalTest {
  private static final int NODE_COUNT = 3;
  private static final int LEADERS_PER_NODE = 75;
  private static final int NODE_INDEX = 2;
  private static final long STARVED_WAIT_MICROS = 30_000;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(5, NODE_COUNT, NODE_COUNT * LEADERS_PER_NODE);
  private final Simulation simulation = cluster.getSimulation();

  @BeforeEach
  void createTable() {
    cluster.connect(0).query("CREATE TABLE tasks (id int PRIMARY KEY)");
    simulation.runFor(8_000);
    assertThatLeadersAreBalanced();
  }

  @ParameterizedTest
  @ValueSource(longs = {STARVED_WAIT_MICROS, 60_000, 100_000})
  void starvedNodeLosesLeadershipsAndClientsWithinTwoSeconds(long waitMicros) {
    cluster.getMachine(NODE_INDEX).setMaxCpuWaitMicros(waitMicros);
    simulation.runFor(2_000);

    for (int second = 0; second < 30; second++) {
      NodeStatus status = fetchNodeStatus();
      assertThat(status.leaderCount()).isZero();
      assertThat(status.problems()).containsExactly("slow event loop");
      assertThat(listReadyIndexes()).containsExactly(0, 1);
      simulation.runFor(1_000);
    }

    cluster.getMachine(NODE_INDEX).setMaxCpuWaitMicros(0);
    simulation.runFor(22_000);
    assertThatLeadersAreBalanced();
  }

  @Test
  void loadOnAllNodesMovesNoLeadership() {
    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.getMachine(index).setMaxCpuWaitMicros(STARVED_WAIT_MICROS + index * 15_000L);
    }
    for (int second = 0; second < 20; second++) {
      if (second == 15) {
        IntStream.range(0, NODE_COUNT)
            .forEach(index -> cluster.getMachine(index).setMaxCpuWaitMicros(0));
      }
      simulation.runFor(1_000);
      assertThatLeadersAreBalanced();
    }
  }

  @Test
  void saturatedNodeKeepsItsLeadershipsAndClients() {
    cluster.getMachine(NODE_INDEX).setIterationCostMicros(STARVED_WAIT_MICROS);

    for (int second = 0; second < 10; second++) {
      simulation.runFor(1_000);
      assertThatLeadersAreBalanced();
    }
  }

  @Test
  void secondSlowNodeDoesNotPassEverythingToTheLastOne() {
    cluster.getMachine(1).setMaxCpuWaitMicros(STARVED_WAIT_MICROS);
    simulation.runFor(3_000);
    cluster.getMachine(NODE_INDEX).setMaxCpuWaitMicros(STARVED_WAIT_MICROS);
    simulation.runFor(5_000);

    assertThat(fetchNodeStatus().leaderCount()).isGreaterThan(LEADERS_PER_NODE);
    assertThat(listReadyIndexes()).containsExactly(0, NODE_INDEX);
  }

  @Test
  void starvedNodeStaysDegradedWhileHalfOfItsPeersAre() {
    cluster.getMachine(NODE_INDEX).setMaxCpuWaitMicros(STARVED_WAIT_MICROS);
    simulation.runFor(3_000);
    cluster.getNode(1).setPhase(NodePhase.WARMING_UP);
    simulation.runFor(15_000);

    assertThat(fetchNodeStatus().problems()).containsExactly("slow event loop");
    assertThat(fetchNodeStatus().leaderCount()).isZero();
  }

  @Test
  void occasionalPausesMoveNoLeadership() {
    for (int round = 0; round < 10; round++) {
      cluster.getMachine(NODE_INDEX).pause();
      simulation.runFor(400);
      cluster.getMachine(NODE_INDEX).resume();
      simulation.runFor(1_000);
      assertThatLeadersAreBalanced();
    }
  }

  @Test
  void intermittentStarvationMovesLeadershipsOnce() {
    for (int round = 0; round < 6; round++) {
      cluster.getMachine(NODE_INDEX).setMaxCpuWaitMicros(STARVED_WAIT_MICROS);
      simulation.runFor(2_000);
      cluster.getMachine(NODE_INDEX).setMaxCpuWaitMicros(0);
      simulation.runFor(8_000);
      assertThat(fetchNodeStatus().leaderCount()).isZero();
    }
  }

  @Test
  void slowDisksOnAllNodesDivertNoClient() {
    IntStream.range(0, NODE_COUNT)
        .forEach(index -> cluster.getMachine(index).setMaxBlockingLatencyMicros(1_000_000));
    IntStream.range(0, 20)
        .forEach(id -> cluster.connect(0).query("INSERT INTO tasks VALUES (%d)".formatted(id)));

    assertThat(fetchNodeStatuses()).allMatch(node -> node.problems().contains("slow disk"));
    assertThat(listReadyIndexes()).hasSize(NODE_COUNT);
  }

  @Test
  void restartedNodeTakesLeadershipsOnlyWhileItKeepsUp() {
    cluster.stopNode(NODE_INDEX);
    cluster.startNode(NODE_INDEX);
    simulation.runFor(3_000);
    // Too little to count as a slow event loop.
    cluster.getMachine(NODE_INDEX).setMaxCpuWaitMicros(10_000);
    simulation.runFor(1_500);
    int leaderCount = fetchNodeStatus().leaderCount();
    simulation.runFor(20_000);

    assertThat(leaderCount).isBetween(1, LEADERS_PER_NODE * 2 / 3);
    assertThat(fetchNodeStatus().leaderCount()).isEqualTo(leaderCount);

    cluster.getMachine(NODE_INDEX).setMaxCpuWaitMicros(0);
    simulation.runFor(8_000);
    assertThatLeadersAreBalanced();
  }

  @Test
  void warmingNodeLeadsNothingButCompletesAMajority() {
    cluster.getNode(NODE_INDEX).setPhase(NodePhase.WARMING_UP);
    simulation.runFor(2_000);
    assertThat(fetchNodeStatus().leaderCount()).isZero();
    assertThat(fetchNodeStatus().problems()).containsExactly("warming up");

    cluster.killNode(1);
    cluster.connect(0).query("INSERT INTO tasks SELECT generate_series(1, 500)");
    simulation.runFor(3_000);

    assertThat(fetchNodeStatus().leaderCount()).isZero();
  }

  @Test
  void distantNodeNeitherLeadsNorConfirms() {
    simulation.getNetwork().setDistanceMicros(cluster.getMachine(NODE_INDEX), 15_000);
    simulation.runFor(100_000);

    assertThat(fetchNodeStatus().leaderCount()).isZero();
    assertThat(fetchNodeStatuses())
        .allMatch(node -> node.problems().isEmpty() && node.leaderCount() < 130);
    assertThat(listReadyIndexes()).hasSize(NODE_COUNT);
    SimulatedConnection connection = cluster.connect(0);
    // A write of each partition refreshes the routes that still name the distant node.
    connection.query("INSERT INTO tasks SELECT generate_series(100, 5000)");
    for (int id = 0; id < 100; id++) {
      long startMillis = simulation.getNowMillis();
      connection.query("INSERT INTO tasks VALUES (%d)".formatted(id));
      connection.query("SELECT * FROM tasks WHERE id = " + id);
      assertThat(simulation.getNowMillis() - startMillis).as("id=%d", id).isLessThan(10);
    }

    simulation.getNetwork().setDistanceMicros(cluster.getMachine(NODE_INDEX), 0);
    simulation.runFor(11_000);
    assertThatLeadersAreBalanced();
  }

  @Test
  void equallyDistantMajoritiesMoveNoLeadership() {
    simulation.getNetwork().setDistanceMicros(cluster.getMachine(1), 15_000);
    simulation.getNetwork().setDistanceMicros(cluster.getMachine(2), 30_000);

    for (int round = 0; round < 20; round++) {
      simulation.runFor(5_000);
      assertThatLeadersAreBalanced();
    }
  }

  private void assertThatLeadersAreBalanced() {
    assertThat(fetchNodeStatuses())
        .allMatch(node -> node.leaderCount() == LEADERS_PER_NODE && node.problems().isEmpty());
    assertThat(listReadyIndexes()).hasSize(NODE_COUNT);
  }

  private List<Integer> listReadyIndexes() {
    return IntStream.range(0, NODE_COUNT)
        .filter(
            index ->
                simulation.await(cluster.getNode(index).createStatusCollector().checkReadiness()))
        .boxed()
        .toList();
  }

  private NodeStatus fetchNodeStatus() {
    return fetchNodeStatuses().stream()
        .filter(node -> node.nodeId() == cluster.getNodeId(NODE_INDEX))
        .findFirst()
        .orElseThrow();
  }

  private List<NodeStatus> fetchNodeStatuses() {
    return ((AdminResponse.Status)
            simulation.await(cluster.callAdmin(new AdminRequest.GetStatus())))
        .nodes();
  }
}
