package io.kindb.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.PartitionLoad;
import io.kindb.control.PartitionStatus;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadBalancerTest {
  private static final int PARTITION_COUNT = 4_096;
  private static final int TOTAL_RATE = 400_000;

  private final LoadBalancer balancer = new LoadBalancer();
  private final Random random = new Random(1);
  private final Map<Integer, Double> sharesByPartitionId = new HashMap<>();
  private List<List<Integer>> plan;
  private int downNodeId;

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 12, 48})
  void onlyTheNodeOfOneHotPartitionStaysAboveTheLimit(int nodeCount) {
    planCluster(nodeCount);
    sharesByPartitionId.put(7, 0.2);

    runRounds(3);

    long limit = (long) (1.25 * TOTAL_RATE / nodeCount);
    createReport().stream()
        .collect(
            Collectors.groupingBy(
                PartitionStatus::leaderNodeId,
                Collectors.summarizingLong(partition -> partition.load().operationsPerSecond())))
        .forEach(
            (nodeId, loads) ->
                assertThat(loads.getSum() <= limit || loads.getCount() == 1)
                    .as("nodeId=%d has %s", nodeId, loads)
                    .isTrue());
    List<List<Integer>> balanced = balancer.reorderVoters(plan);
    runRounds(10);
    assertThat(balancer.reorderVoters(plan)).isEqualTo(balanced);
  }

  @Test
  void leadershipsReturnWhenTheLoadIsEvenAgain() {
    planCluster(48);
    sharesByPartitionId.put(7, 0.2);
    runRounds(3);
    assertThat(balancer.reorderVoters(plan)).isNotEqualTo(plan);

    sharesByPartitionId.clear();
    runRounds(3);

    assertThat(balancer.reorderVoters(plan)).isEqualTo(plan);
  }

  @Test
  void noiseAndABurstMoveNothing() {
    planCluster(48);
    runRounds(10);
    sharesByPartitionId.put(7, 0.2);

    runRounds(1);

    assertThat(balancer.reorderVoters(plan)).isEqualTo(plan);
  }

  @Test
  void nodeThatIsDownGetsNoFurtherLeadership() {
    planCluster(6);
    downNodeId = plan.get(7).getLast();
    sharesByPartitionId.put(7, 0.2);

    runRounds(3);

    List<List<Integer>> voters = balancer.reorderVoters(plan);
    assertThat(IntStream.range(0, plan.size()).filter(id -> !voters.get(id).equals(plan.get(id))))
        .isNotEmpty()
        .noneMatch(id -> voters.get(id).getFirst() == downNodeId);
  }

  private void planCluster(int nodeCount) {
    plan =
        PlacementPlanner.planPlacement(
            IntStream.rangeClosed(1, nodeCount)
                .mapToObj(id -> new Location(id, "host" + id, ""))
                .toList(),
            3,
            Collections.nCopies(PARTITION_COUNT + 1, List.of()));
  }

  private void runRounds(int count) {
    IntStream.range(0, count).forEach(_ -> balancer.updateLeaders(plan, createReport()));
  }

  private List<PartitionStatus> createReport() {
    List<List<Integer>> voters = balancer.reorderVoters(plan);
    return IntStream.rangeClosed(1, PARTITION_COUNT)
        .mapToObj(id -> createStatus(id, voters.get(id)))
        .toList();
  }

  private PartitionStatus createStatus(int partitionId, List<Integer> voters) {
    double evenShare =
        (1 - sharesByPartitionId.values().stream().mapToDouble(Double::doubleValue).sum())
            / PARTITION_COUNT;
    double rate =
        TOTAL_RATE
            * (evenShare * random.nextDouble(0.8, 1.2)
                + sharesByPartitionId.getOrDefault(partitionId, 0.0));
    int leaderNodeId = voters.get(voters.getFirst() == downNodeId ? 1 : 0);
    return new PartitionStatus(
        partitionId,
        leaderNodeId,
        voters,
        "ready",
        1,
        new PartitionLoad(partitionId, Math.round(rate), 0));
  }
}
