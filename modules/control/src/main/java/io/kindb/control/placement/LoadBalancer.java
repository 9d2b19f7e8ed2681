package io.kindb.control.placement;

import static java.util.Objects.requireNonNull;

import io.kindb.control.PartitionStatus;
import io.kindb.runtime.Network;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Takes leaderships from the nodes that serve far more operations than the mean, and returns them
 * when those have room again. Otherwise the plan of {@link LeaderBalancer} applies.
 */
public final class LoadBalancer {
  // In multiples of the mean load. The gaps keep a leadership from moving back and forth.
  private static final double OVERLOAD_FACTOR = 1.15;
  private static final double TARGET_FACTOR = 1.05;

  /**
   * A lower mean has the margins of this many operations per second, so that noise moves nothing.
   */
  private static final long MIN_SIGNIFICANT_LOAD = 300;

  /** The last two rates of a partition. The lower one counts, so that a burst moves nothing. */
  private record Rates(long previous, long latest) {}

  private final Map<Integer, Rates> ratesByPartitionId = new HashMap<>();

  /** The preferred leaders that differ from the plan. */
  private final Map<Integer, Integer> leadersByPartitionId = new TreeMap<>();

  /** Returns {@code plan}, which has the voters of each group, with the chosen leaders first. */
  public List<List<Integer>> reorderVoters(List<List<Integer>> plan) {
    var reordered = new ArrayList<>(plan);
    leadersByPartitionId.forEach(
        (partitionId, leader) ->
            reordered.set(
                partitionId,
                plan.get(partitionId).stream()
                    .sorted(Comparator.comparing(nodeId -> !nodeId.equals(leader)))
                    .toList()));
    return reordered;
  }

  /** Takes in one report of all {@code partitions}, and chooses the leaders again. */
  public void updateLeaders(List<List<Integer>> plan, List<PartitionStatus> partitions) {
    leadersByPartitionId
        .entrySet()
        .removeIf(entry -> plan.get(entry.getKey()).indexOf(entry.getValue()) <= 0);
    partitions.forEach(this::recordRate);
    var round = new Round(plan, partitions);
    round.returnLeaderships();
    round.shedLeaderships();
  }

  private void recordRate(PartitionStatus partition) {
    Long rate = partition.load() == null ? null : partition.load().operationsPerSecond();
    if (rate != null) {
      ratesByPartitionId.compute(
          partition.partitionId(), (_, rates) -> new Rates(rates == null ? 0 : rates.latest, rate));
    }
  }

  private long getPartitionLoad(int partitionId) {
    Rates rates = ratesByPartitionId.get(partitionId);
    return rates == null ? 0 : Math.min(rates.previous, rates.latest);
  }

  /** The loads of the nodes, as they will be after the transfers that are chosen so far. */
  private final class Round {
    private final List<List<Integer>> plan;
    private final Map<Integer, Long> loadsByNodeId = new TreeMap<>();

    /**
     * The partitions that have their planned replicas and their preferred leader, by that leader.
     */
    private final Map<Integer, Set<Integer>> movableIdsByNodeId = new HashMap<>();

    /**
     * The nodes that lack one of their leaderships, as when they are down, degraded, distant or
     * busy. They get no further one.
     */
    private final Set<Integer> unavailableNodeIds = new HashSet<>(List.of(Network.NO_NODE));

    private final double meanLoad;

    Round(List<List<Integer>> plan, List<PartitionStatus> partitions) {
      this.plan = plan;
      List<List<Integer>> preferences = reorderVoters(plan);

      for (PartitionStatus partition : partitions) {
        List<Integer> voters = preferences.get(partition.partitionId());
        voters.forEach(nodeId -> loadsByNodeId.putIfAbsent(nodeId, 0L));
        loadsByNodeId.merge(
            partition.leaderNodeId(), getPartitionLoad(partition.partitionId()), Long::sum);
        if (partition.leaderNodeId() != voters.getFirst()) {
          unavailableNodeIds.add(voters.getFirst());
        } else if (partition.replicaNodeIds().containsAll(voters)) {
          getMovableIds(partition.leaderNodeId()).add(partition.partitionId());
        }
      }
      meanLoad =
          loadsByNodeId.keySet().stream()
              .filter(this::isAvailable)
              .mapToLong(this::getLoad)
              .average()
              .orElse(0);
    }

    void returnLeaderships() {
      for (int partitionId : List.copyOf(leadersByPartitionId.keySet())) {
        int nodeId = plan.get(partitionId).getFirst();
        if (isAvailable(nodeId)
            && getLoad(nodeId) + getPartitionLoad(partitionId) <= computeLimit(TARGET_FACTOR)) {
          transferLeadership(
              partitionId, requireNonNull(leadersByPartitionId.get(partitionId)), nodeId);
        }
      }
    }

    /** Ends, because each transfer lowers the sum of the squared loads. */
    void shedLeaderships() {
      for (boolean hasChanged = true; hasChanged; ) {
        hasChanged = false;
        for (int nodeId : loadsByNodeId.keySet()) {
          boolean isOverloaded = getLoad(nodeId) > computeLimit(OVERLOAD_FACTOR);
          while (isOverloaded
              && getLoad(nodeId) > computeLimit(TARGET_FACTOR)
              && tryShedLeadership(nodeId)) {
            hasChanged = true;
          }
        }
      }
    }

    /**
     * Makes the transfer that lowers that sum most, if it leaves the recipient clearly below the
     * present load of {@code sourceId}.
     */
    private boolean tryShedLeadership(int sourceId) {
      double bestGain = 0;
      int bestPartitionId = 0;
      int bestNodeId = Network.NO_NODE;
      double maxLoad = getLoad(sourceId) - (computeLimit(TARGET_FACTOR) - meanLoad);
      for (int partitionId : getMovableIds(sourceId)) {
        long load = getPartitionLoad(partitionId);
        for (int nodeId : plan.get(partitionId)) {
          double gain = isAvailable(nodeId) ? load * (maxLoad - getLoad(nodeId) - load) : 0;
          if (gain > bestGain) {
            bestGain = gain;
            bestPartitionId = partitionId;
            bestNodeId = nodeId;
          }
        }
      }
      if (bestGain > 0) {
        transferLeadership(bestPartitionId, sourceId, bestNodeId);
      }
      return bestGain > 0;
    }

    private void transferLeadership(int partitionId, int sourceId, int recipientId) {
      long partitionLoad = getPartitionLoad(partitionId);
      loadsByNodeId.computeIfPresent(sourceId, (_, load) -> load - partitionLoad);
      loadsByNodeId.computeIfPresent(recipientId, (_, load) -> load + partitionLoad);
      if (getMovableIds(sourceId).remove(partitionId)) {
        getMovableIds(recipientId).add(partitionId);
      }
      leadersByPartitionId.compute(
          partitionId,
          (_, _) -> recipientId == plan.get(partitionId).getFirst() ? null : recipientId);
    }

    private boolean isAvailable(int nodeId) {
      return !unavailableNodeIds.contains(nodeId);
    }

    private double computeLimit(double factor) {
      return meanLoad + (factor - 1) * Math.max(meanLoad, MIN_SIGNIFICANT_LOAD);
    }

    private long getLoad(int nodeId) {
      return requireNonNull(loadsByNodeId.get(nodeId));
    }

    private Set<Integer> getMovableIds(int nodeId) {
      return movableIdsByNodeId.computeIfAbsent(nodeId, _ -> new TreeSet<>());
    }
  }
}
