package io.kindb.control.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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
   * strict rotation a node could lead partitions on only one of its loops.
   */
  private static final int RUN_LENGTH = 8;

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
    balancer.assignInitialLeaders(currentReplicas);
    boolean changed = true;
    while (changed) {
      changed = false;
      for (int node = 0; node < nodeCount; node++) {
        changed |= balancer.shedLeadership(node);
      }
    }
    return IntStream.range(0, replicas.size()).mapToObj(balancer::orderReplicas).toList();
  }

  private void assignInitialLeaders(List<List<Integer>> currentReplicas) {
    for (int partition = 0; partition < leaders.length; partition++) {
      List<Integer> current = currentReplicas.get(partition);
      if (!current.isEmpty() && replicas.get(partition).contains(current.getFirst())) {
        setLeader(partition, current.getFirst());
      }
    }
    for (int partition = 0; partition < leaders.length; partition++) {
      if (leaders[partition] < 0) {
        setLeader(
            partition,
            Collections.min(
                replicas.get(partition),
                Comparator.comparingInt(node -> getLoad(node) / RUN_LENGTH)));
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
