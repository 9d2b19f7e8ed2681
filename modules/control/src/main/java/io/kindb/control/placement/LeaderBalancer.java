package io.kindb.control.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses each partition's preferred leader among its replicas, as evenly as those allow. */
final class LeaderBalancer {
  /**
   * A node takes runs of consecutive partitions. Partitions are dealt to event loops by id, so with
   * strict rotation a node could lead partitions on only one of its loops. The common loop counts
   * divide this length, and for the others the order of the nodes rotates.
   */
  private static final int RUN_LENGTH = 12;

  private final List<List<Integer>> replicas;
  private final int[] leaders;
  private final List<NavigableSet<Integer>> partitionsByLeader = new ArrayList<>();

  private LeaderBalancer(int nodeCount, List<List<Integer>> replicas) {
    this.replicas = replicas;
    leaders = new int[replicas.size()];
    Arrays.fill(leaders, -1);
    IntStream.range(0, nodeCount).forEach(_ -> partitionsByLeader.add(new TreeSet<>()));
  }

  /** Returns {@code replicas} with each preferred leader first, as in {@code currentReplicas}. */
  static List<List<Integer>> chooseLeaders(
      int nodeCount, List<List<Integer>> replicas, List<List<Integer>> currentReplicas) {
    var balancer = new LeaderBalancer(nodeCount, replicas);
    balancer.keepCurrentLeaders(currentReplicas);
    if (nodeCount > PlacementPlanner.PEER_COUNT) {
      balancer.assignByCopyset();
    }
    balancer.assignInRuns(RUN_LENGTH);
    balancer.equalizeLoads();
    return IntStream.range(0, replicas.size()).mapToObj(balancer::orderReplicas).toList();
  }

  private void keepCurrentLeaders(List<List<Integer>> currentReplicas) {
    for (int partition = 0; partition < leaders.length; partition++) {
      List<Integer> current = currentReplicas.get(partition);
      if (!current.isEmpty() && replicas.get(partition).contains(current.getFirst())) {
        setLeader(partition, current.getFirst());
      }
    }
  }

  /**
   * Gives the leaderless partitions of a copyset one leader. A node then leads in two of its six
   * copysets, so its appends and confirmations share frames on few links.
   */
  private void assignByCopyset() {
    var partitionsByCopyset = new LinkedHashMap<List<Integer>, List<Integer>>();
    for (int partition = 0; partition < leaders.length; partition++) {
      if (leaders[partition] < 0) {
        partitionsByCopyset
            .computeIfAbsent(replicas.get(partition), _ -> new ArrayList<>())
            .add(partition);
      }
    }
    var copysets =
        new LeaderBalancer(partitionsByLeader.size(), List.copyOf(partitionsByCopyset.keySet()));
    copysets.assignInRuns(1);
    copysets.equalizeLoads();
    int copysetIndex = 0;
    for (List<Integer> partitions : partitionsByCopyset.values()) {
      int leader = copysets.leaders[copysetIndex++];
      partitions.forEach(partition -> setLeader(partition, leader));
    }
  }

  private void assignInRuns(int runLength) {
    int nodeCount = partitionsByLeader.size();
    Comparator<Integer> order =
        Comparator.<Integer>comparingInt(node -> getLoad(node) / runLength)
            .thenComparingInt(
                node -> runLength == 1 ? 0 : (node + getLoad(node) / runLength) % nodeCount);
    for (int partition = 0; partition < leaders.length; partition++) {
      if (leaders[partition] < 0) {
        setLeader(partition, Collections.min(replicas.get(partition), order));
      }
    }
  }

  private void equalizeLoads() {
    boolean changed = true;
    while (changed) {
      changed = false;
      for (int node = 0; node < partitionsByLeader.size(); node++) {
        changed |= shedLeadership(node);
      }
    }
  }

  /** Searches breadth-first for a chain of transfers from {@code source} to a less loaded node. */
  private boolean shedLeadership(int source) {
    if (getLoad(source)
        <= partitionsByLeader.stream().mapToInt(Set::size).min().orElseThrow() + 1) {
      return false;
    }
    var incomingPartitions = new HashMap<Integer, Integer>();
    var queue = new ArrayDeque<>(List.of(source));
    while (!queue.isEmpty()) {
      for (int partition : partitionsByLeader.get(queue.remove())) {
        for (int node : replicas.get(partition)) {
          if (node != source && incomingPartitions.putIfAbsent(node, partition) == null) {
            if (getLoad(node) + 2 <= getLoad(source)) {
              transferAlongChain(source, node, incomingPartitions);
              return true;
            }
            queue.add(node);
          }
        }
      }
    }
    return false;
  }

  private void transferAlongChain(
      int source, int destination, Map<Integer, Integer> incomingPartitions) {
    int node = destination;
    while (node != source) {
      int partition = requireNonNull(incomingPartitions.get(node));
      int formerLeader = leaders[partition];
      partitionsByLeader.get(formerLeader).remove(partition);
      setLeader(partition, node);
      node = formerLeader;
    }
  }

  private void setLeader(int partition, int node) {
    leaders[partition] = node;
    partitionsByLeader.get(node).add(partition);
  }

  private int getLoad(int node) {
    return partitionsByLeader.get(node).size();
  }

  private List<Integer> orderReplicas(int partition) {
    int leader = leaders[partition];
    return Stream.concat(
            Stream.of(leader),
            replicas.get(partition).stream().filter(node -> node != leader).sorted())
        .toList();
  }
}
