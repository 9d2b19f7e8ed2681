package io.kindb.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteBalancerTest {
  private static final int PARTITION_COUNT = 4_096;
  private static final long MEAN_BYTES = 125_000_000;

  private final Random random = new Random(1);
  private final long[] sizes =
      random.longs(1 + PARTITION_COUNT, MEAN_BYTES * 7 / 10, MEAN_BYTES * 13 / 10).toArray();
  private final Map<Integer, Long> capacities = new HashMap<>();
  private List<Location> locations;
  private List<List<Integer>> plan;

  @ParameterizedTest
  @ValueSource(ints = {12, 48})
  void largePartitionsOfOneNodeAreSpreadAndThenStay(int nodeCount) {
    planCluster(nodeCount);
    List<List<Integer>> initialPlan = plan;
    enlargePartitions(1, 20, 4_000_000_000L);
    assertThat(computeMaxShare()).isGreaterThan(1.35);

    runRounds(10);
    List<List<Integer>> balanced = plan;
    runRounds(1);

    assertThat(computeMaxShare()).isLessThan(1.16);
    assertThat(plan).isEqualTo(balanced);
    assertThat(IntStream.rangeClosed(1, PARTITION_COUNT))
        .filteredOn(id -> !plan.get(id).equals(initialPlan.get(id)))
        .hasSizeLessThanOrEqualTo(2 * 20);
    assertThat(PlacementPlanner.planPlacement(locations, 3, plan)).isEqualTo(plan);
  }

  @Test
  void noiseAndASingleGiantPartitionMoveNothing() {
    planCluster(48);
    enlargePartitions(1, 1, 50_000_000_000L);

    assertThat(ByteBalancer.exchangePartitions(plan, sizes, capacities)).isEqualTo(plan);
  }

  @Test
  void nodesWithoutRoomTakeNoLargePartition() {
    planCluster(48);
    enlargePartitions(1, 20, 4_000_000_000L);
    capacities.replaceAll((_, _) -> 270 * MEAN_BYTES);

    assertThat(ByteBalancer.exchangePartitions(plan, sizes, capacities)).isEqualTo(plan);
  }

  private void planCluster(int nodeCount) {
    locations =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(id -> new Location(id, "host" + id, "zone" + id % 3))
            .toList();
    locations.forEach(location -> capacities.put(location.nodeId(), 500_000_000_000L));
    plan =
        PlacementPlanner.planPlacement(
            locations, 3, Collections.nCopies(1 + PARTITION_COUNT, List.of()));
  }

  private void enlargePartitions(int nodeId, int count, long sizeBytes) {
    IntStream.rangeClosed(1, PARTITION_COUNT)
        .filter(id -> plan.get(id).contains(nodeId))
        .limit(count)
        .forEach(id -> sizes[id] = sizeBytes);
  }

  private void runRounds(int count) {
    for (int round = 0; round < count; round++) {
      plan = ByteBalancer.exchangePartitions(plan, sizes, capacities);
    }
  }

  /** Returns the bytes of the fullest node, in multiples of the mean. */
  private double computeMaxShare() {
    long[] nodeBytes = new long[locations.size()];
    for (int id = 1; id <= PARTITION_COUNT; id++) {
      for (int nodeId : plan.get(id)) {
        nodeBytes[nodeId - 1] += sizes[id];
      }
    }
    var statistics = Arrays.stream(nodeBytes).summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }
}
