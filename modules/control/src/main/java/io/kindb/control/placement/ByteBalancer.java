package io.kindb.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Relieves the nodes that hold far more bytes than the mean. A large partition exchanges its voters
 * with a small one, which keeps every count and copyset of the plan. So the {@link
 * PlacementPlanner} accepts the result, and needs no sizes.
 */
public final class ByteBalancer {
  /** In multiples of the mean. */
  private static final double OVERLOAD_FACTOR = 1.15;

  /** A smaller exchange is not worth two moves. */
  private static final double MIN_DIFFERENCE_PER_CAPACITY = 0.001;

  /** Sizes are estimates that include garbage, so only a clear difference counts. */
  private static final int MIN_SIZE_RATIO = 2;

  private static final int MAX_EXCHANGE_COUNT = 8;
  private static final int CANDIDATES_PER_NODE = 8;

  private record Exchange(int largeId, int smallId, double gain) {}

  private final List<List<Integer>> plan;
  private final long[] sizesByGroupId;
  private final Map<Integer, Long> capacitiesByNodeId;
  private final Map<Integer, Long> bytesByNodeId = new TreeMap<>();
  private final Set<Integer> movedIds = new HashSet<>();

  private ByteBalancer(
      List<List<Integer>> plan, long[] sizesByGroupId, Map<Integer, Long> capacitiesByNodeId) {
    this.plan = new ArrayList<>(plan);
    this.sizesByGroupId = sizesByGroupId;
    this.capacitiesByNodeId = capacitiesByNodeId;
    streamPartitionIds().forEach(partitionId -> addBytes(partitionId, 1));
  }

  /**
   * Returns {@code plan}, which has the voters of each group, after a few exchanges or none.
   *
   * @param capacitiesByNodeId the bytes that each node can hold; an absent one can take none
   */
  public static List<List<Integer>> exchangePartitions(
      List<List<Integer>> plan, long[] sizesByGroupId, Map<Integer, Long> capacitiesByNodeId) {
    var balancer = new ByteBalancer(plan, sizesByGroupId, capacitiesByNodeId);
    double maxBytes =
        OVERLOAD_FACTOR
            * balancer.bytesByNodeId.values().stream()
                .mapToLong(bytes -> bytes)
                .average()
                .orElse(0);
    List<Integer> nodeIds =
        balancer.bytesByNodeId.keySet().stream()
            .sorted(Comparator.comparingLong(balancer::getBytes).reversed())
            .toList();
    for (int nodeId : nodeIds) {
      while (balancer.movedIds.size() < 2 * MAX_EXCHANGE_COUNT
          && balancer.getBytes(nodeId) > maxBytes
          && balancer.tryRelieveNode(nodeId)) {}
    }
    return balancer.plan;
  }

  private boolean tryRelieveNode(int nodeId) {
    List<Integer> largeIds =
        streamPartitionIds()
            .filter(id -> plan.get(id).contains(nodeId) && !movedIds.contains(id))
            .boxed()
            .sorted(Comparator.comparingLong(id -> -sizesByGroupId[id]))
            .limit(CANDIDATES_PER_NODE)
            .toList();
    var best = new Exchange(0, 0, 0);
    for (int largeId : largeIds) {
      for (int smallId = 1; smallId < plan.size(); smallId++) {
        double gain = computeGain(nodeId, largeId, smallId);
        best = gain > best.gain ? new Exchange(largeId, smallId, gain) : best;
      }
    }
    if (best.gain > 0) {
      List<Integer> exchangedIds = List.of(best.largeId, best.smallId);
      exchangedIds.forEach(id -> addBytes(id, -1));
      Collections.swap(plan, best.largeId, best.smallId);
      exchangedIds.forEach(id -> addBytes(id, 1));
      movedIds.addAll(exchangedIds);
    }
    return best.gain > 0;
  }

  /**
   * Returns half of the fall in the sum of the nodes' squared bytes, so exchanges come to an end.
   * It is 0 unless each recipient has room, and stays clearly below the present bytes of {@code
   * nodeId}.
   */
  private double computeGain(int nodeId, int largeId, int smallId) {
    long difference = sizesByGroupId[largeId] - sizesByGroupId[smallId];
    if (sizesByGroupId[largeId] < MIN_SIZE_RATIO * sizesByGroupId[smallId]
        || difference <= MIN_DIFFERENCE_PER_CAPACITY * getCapacity(nodeId)
        || movedIds.contains(smallId)
        || plan.get(smallId).contains(nodeId)) {
      return 0;
    }
    double gain = 0;
    for (int recipientId : plan.get(smallId)) {
      if (!plan.get(largeId).contains(recipientId)) {
        long newBytes = getBytes(recipientId) + difference;
        if (newBytes > Math.min(getCapacity(recipientId), getBytes(nodeId) - difference / 2)) {
          return 0;
        }
        gain -= (double) difference * newBytes;
      }
    }
    for (int sourceId : plan.get(largeId)) {
      gain += plan.get(smallId).contains(sourceId) ? 0 : (double) difference * getBytes(sourceId);
    }
    return gain;
  }

  private void addBytes(int partitionId, int sign) {
    plan.get(partitionId)
        .forEach(
            nodeId -> bytesByNodeId.merge(nodeId, sign * sizesByGroupId[partitionId], Long::sum));
  }

  private long getBytes(int nodeId) {
    return bytesByNodeId.getOrDefault(nodeId, 0L);
  }

  private long getCapacity(int nodeId) {
    return capacitiesByNodeId.getOrDefault(nodeId, 0L);
  }

  private IntStream streamPartitionIds() {
    return IntStream.range(1, plan.size());
  }
}
