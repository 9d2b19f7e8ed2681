package io.kindb.control.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The nodes of one planning run, numbered from 0, with their failure domains. */
final class NodeSet {
  /** Sharing a host is worse than sharing a zone with every other replica. */
  private static final int SAME_HOST_COST = 100;

  private final List<Location> locations;
  private final Map<Integer, Integer> indexesByNodeId = new HashMap<>();
  private final int[] hostIds;
  private final int[] zoneIds;

  NodeSet(List<Location> locations) {
    this.locations = locations;
    hostIds = numberValues(locations, Location::host);
    zoneIds = numberValues(locations, Location::zone);
    for (int node = 0; node < locations.size(); node++) {
      indexesByNodeId.put(locations.get(node).nodeId(), node);
    }
  }

  int getSize() {
    return locations.size();
  }

  int getMaxReplicaCount(int node) {
    return locations.get(node).maxReplicaCount();
  }

  /** Returns how many lists of {@code placement} contain each node. */
  int[] countReplicas(List<List<Integer>> placement) {
    int[] counts = new int[getSize()];
    placement.forEach(replicas -> replicas.forEach(node -> counts[node]++));
    return counts;
  }

  /** Converts node ids to indexes, leaving out the nodes that are not in this set. */
  List<Integer> findIndexes(List<Integer> nodeIds) {
    return nodeIds.stream().filter(indexesByNodeId::containsKey).map(indexesByNodeId::get).toList();
  }

  List<Integer> getNodeIds(List<Integer> indexes) {
    return indexes.stream().map(node -> locations.get(node).nodeId()).toList();
  }

  /**
   * Returns the cost of the domains that {@code node} shares with the members except {@code
   * excluded}.
   */
  int computeConflictCost(int node, List<Integer> members, int excluded) {
    int cost = 0;
    for (int member : members) {
      if (member != excluded) {
        cost += hostIds[member] == hostIds[node] ? SAME_HOST_COST : 0;
        cost += zoneIds[member] == zoneIds[node] ? 1 : 0;
      }
    }
    return cost;
  }

  long computeConflictCost(List<Integer> members) {
    return members.stream().mapToLong(node -> computeConflictCost(node, members, node)).sum();
  }

  private static int[] numberValues(List<Location> locations, Function<Location, String> getter) {
    List<String> values = locations.stream().map(getter).toList();
    return values.stream().mapToInt(values::indexOf).toArray();
  }
}
