package io.kindb.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No plan gives a node more than 1.5 times the mean, or more than fits on its disk. */
class PlacementLimitTest {
  private static final int PARTITION_COUNT = 4096;

  @ParameterizedTest
  @ValueSource(ints = {48, 300, 999})
  void onlyNodeOfAZoneGetsABoundedShare(int nodeCount) {
    List<Location> oneInZone = createLocations(nodeCount, id -> id % 3 != 0 || id == 3);
    List<List<Integer>> initial = planNewCluster(createLocations(nodeCount, _ -> true));
    List<List<Integer>> repaired =
        computeStablePlan(createLocations(nodeCount, id -> id % 3 != 0), initial);
    double mean = 3.0 * PARTITION_COUNT / oneInZone.size();

    for (List<List<Integer>> current : List.of(initial, repaired)) {
      Map<Integer, Long> counts = countReplicas(computeStablePlan(oneInZone, current));

      assertThat(counts.values()).allMatch(count -> count <= Math.ceil(1.5 * mean));
      assertThat((double) counts.get(3)).isGreaterThan(1.4 * mean);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {48, 300, 999})
  void spreadIsRestoredWhenTheZoneReturns(int nodeCount) {
    List<List<Integer>> capped =
        planNewCluster(createLocations(nodeCount, id -> id % 3 != 0 || id == 3));

    List<List<Integer>> plan = computeStablePlan(createLocations(nodeCount, _ -> true), capped);

    assertThat(plan).allMatch(PlacementLimitTest::spansThreeZones);
  }

  @Test
  void overloadedNodeOfAnExistingPlacementIsRelieved() {
    List<List<Integer>> overloaded =
        PlacementPlanner.planPlacement(
                createLocations(48, id -> id % 3 != 0),
                2,
                Collections.nCopies(PARTITION_COUNT + 1, List.of()))
            .stream()
            .map(replicas -> List.of(replicas.get(0), replicas.get(1), 3))
            .toList();

    List<List<Integer>> plan =
        computeStablePlan(createLocations(48, id -> id % 3 != 0 || id == 3), overloaded);

    assertThat(countReplicas(plan).values()).allMatch(count -> count <= 559);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7})
  void clusterOfAtMostSixNodesKeepsItsSpread(int maxNodeId) {
    assertThat(planNewCluster(createLocations(maxNodeId, id -> id != 6)))
        .allMatch(PlacementLimitTest::spansThreeZones);
  }

  @ParameterizedTest
  @CsvSource({"4,1000", "4,0", "48,100", "48,0", "300,20", "999,6"})
  void nodeGetsNoMoreThanFitsOnItsDisk(int nodeCount, int maxReplicaCount) {
    List<Location> unlimited = createLocations(nodeCount, _ -> true);
    var limited = new ArrayList<>(unlimited);
    limited.set(0, limited.getFirst().withMaxReplicaCount(maxReplicaCount));
    List<List<Integer>> initial = planNewCluster(unlimited);

    List<List<Integer>> plan = computeStablePlan(limited, initial);

    assertThat(countReplicas(plan).getOrDefault(1, 0L))
        .isBetween(maxReplicaCount / 2L, (long) maxReplicaCount);
    assertThat(plan).allMatch(PlacementLimitTest::spansThreeZones);
    assertThat(countReplicas(computeStablePlan(unlimited, plan)).get(1))
        .isGreaterThanOrEqualTo(countReplicas(initial).get(1) - 2);
  }

  @Test
  void nothingMovesIfEveryDiskIsOverItsLimit() {
    List<Location> unlimited = createLocations(48, _ -> true);
    List<List<Integer>> initial = planNewCluster(unlimited);

    assertThat(
            computeStablePlan(
                unlimited.stream().map(node -> node.withMaxReplicaCount(200)).toList(), initial))
        .isEqualTo(initial);
  }

  @Test
  void arbitraryDiskLimitsGiveStablePlans() {
    var random = new SplittableRandom(1);
    for (int run = 0; run < 300; run++) {
      int partitionCount = random.nextInt(1, 300);
      List<List<Integer>> plan = Collections.nCopies(partitionCount + 1, List.of());
      for (int change = 0; change < 4; change++) {
        List<Location> locations =
            createLocations(random.nextInt(3, 20), id -> id <= 3 || random.nextInt(4) > 0).stream()
                .map(
                    node ->
                        random.nextInt(3) > 0
                            ? node
                            : node.withMaxReplicaCount(random.nextInt(partitionCount)))
                .toList();
        plan = computeStablePlan(locations, plan);

        assertThat(plan).allMatch(replicas -> Set.copyOf(replicas).size() == 3);
      }
    }
  }

  /** Returns the plan for {@code current}, and asserts that planning again changes nothing. */
  private static List<List<Integer>> computeStablePlan(
      List<Location> locations, List<List<Integer>> current) {
    List<List<Integer>> plan = PlacementPlanner.planPlacement(locations, 3, current);
    assertThat(PlacementPlanner.planPlacement(locations, 3, plan)).isEqualTo(plan);
    return plan;
  }

  private static List<List<Integer>> planNewCluster(List<Location> locations) {
    return computeStablePlan(locations, Collections.nCopies(PARTITION_COUNT + 1, List.of()));
  }

  private static boolean spansThreeZones(List<Integer> nodeIds) {
    return nodeIds.stream().map(id -> id % 3).distinct().count() == 3;
  }

  private static Map<Integer, Long> countReplicas(List<List<Integer>> plan) {
    return plan.stream()
        .skip(1)
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
  }

  private static List<Location> createLocations(int maxNodeId, IntPredicate nodeIdFilter) {
    return IntStream.rangeClosed(1, maxNodeId)
        .filter(nodeIdFilter)
        .mapToObj(id -> new Location(id, "host" + id, "zone" + id % 3))
        .toList();
  }
}
