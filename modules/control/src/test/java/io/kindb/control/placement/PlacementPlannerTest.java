package io.kindb.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
  @ParameterizedTest
  @CsvSource({
    "1,256",
    "2,256",
    "3,1",
    "3,256",
    "5,16",
    "5,256",
    "24,4096",
    "48,4096",
    "100,256",
    "300,4096",
    "1000,4096"
  })
  void newClusterIsEvenAndStable(int nodeCount, int partitionCount) {
    List<Location> nodes = createNodes(nodeCount);
    List<List<Integer>> placement = planNewCluster(nodes, partitionCount);
    assertBalanced(nodes, placement);
    assertThat(PlacementPlanner.planPlacement(nodes, 3, placement)).isEqualTo(placement);
  }

  @ParameterizedTest
  @CsvSource({
    "3,4,256",
    "5,6,256",
    "4,5,4096",
    "6,24,4096",
    "24,6,4096",
    "48,49,4096",
    "49,48,4096",
    "48,96,4096",
    "300,301,4096",
    "900,1000,4096"
  })
  void resizingMovesLittleMoreThanItMust(int oldCount, int newCount, int partitionCount) {
    List<List<Integer>> before = planNewCluster(createNodes(oldCount), partitionCount);
    List<List<Integer>> after = PlacementPlanner.planPlacement(createNodes(newCount), 3, before);
    double minimumMoveCount =
        3.0 * partitionCount * Math.abs(newCount - oldCount) / Math.max(oldCount, newCount);
    assertBalanced(createNodes(newCount), after);
    assertThat((double) countMoves(before, after)).isLessThan(1.7 * minimumMoveCount);
  }

  @Test
  void nodeOfALargeClusterLeadsInFewCopysets() {
    List<List<Integer>> partitions = planNewCluster(createNodes(48), 4096).subList(1, 4097);
    long mainCopysetPartitionCount =
        partitions.stream()
            .collect(Collectors.groupingBy(replicas -> replicas, Collectors.counting()))
            .values()
            .stream()
            .sorted(Comparator.reverseOrder())
            .limit(2 * 48)
            .mapToLong(Long::longValue)
            .sum();
    assertThat(mainCopysetPartitionCount).isGreaterThan(4_096 * 9 / 10);
  }

  @ParameterizedTest
  @CsvSource({"48, 48", "6, 48", "24, 48"})
  void mostNodesShareAPeer(int initialCount, int nodeCount) {
    List<List<Integer>> placement =
        PlacementPlanner.planPlacement(
            createNodes(nodeCount), 3, planNewCluster(createNodes(initialCount), 4096));
    var peersByNodeId = new HashMap<Integer, Set<Integer>>();
    for (List<Integer> replicas : placement.subList(1, placement.size())) {
      replicas.forEach(
          id -> peersByNodeId.computeIfAbsent(id, _ -> new HashSet<>()).addAll(replicas));
    }
    long connectedPairCount =
        peersByNodeId.values().stream()
            .mapToLong(
                peers ->
                    peersByNodeId.values().stream()
                        .filter(otherPeers -> !Collections.disjoint(peers, otherPeers))
                        .count())
            .sum();
    assertThat((double) connectedPairCount / nodeCount / nodeCount).isGreaterThan(0.9);
  }

  @Test
  void peersStayFewWhenNodesAreAddedOneAtATime() {
    List<List<Integer>> placement = planNewCluster(createNodes(1), 1024);
    for (int nodeCount = 2; nodeCount <= 60; nodeCount++) {
      placement = PlacementPlanner.planPlacement(createNodes(nodeCount), 3, placement);
      assertBalanced(createNodes(nodeCount), placement);
    }
  }

  @Test
  void planningAgainHalfwayConverges() {
    List<List<Integer>> before = planNewCluster(createNodes(6), 1024);
    List<List<Integer>> planned = PlacementPlanner.planPlacement(createNodes(12), 3, before);
    List<List<Integer>> halfway =
        IntStream.range(0, before.size())
            .mapToObj(id -> (id % 2 == 0 ? before : planned).get(id))
            .toList();
    List<List<Integer>> replanned = PlacementPlanner.planPlacement(createNodes(12), 3, halfway);
    assertBalanced(createNodes(12), replanned);
    assertThat(countMoves(halfway, replanned)).isLessThan(2 * countMoves(halfway, planned));
  }

  @ParameterizedTest
  @CsvSource({"6,3", "9,3", "7,3", "40,4", "1000,50"})
  void noTwoReplicasShareAHost(int nodeCount, int hostCount) {
    List<Location> nodes =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(id -> new Location(id, "host" + id % hostCount, ""))
            .toList();
    assertThat(getPartitions(planNewCluster(nodes, 4096)))
        .allMatch(replicas -> replicas.stream().map(id -> id % hostCount).distinct().count() == 3);
  }

  @Test
  void replicasSpreadToANewZone() {
    List<Location> nodes =
        IntStream.rangeClosed(1, 12)
            .mapToObj(id -> new Location(id, "host" + id, "zone" + (id - 1) / 4))
            .toList();
    List<List<Integer>> placement =
        PlacementPlanner.planPlacement(nodes, 3, planNewCluster(nodes.subList(0, 8), 256));
    assertThat(placement)
        .allMatch(replicas -> replicas.stream().map(id -> (id - 1) / 4).distinct().count() == 3);
    assertBalanced(nodes, placement);
  }

  @Test
  void arbitraryChangesGiveValidAndStablePlans() {
    var random = new SplittableRandom(1);
    for (int run = 0; run < 100; run++) {
      int hostCount = random.nextInt(1, 12);
      int zoneCount = random.nextInt(1, 5);
      List<List<Integer>> placement = Collections.nCopies(random.nextInt(2, 200), List.of());
      for (int change = 0; change < 5; change++) {
        List<Location> nodes =
            random
                .ints(random.nextInt(1, 20), 1, 25)
                .distinct()
                .mapToObj(
                    id ->
                        new Location(
                            id, "host" + id % hostCount, "zone" + id % hostCount % zoneCount))
                .toList();
        int replicaCount = Math.min(nodes.size(), random.nextInt(1, 6));

        placement = PlacementPlanner.planPlacement(nodes, replicaCount, placement);
        for (List<Integer> replicas : getPartitions(placement)) {
          assertThat(replicas)
              .hasSize(replicaCount)
              .doesNotHaveDuplicates()
              .isSubsetOf(nodes.stream().map(Location::nodeId).toList());
        }
        assertSpreadOverHosts(nodes, getPartitions(placement));
        assertThat(
                countMoves(
                    placement, PlacementPlanner.planPlacement(nodes, replicaCount, placement)))
            .as("run=%d", run)
            .isZero();
      }
    }
  }

  @Test
  void replicaCountCanBeRaisedAndLowered() {
    List<Location> nodes = createNodes(10);
    List<List<Integer>> raised =
        PlacementPlanner.planPlacement(nodes, 5, planNewCluster(nodes, 256));
    assertThat(raised).allMatch(replicas -> Set.copyOf(replicas).size() == 5);
    assertBalanced(nodes, PlacementPlanner.planPlacement(nodes, 3, raised));
  }

  @Test
  void metadataGroupGrowsToFiveAndReplacesOnlyALostVoter() {
    List<List<Integer>> small = planNewCluster(createNodes(4), 64);
    assertThat(small.getFirst()).containsExactly(1, 2, 3);
    assertThat(PlacementPlanner.planPlacement(createNodes(30), 3, small).getFirst())
        .hasSize(5)
        .contains(1, 2, 3);
    assertThat(PlacementPlanner.planPlacement(createNodes(4).subList(1, 4), 3, small).getFirst())
        .containsExactly(2, 3, 4);
  }

  @ParameterizedTest
  @CsvSource({"2", "3", "4", "6", "8", "9", "12", "16"})
  void eachEventLoopGetsLeaders(int loopCount) {
    List<List<Integer>> placement = planNewCluster(createNodes(3), 256);
    Map<List<Integer>, Long> leaderCounts =
        IntStream.rangeClosed(1, 256)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    id -> List.of(placement.get(id).getFirst(), id % loopCount),
                    Collectors.counting()));
    assertThat(leaderCounts.values())
        .hasSize(3 * loopCount)
        .allMatch(count -> count <= Math.ceilDiv(256, 3 * loopCount) + 1);
  }

  /** Replicas may share a host only if every node of an unused host is above the mean. */
  private static void assertSpreadOverHosts(List<Location> nodes, List<List<Integer>> partitions) {
    int replicaCount = partitions.getFirst().size();
    double mean = (double) replicaCount * partitions.size() / nodes.size();
    for (List<Integer> replicas : partitions) {
      Set<String> hosts =
          nodes.stream()
              .filter(node -> replicas.contains(node.nodeId()))
              .map(Location::host)
              .collect(Collectors.toSet());
      List<Location> alternatives =
          nodes.stream().filter(node -> !hosts.contains(node.host())).toList();
      if (hosts.size() < replicaCount && !alternatives.isEmpty()) {
        assertThat(nodes).hasSizeGreaterThan(2 * replicaCount);
        assertThat(
                summarizeCounts(alternatives, partitions.stream().flatMap(List::stream)).getMin())
            .isGreaterThanOrEqualTo((int) Math.ceil(mean));
      }
    }
  }

  private static void assertBalanced(List<Location> nodes, List<List<Integer>> placement) {
    List<List<Integer>> partitions = getPartitions(placement);
    assertThat(partitions)
        .allMatch(replicas -> Set.copyOf(replicas).size() == Math.min(3, nodes.size()));
    IntSummaryStatistics replicaCounts =
        summarizeCounts(nodes, partitions.stream().flatMap(List::stream));
    assertThat(replicaCounts.getMax() - replicaCounts.getMin())
        .as("%d nodes: %s", nodes.size(), replicaCounts)
        .isLessThanOrEqualTo(4);
    IntSummaryStatistics leaderCounts =
        summarizeCounts(nodes, partitions.stream().map(List::getFirst));
    assertThat(leaderCounts.getMax() - leaderCounts.getMin())
        .as("%d nodes: %s", nodes.size(), leaderCounts)
        .isLessThanOrEqualTo(1);
    var peersByNode = new HashMap<Integer, Set<Integer>>();
    partitions.forEach(
        replicas ->
            replicas.forEach(
                id -> peersByNode.computeIfAbsent(id, _ -> new HashSet<>()).addAll(replicas)));
    assertThat(peersByNode.values())
        .allMatch(peersAndSelf -> peersAndSelf.size() <= PlacementPlanner.PEER_COUNT + 1);
  }

  private static IntSummaryStatistics summarizeCounts(
      List<Location> nodes, Stream<Integer> nodeIds) {
    Map<Integer, Long> counts =
        nodeIds.collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    return nodes.stream()
        .mapToInt(node -> counts.getOrDefault(node.nodeId(), 0L).intValue())
        .summaryStatistics();
  }

  private static long countMoves(List<List<Integer>> before, List<List<Integer>> after) {
    return IntStream.range(1, before.size())
        .mapToLong(
            id -> after.get(id).stream().filter(nodeId -> !before.get(id).contains(nodeId)).count())
        .sum();
  }

  private static List<List<Integer>> getPartitions(List<List<Integer>> placement) {
    return placement.subList(1, placement.size());
  }

  private static List<List<Integer>> planNewCluster(List<Location> nodes, int partitionCount) {
    return PlacementPlanner.planPlacement(
        nodes, 3, Collections.nCopies(partitionCount + 1, List.of()));
  }

  private static List<Location> createNodes(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(id -> new Location(id, "localhost", ""))
        .toList();
  }
}
