package io.kindb.control.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes where the replicas of every group should be.
 *
 * <p>Partitions are placed on a fixed number of <i>copysets</i> per node, and each copyset holds an
 * equal share of them. So replicas are spread evenly, and a node has about {@link #PEER_COUNT}
 * peers whatever the size of the cluster. The copysets are not stored: they are recovered from the
 * current placement and edited as little as possible, which keeps the number of moves small.
 */
public final class PlacementPlanner {
  static final int PEER_COUNT = 12;

  /** The cluster size from which the metadata group tolerates two failures. */
  private static final int LARGE_CLUSTER_NODE_COUNT = 25;

  private static final int MAX_ROUND_COUNT = 16;

  private final NodeSet nodes;
  private final int replicaCount;

  private PlacementPlanner(List<Location> locations, int replicaCount) {
    nodes = new NodeSet(locations);
    this.replicaCount = Math.min(replicaCount, locations.size());
  }

  /**
   * Returns the node ids of each group, preferred leader first.
   *
   * @param locations the nodes that may hold replicas; not empty
   * @param currentVoters the same for the present, by group id; empty lists for a new cluster
   */
  public static List<List<Integer>> planPlacement(
      List<Location> locations, int replicaCount, List<List<Integer>> currentVoters) {
    var planner = new PlacementPlanner(locations, replicaCount);
    List<List<Integer>> current = currentVoters.stream().map(planner.nodes::findIndexes).toList();
    var planned = new ArrayList<List<Integer>>();
    planned.add(planner.planMetadataGroup(current.getFirst()));
    planned.addAll(planner.planPartitions(current.subList(1, current.size())));
    return planned.stream().map(planner.nodes::getNodeIds).toList();
  }

  /** Returns the cost of the hosts and zones that {@code location} shares with {@code members}. */
  public static int computeConflictCost(Location location, List<Location> members) {
    var nodes = new NodeSet(Stream.concat(Stream.of(location), members.stream()).toList());
    return nodes.computeConflictCost(0, IntStream.range(0, nodes.getSize()).boxed().toList(), 0);
  }

  private List<Integer> planMetadataGroup(List<Integer> current) {
    boolean large = nodes.getSize() >= LARGE_CLUSTER_NODE_COUNT || replicaCount >= 5;
    int voterCount = Math.min(large ? 5 : 3, nodes.getSize());
    return CopysetBalancer.balanceCopysets(
            nodes, NodeLimits.createUnlimited(nodes.getSize()), List.of(current), voterCount)
        .getFirst();
  }

  /**
   * An edit can make room for another within a node's limits, so it is repeated until a placement
   * recurs. Planning from that placement yields it again.
   */
  private List<List<Integer>> planPartitions(List<List<Integer>> current) {
    List<List<Integer>> planned = current;
    var visitedPlacements = new HashSet<List<List<Integer>>>();
    while (visitedPlacements.size() < MAX_ROUND_COUNT && visitedPlacements.add(planned)) {
      planned = improvePlacement(planned);
    }
    return LeaderBalancer.chooseLeaders(nodes.getSize(), planned, current);
  }

  private List<List<Integer>> improvePlacement(List<List<Integer>> current) {
    int[] currentSizes = new int[computeCopysetCount(current.size())];
    List<List<Integer>> currentCopysets = recoverCopysets(current, currentSizes);
    NodeLimits limits = NodeLimits.compute(nodes, replicaCount, currentCopysets, current);
    List<List<Integer>> copysets =
        CopysetBalancer.balanceCopysets(nodes, limits, currentCopysets, replicaCount);
    List<List<Integer>> planned =
        PartitionDistributor.distributePartitions(nodes.getSize(), copysets, currentSizes, current);
    long excessChange =
        limits.sumExcessCosts(nodes, planned, copysets.size())
            - limits.sumExcessCosts(nodes, current, copysets.size());
    boolean isAdopted =
        current.stream().anyMatch(replicas -> replicas.size() != replicaCount)
            || excessChange < 0
            || (excessChange == 0 && isImprovement(planned, current));
    return isAdopted ? planned : current;
  }

  private int computeCopysetCount(int partitionCount) {
    int peersPerCopyset = replicaCount * (replicaCount - 1);
    int copysetsPerNode = peersPerCopyset == 0 ? 1 : Math.max(1, PEER_COUNT / peersPerCopyset);
    return Math.min(partitionCount, copysetsPerNode * nodes.getSize());
  }

  /**
   * Apportions the copysets to the node sets that are in use, by their numbers of partitions, and
   * stores those numbers in {@code currentSizes}. A node set may yield several copysets, or none.
   */
  private List<List<Integer>> recoverCopysets(List<List<Integer>> current, int[] currentSizes) {
    var remainingCounts = new LinkedHashMap<List<Integer>, Double>();
    current.forEach(
        replicas -> remainingCounts.merge(replicas.stream().sorted().toList(), 1.0, Double::sum));
    double share = (double) current.size() / currentSizes.length;
    // When copysets must go, those that have lost a node go first: their partitions move anyway.
    Comparator<Map.Entry<List<Integer>, Double>> priority =
        Comparator.comparingDouble(
            entry -> entry.getValue() - (entry.getKey().size() < replicaCount ? 1.5 : 0));
    var copysets = new ArrayList<List<Integer>>();
    for (int index = 0; index < currentSizes.length; index++) {
      var largest = Collections.max(remainingCounts.entrySet(), priority);
      copysets.add(largest.getKey());
      currentSizes[index] = (int) Math.round(Math.min(largest.getValue(), Math.ceil(share)));
      largest.setValue(largest.getValue() - share);
    }
    return copysets;
  }

  /** Moves must repair something, so planning again on an unchanged cluster moves nothing. */
  private boolean isImprovement(List<List<Integer>> planned, List<List<Integer>> current) {
    return sumConflictCosts(planned) < sumConflictCosts(current)
        || computeImbalance(current) > computeImbalance(planned) + 1
        || countUsedNodes(current) < countUsedNodes(planned);
  }

  private long sumConflictCosts(List<List<Integer>> placement) {
    return placement.stream().mapToLong(nodes::computeConflictCost).sum();
  }

  private static long countUsedNodes(List<List<Integer>> placement) {
    return placement.stream().flatMap(List::stream).distinct().count();
  }

  /** Returns the difference between the greatest and the least replica count of a node. */
  private int computeImbalance(List<List<Integer>> placement) {
    var statistics = Arrays.stream(nodes.countReplicas(placement)).summaryStatistics();
    return statistics.getMax() - statistics.getMin();
  }
}
