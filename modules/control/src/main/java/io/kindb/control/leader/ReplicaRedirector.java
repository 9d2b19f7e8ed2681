package io.kindb.control.leader;

import io.kindb.control.image.Assignment;
import io.kindb.control.image.Topology;
import io.kindb.control.placement.Location;
import io.kindb.control.placement.PlacementPlanner;
import io.kindb.replication.DiskReport;
import io.kindb.replication.DiskState;
import io.kindb.replication.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Corrects a plan for the replicas that their nodes have declined for lack of disk space. A plan
 * counts replicas of the mean size, and only a recipient knows whether a certain one fits. The
 * nodes keep reporting what they have declined, so this class has no state.
 */
final class ReplicaRedirector {
  private final NodeMonitor monitor;

  ReplicaRedirector(NodeMonitor monitor) {
    this.monitor = monitor;
  }

  /** Returns the ids of the groups whose running move cannot finish without more space. */
  Set<Integer> listDeclinedMoves(Topology topology) {
    return collectDeclinedSizes(topology).entrySet().stream()
        .filter(
            entry -> {
              Assignment assignment = topology.assignments().get(entry.getKey());
              return assignment.isMoving()
                  && assignment.voters().stream().anyMatch(entry.getValue()::containsKey);
            })
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /**
   * Returns {@code plan} with each declined replica on another of {@code locations}. If none has
   * space, the replica stays where it is, or is not created.
   */
  List<List<Integer>> redirectReplicas(
      Topology topology, List<Location> locations, List<List<Integer>> plan) {
    var corrected = new ArrayList<>(plan);
    collectDeclinedSizes(topology)
        .forEach(
            (groupId, sizesByNodeId) -> {
              Assignment assignment = topology.assignments().get(groupId);
              var voters = new ArrayList<>(plan.get(groupId));
              voters.removeAll(sizesByNodeId.keySet());
              for (int count = voters.size(); count < plan.get(groupId).size(); count++) {
                findSubstitute(topology, locations, assignment, voters, sizesByNodeId)
                    .or(() -> findHolder(assignment, voters, sizesByNodeId.keySet()))
                    .ifPresent(voters::add);
              }
              corrected.set(groupId, List.copyOf(voters));
            });
    return corrected;
  }

  /** Returns the declined sizes by group id and node id. */
  private SortedMap<Integer, Map<Integer, Long>> collectDeclinedSizes(Topology topology) {
    var sizes = new TreeMap<Integer, Map<Integer, Long>>();
    for (int nodeId : topology.members().keySet()) {
      DiskReport report = monitor.findDiskReport(nodeId);
      if (report != null && monitor.isLive(nodeId)) {
        for (DiskReport.DeclinedReplica replica : report.declinedReplicas()) {
          if (replica.groupId() != Replica.METADATA_GROUP_ID) {
            sizes
                .computeIfAbsent(replica.groupId(), _ -> new TreeMap<>())
                .put(nodeId, replica.sizeBytes());
          }
        }
      }
    }
    return sizes;
  }

  /** Prefers the best spread, then a node of {@code assignment}, then the most spare space. */
  private Optional<Integer> findSubstitute(
      Topology topology,
      List<Location> locations,
      Assignment assignment,
      List<Integer> voters,
      Map<Integer, Long> sizesByNodeId) {
    long sizeBytes = Collections.max(sizesByNodeId.values());
    List<Location> voterLocations =
        locations.stream().filter(location -> voters.contains(location.nodeId())).toList();
    return locations.stream()
        .filter(
            location -> {
              int nodeId = location.nodeId();
              return !voters.contains(nodeId)
                  && !sizesByNodeId.containsKey(nodeId)
                  && !topology.isLowOnSpace(nodeId)
                  && (assignment.involvesNode(nodeId) || hasSpace(nodeId, sizeBytes));
            })
        .min(
            Comparator.comparingInt(
                    (Location location) ->
                        PlacementPlanner.computeConflictCost(location, voterLocations))
                .thenComparing(location -> !assignment.voters().contains(location.nodeId()))
                .thenComparing(location -> !assignment.involvesNode(location.nodeId()))
                .thenComparingLong(location -> -getFreeBytes(location.nodeId())))
        .map(Location::nodeId);
  }

  private static Optional<Integer> findHolder(
      Assignment assignment, List<Integer> voters, Set<Integer> decliningNodeIds) {
    return assignment.getVotersBeforeMove().stream()
        .filter(nodeId -> !voters.contains(nodeId))
        .min(Comparator.comparing(decliningNodeIds::contains));
  }

  private boolean hasSpace(int nodeId, long sizeBytes) {
    DiskReport report = monitor.findDiskReport(nodeId);
    return report != null
        && monitor.isLive(nodeId)
        && report.usage().addData(sizeBytes).computeState(report.state()) == DiskState.SUFFICIENT;
  }

  private long getFreeBytes(int nodeId) {
    DiskReport report = monitor.findDiskReport(nodeId);
    return report == null ? 0 : report.usage().freeBytes();
  }
}
