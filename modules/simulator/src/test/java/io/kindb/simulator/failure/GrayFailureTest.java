package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.SimulatedNetwork;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes and links that work badly, while every partition keeps a connected majority. */
class GrayFailureTest {
  private static final int NODE_COUNT = 5;
  private static final int PARTITION_COUNT = 40;
  private static final long REACTION_MILLIS = 5_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(3, NODE_COUNT, PARTITION_COUNT);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedNetwork network = simulation.getNetwork();
  private int nextTaskId = 1_000;

  @BeforeEach
  void createTables() {
    SimulatedConnection connection = cluster.connect(0);
    connection.query("CREATE TABLE projects (id int PRIMARY KEY)");
    connection.query(
        "CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE)");
    connection.query("INSERT INTO projects SELECT generate_series(0, 20)");
    connection.query("INSERT INTO tasks SELECT id, 1 + id % 20 FROM generate_series(1, 400) id");
  }

  /** Some pair includes the metadata leader, and some pair shares no group. */
  @ParameterizedTest
  @CsvSource({"0,1,true", "0,2,false", "0,3,true", "0,4,true", "1,2,true", "2,0,false", "3,4,true"})
  void cutLinkStopsNoStatementCascadeOrSchemaChange(int first, int second, boolean isMutual) {
    network.block(cluster.getMachine(first), cluster.getMachine(second));
    if (isMutual) {
      network.block(cluster.getMachine(second), cluster.getMachine(first));
    }
    SimulatedConnection connection = cluster.connect(first);
    long startMillis = simulation.getNowMillis();
    connection.query("DELETE FROM projects WHERE id > 0");
    connection.query("ALTER TABLE tasks ADD COLUMN title text");
    assertThat(cluster.connect(second).query("SELECT count(title), count(*) FROM tasks"))
        .containsExactly(List.of(0L, 0L));
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(30_000);
  }

  @Test
  void cutLinkIsReportedUntilItIsRepaired() {
    network.block(cluster.getMachine(0), cluster.getMachine(1));
    runInserts(List.of(0, 1), REACTION_MILLIS);
    assertThat(readNodeColumn("problems", 0))
        .isEqualTo("no direct link to node " + cluster.getNodeId(1));
    assertThat(readNodeColumn("problems", 2)).isNull();
    assertThat(cluster.connect(0).query("SELECT * FROM kindb.check"))
        .allMatch(finding -> "unchecked_replicas".equals(finding.getFirst()));
    network.heal();
    simulation.runFor(15_000);
    assertThat(readNodeColumn("problems", 0)).isNull();
    assertThat(readNodeColumn("leader_count", 0)).isEqualTo(8L);
  }

  @Test
  void leadershipLeavesNodeWithSlowDiskAndReturns() {
    cluster.getMachine(1).setMaxBlockingLatencyMicros(1_000_000);
    assertThatNodeIsAvoided(1, "slow disk");
    cluster.getMachine(1).setMaxBlockingLatencyMicros(1_000);
    simulation.runFor(30_000);
    assertThat(readNodeColumn("problems", 1)).isNull();
    assertThat(readNodeColumn("leader_count", 1)).isEqualTo(8L);
  }

  @Test
  void leadershipLeavesLossyNode() {
    network.setRetransmissionProbability(cluster.getMachine(1), 0.2);
    assertThatNodeIsAvoided(1, "slow or lossy links");
  }

  @Test
  void stoppedNodeMakesNoOtherLookDegraded() {
    cluster.getMachine(1).pause();
    for (int round = 0; round < 5; round++) {
      assertThat(cluster.connect(0).query("SELECT * FROM kindb.nodes WHERE problems IS NOT NULL"))
          .isEmpty();
    }
  }

  @Test
  void restartedNodeTakesItsLeadershipsGradually() {
    cluster.stopNode(1);
    cluster.startNode(1);
    simulation.runFor(REACTION_MILLIS);
    assertThat((Long) readNodeColumn("leader_count", 1)).isLessThan(6);
    simulation.runFor(15_000);
    assertThat(readNodeColumn("leader_count", 1)).isEqualTo(8L);
  }

  private void assertThatNodeIsAvoided(int nodeIndex, String expectedProblem) {
    List<Integer> healthyIndexes =
        IntStream.range(0, NODE_COUNT).filter(index -> index != nodeIndex).boxed().toList();
    runInserts(healthyIndexes, REACTION_MILLIS);
    assertThat(runInserts(healthyIndexes, 10_000)).isLessThan(20);
    assertThat(readNodeColumn("problems", nodeIndex)).isEqualTo(expectedProblem);
    assertThat(readNodeColumn("leader_count", nodeIndex)).isEqualTo(0L);
  }

  /** Returns the 99th percentile of the latency, in simulated milliseconds. */
  private long runInserts(List<Integer> nodeIndexes, long durationMillis) {
    long endMillis = simulation.getNowMillis() + durationMillis;
    var latencies = new ArrayList<Long>();
    while (simulation.getNowMillis() < endMillis) {
      long startMillis = simulation.getNowMillis();
      cluster
          .connect(nodeIndexes.get(nextTaskId % nodeIndexes.size()))
          .query("INSERT INTO tasks VALUES (%d, %d)".formatted(nextTaskId, nextTaskId++ % 21));
      latencies.add(simulation.getNowMillis() - startMillis);
      simulation.runFor(20);
    }
    Collections.sort(latencies);
    return latencies.get(latencies.size() * 99 / 100);
  }

  private Object readNodeColumn(String columnName, int nodeIndex) {
    return cluster
        .connect(nodeIndex)
        .query(
            "SELECT %s FROM kindb.nodes WHERE node_id = %d"
                .formatted(columnName, cluster.getNodeId(nodeIndex)))
        .getFirst()
        .getFirst();
  }
}
