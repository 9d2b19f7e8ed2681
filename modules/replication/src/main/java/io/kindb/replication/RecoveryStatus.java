package io.kindb.replication;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The replicas that the restart rule keeps from voting.
 *
 * @param rejoiningCount the suspect voters that wait for no unreachable node
 * @param awaitedNodeIdsByGroupId for each blocked recovery, the nodes that must return or be
 *     {@linkplain ReplicaHost#declareLost declared lost}
 */
public record RecoveryStatus(
    int rejoiningCount, SortedMap<Integer, List<Integer>> awaitedNodeIdsByGroupId) {
  /** Combines the statuses of a node's event loops. */
  public static RecoveryStatus mergeAll(List<RecoveryStatus> statuses) {
    var awaitedNodeIds = new TreeMap<Integer, List<Integer>>();
    statuses.forEach(status -> awaitedNodeIds.putAll(status.awaitedNodeIdsByGroupId));
    return new RecoveryStatus(
        statuses.stream().mapToInt(RecoveryStatus::rejoiningCount).sum(), awaitedNodeIds);
  }

  public List<Integer> listAwaitedNodeIds() {
    return awaitedNodeIdsByGroupId.values().stream()
        .flatMap(List::stream)
        .distinct()
        .sorted()
        .toList();
  }
}
