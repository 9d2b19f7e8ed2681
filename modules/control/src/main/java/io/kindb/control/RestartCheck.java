package io.kindb.control;

import io.kindb.replication.HealthView;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Decides whether any one node can stop while every partition keeps a majority that is up to date.
 * It needs only the status of cluster version 4, so it works during an upgrade.
 */
public final class RestartCheck {
  private static final int MIN_REPLICA_COUNT = 3;

  private RestartCheck() {}

  /**
   * Returns a phrase for each reason to wait.
   *
   * @param previous a status from more than a second before {@code current}
   */
  public static List<String> listBlockers(
      AdminResponse.Status previous, AdminResponse.Status current) {
    var blockers = new LinkedHashSet<>(listBlockers(current));
    blockers.addAll(listBlockers(previous));
    if (blockers.isEmpty() && !listLeaderCounts(previous).equals(listLeaderCounts(current))) {
      blockers.add("leaderships are moving");
    }
    return List.copyOf(blockers);
  }

  private static List<String> listBlockers(AdminResponse.Status status) {
    var blockers = new ArrayList<String>();
    int replicaCount = Math.min(status.settings().replicaCount(), status.nodes().size());
    if (replicaCount < MIN_REPLICA_COUNT) {
      blockers.add(
          "a partition needs %d replicas to survive a restart, but has %d"
              .formatted(MIN_REPLICA_COUNT, replicaCount));
    }
    if (!status.hasMetadataLeader()) {
      blockers.add("the metadata group has no reachable leader");
    } else if (status.pendingMoveCount() > 0) {
      blockers.add("replicas are moving");
    }
    for (NodeStatus node : status.nodes()) {
      if (!node.state().equals("live")) {
        blockers.add("node %d is %s".formatted(node.nodeId(), node.state()));
      }
      node.problems().stream()
          .filter(problem -> !problem.equals(HealthView.HIGH_LATENCY))
          .forEach(problem -> blockers.add("node %d: %s".formatted(node.nodeId(), problem)));
    }
    if (status.nodes().stream().mapToInt(NodeStatus::leaderCount).sum()
        != status.partitionCount()) {
      blockers.add("some partitions have no leader");
    }
    // A replica that is loading a snapshot is in no report.
    if (blockers.isEmpty()
        && status.nodes().stream().mapToInt(NodeStatus::replicaCount).sum()
            < replicaCount * status.partitionCount()) {
      blockers.add("some replicas are missing");
    }
    return blockers;
  }

  private static List<Integer> listLeaderCounts(AdminResponse.Status status) {
    return status.nodes().stream().map(NodeStatus::leaderCount).toList();
  }
}
