package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.replication.NodePhase;
import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node whose reads from the disk queue up keeps only the leaderships that it can serve. */
class SlowReadsTest {
  private static final int NODE_COUNT = 6;
  private static final int ZONE_COUNT = 3;
  private static final int LEADERS_PER_NODE = 60;
  private static final int COLD_NODE_INDEX = 1;

  /** The node's reads take about 70% of its capacity while all zones are up. */
  private static final long READ_COST_MICROS = 2_000;

  /** Its reads take 160% of its capacity, once it also leads partitions of the lost zone. */
  private static final long COLD_READ_COST_MICROS = 3_200;

  private static final long MAX_ZONE_LOSS_MILLIS = 3_000;

  private final SimulatedCluster cluster =
      SimulatedCluster.startInZones(1, NODE_COUNT, NODE_COUNT * LEADERS_PER_NODE, ZONE_COUNT);
  private final MixTraffic traffic =
      new MixTraffic(
          cluster,
          new TrackerTables(cluster.connect(0), new SplittableRandom(1)),
          List.of(1, 2, 4, 5));

  @BeforeEach
  void awaitBalance() {
    cluster.getSimulation().runFor(20_000);
    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.getMachine(index).setStorageMissPercent(100);
    }
  }

  @Test
  void coldSurvivorOfAZoneLossPassesOnOnlyItsExcess() {
    cluster.getMachine(COLD_NODE_INDEX).setDiskReadCostMicros(READ_COST_MICROS);
    traffic.run(1, 1_500);
    assertThat(fetchColdNodeStatus().problems()).isEmpty();

    cluster.killNode(0);
    cluster.killNode(3);
    cluster.getMachine(COLD_NODE_INDEX).setDiskReadCostMicros(COLD_READ_COST_MICROS);
    assertThat(traffic.run(1, 4_000).latenciesMillis().values().stream().flatMap(List::stream))
        .filteredOn(millis -> millis > MAX_ZONE_LOSS_MILLIS)
        .isEmpty();
    assertThat(traffic.run(1, 2_000).computeMixPercentile(99)).isLessThan(150);

    NodeStatus status = fetchColdNodeStatus();
    assertThat(status.problems()).containsExactly("slow reads");
    assertThat(status.leaderCount()).isBetween(LEADERS_PER_NODE / 3, LEADERS_PER_NODE);

    cluster.startNode(0);
    cluster.startNode(3);
    cluster.getSimulation().runFor(30_000);
    assertThat(fetchNodeStatuses())
        .allMatch(node -> node.leaderCount() == LEADERS_PER_NODE && node.problems().isEmpty());
  }

  /** The other survivor of each group has a slow loop, which costs a request far less. */
  @Test
  void coldSurvivorPassesItsExcessToNodesWithSlowLoops() {
    List<Integer> slowIndexes = List.of(2, 5);
    slowIndexes.forEach(index -> cluster.getMachine(index).setMaxCpuWaitMicros(60_000));
    traffic.run(1, 3_000);
    assertThat(fetchNodeStatuses()).filteredOn(node -> node.leaderCount() == 0).hasSize(2);
    slowIndexes.forEach(index -> cluster.getMachine(index).setMaxCpuWaitMicros(0));

    cluster.killNode(0);
    cluster.killNode(3);
    cluster.getMachine(COLD_NODE_INDEX).setDiskReadCostMicros(READ_COST_MICROS);

    assertThat(traffic.run(1, 4_000).computeMixPercentile(99)).isLessThan(MAX_ZONE_LOSS_MILLIS);
    assertThat(traffic.run(1, 2_000).computeMixPercentile(99)).isLessThan(300);
  }

  @Test
  void slowReadsAreReportedWhileHalfOfThePeersAreDegraded() {
    cluster.getNode(0).setPhase(NodePhase.WARMING_UP);
    cluster.getNode(3).setPhase(NodePhase.WARMING_UP);
    cluster.getSimulation().runFor(2_000);
    cluster.getMachine(COLD_NODE_INDEX).setDiskReadCostMicros(COLD_READ_COST_MICROS);
    traffic.run(1, 3_000);

    assertThat(fetchColdNodeStatus().problems()).containsExactly("slow reads");
  }

  @Test
  void slowReadsOnAllNodesMoveNoLeadership() {
    IntStream.range(0, NODE_COUNT)
        .forEach(index -> cluster.getMachine(index).setDiskReadCostMicros(2 * READ_COST_MICROS));

    assertThat(traffic.run(1, 3_000).computePercentile(TrackerRequest.READ_BY_KEY, 50))
        .isGreaterThan(200);
    assertThat(fetchNodeStatuses())
        .allMatch(node -> node.leaderCount() == LEADERS_PER_NODE && node.problems().isEmpty());
  }

  private NodeStatus fetchColdNodeStatus() {
    return fetchNodeStatuses().stream()
        .filter(node -> node.nodeId() == cluster.getNodeId(COLD_NODE_INDEX))
        .findFirst()
        .orElseThrow();
  }

  private List<NodeStatus> fetchNodeStatuses() {
    return ((AdminResponse.Status)
            cluster.getSimulation().await(cluster.callAdmin(new AdminRequest.GetStatus())))
        .nodes();
  }
}
