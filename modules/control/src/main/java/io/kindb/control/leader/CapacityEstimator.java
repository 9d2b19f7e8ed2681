package io.kindb.control.leader;

import io.kindb.control.image.Topology;
import io.kindb.replication.DiskReport;
import io.kindb.replication.DiskState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Converts the free space that the members report to limits on their replica counts. */
final class CapacityEstimator {
  private final NodeMonitor monitor;

  /**
   * The mean replica size of each node that is low on space, from before it shed any. A later one
   * would include the shed replicas until their compaction.
   */
  private final Map<Integer, Double> replicaBytesByLowNodeId = new HashMap<>();

  CapacityEstimator(NodeMonitor monitor) {
    this.monitor = monitor;
  }

  /**
   * Returns the limits that are below the partition count, by node id. A member without a report
   * keeps what it holds.
   */
  SortedMap<Integer, Integer> computeLimits(Topology topology) {
    int[] heldCounts = new int[topology.nextNodeId()];
    topology.assignments().stream()
        .skip(1)
        .forEach(
            assignment ->
                Stream.concat(
                        assignment.getVotersBeforeMove().stream(),
                        assignment.retainedLearners().stream())
                    .distinct()
                    .forEach(nodeId -> heldCounts[nodeId]++));
    var reports = new TreeMap<Integer, DiskReport>();
    topology
        .members()
        .keySet()
        .forEach(nodeId -> reports.computeIfAbsent(nodeId, monitor::findDiskReport));
    double meanReplicaBytes =
        (1.0 + reports.values().stream().mapToLong(report -> report.usage().dataBytes()).sum())
            / Math.max(1, reports.keySet().stream().mapToInt(nodeId -> heldCounts[nodeId]).sum());
    var limits = new TreeMap<Integer, Integer>();
    reports.forEach(
        (nodeId, report) ->
            limits.put(nodeId, computeLimit(nodeId, report, heldCounts[nodeId], meanReplicaBytes)));
    listUnreportedNodeIds(topology).forEach(nodeId -> limits.put(nodeId, heldCounts[nodeId]));
    limits.values().removeIf(limit -> limit >= topology.getPartitionCount());
    return limits;
  }

  List<Integer> listUnreportedNodeIds(Topology topology) {
    return topology.members().keySet().stream()
        .filter(nodeId -> monitor.findDiskReport(nodeId) == null)
        .toList();
  }

  /** Returns the bytes that each member can hold, if it has reported them. */
  Map<Integer, Long> computeCapacities(Topology topology) {
    var capacities = new TreeMap<Integer, Long>();
    for (int nodeId : topology.members().keySet()) {
      DiskReport report = monitor.findDiskReport(nodeId);
      if (report != null) {
        capacities.put(nodeId, report.usage().computeCapacityBytes());
      }
    }
    return capacities;
  }

  private int computeLimit(int nodeId, DiskReport report, int heldCount, double meanReplicaBytes) {
    long capacityBytes = report.usage().computeCapacityBytes();
    long dataBytes = report.usage().dataBytes();
    if (report.state() == DiskState.SUFFICIENT) {
      replicaBytesByLowNodeId.remove(nodeId);
      return (int) (heldCount + Math.max(0, capacityBytes - dataBytes) / meanReplicaBytes);
    }
    double replicaBytes =
        replicaBytesByLowNodeId.computeIfAbsent(
            nodeId, _ -> (double) dataBytes / Math.max(1, heldCount));
    return (int) Math.min(heldCount, capacityBytes / Math.max(replicaBytes, meanReplicaBytes));
  }
}
