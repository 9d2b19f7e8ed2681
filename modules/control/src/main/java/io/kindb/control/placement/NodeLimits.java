package io.kindb.control.placement;

import java.util.Arrays;
import java.util.List;

/**
 * The number of copysets that each node may belong to. A node has two limits: its disk, and a
 * multiple of the mean. Both take precedence over the spread across hosts and zones, and are
 * exceeded only if a copyset would otherwise lack a member.
 */
final class NodeLimits {
  private static final double MAX_RATIO_TO_MEAN = 1.5;
  private static final int MEAN_LIMIT_COST = 1;
  private static final int DISK_LIMIT_COST = 2;

  private final int meanLimit;
  private final int[] diskLimits;

  private NodeLimits(int meanLimit, int[] diskLimits) {
    this.meanLimit = meanLimit;
    this.diskLimits = diskLimits;
  }

  static NodeLimits createUnlimited(int nodeCount) {
    int[] diskLimits = new int[nodeCount];
    Arrays.fill(diskLimits, Integer.MAX_VALUE);
    return new NodeLimits(Integer.MAX_VALUE, diskLimits);
  }

  /**
   * With at most two nodes for each replica, the mean imposes no limit: five nodes in three zones
   * survive the loss of a zone only if one of them holds every partition.
   *
   * @param copysets the node indexes of each copyset
   * @param current those of each partition
   */
  static NodeLimits compute(
      NodeSet nodes, int replicaCount, List<List<Integer>> copysets, List<List<Integer>> current) {
    int copysetCount = copysets.size();
    double mean = (double) copysetCount * replicaCount / nodes.getSize();
    int meanLimit =
        nodes.getSize() <= 2 * replicaCount
            ? Integer.MAX_VALUE
            : (int) Math.max(Math.ceil(mean), MAX_RATIO_TO_MEAN * mean);
    int[] diskLimits = new int[nodes.getSize()];
    int[] heldCounts = nodes.countReplicas(current);
    int[] membershipCounts = nodes.countReplicas(copysets);
    for (int node = 0; node < diskLimits.length; node++) {
      int maxCount = nodes.getMaxReplicaCount(node);
      // Rounding to whole copysets must not evict replicas that fit.
      int keptCount = heldCounts[node] <= maxCount ? membershipCounts[node] : 0;
      diskLimits[node] = Math.max(maxCount / Math.ceilDiv(current.size(), copysetCount), keptCount);
    }
    return new NodeLimits(meanLimit, diskLimits);
  }

  /** Returns 0 if {@code node} may be in {@code membershipCount} copysets, and more otherwise. */
  int computeExcessCost(int node, int membershipCount) {
    return (membershipCount > diskLimits[node] ? DISK_LIMIT_COST : 0)
        + (membershipCount > meanLimit ? MEAN_LIMIT_COST : 0);
  }

  /** Returns the weighted number of replicas by which {@code placement} exceeds the limits. */
  long sumExcessCosts(NodeSet nodes, List<List<Integer>> placement, int copysetCount) {
    int[] heldCounts = nodes.countReplicas(placement);
    long maxCountByMean = Math.ceilDiv((long) meanLimit * placement.size(), copysetCount);
    long cost = 0;
    for (int node = 0; node < heldCounts.length; node++) {
      cost += DISK_LIMIT_COST * Math.max(0L, heldCounts[node] - nodes.getMaxReplicaCount(node));
      cost += MEAN_LIMIT_COST * Math.max(0, heldCounts[node] - maxCountByMean);
    }
    return cost;
  }
}
