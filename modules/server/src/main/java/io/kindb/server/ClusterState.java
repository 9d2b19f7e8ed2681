package io.kindb.server;

import io.kindb.catalog.Catalog;
import io.kindb.control.NodeStatus;
import io.kindb.control.PartitionStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The cluster as one node has observed it.
 *
 * @param replicaCount the replicas that each partition should have
 * @param catalog the newest version of the observing node
 */
public record ClusterState(
    int replicaCount,
    List<NodeStatus> nodes,
    List<PartitionStatus> partitions,
    Catalog catalog,
    List<String> placementWarnings,
    int deadNodeTimeoutSeconds) {

  /** Lists the partitions with fewer than {@code replicaCount} replicas on nodes that answered. */
  public List<Integer> listUnderReplicatedIds() {
    Set<Integer> answeringNodeIds =
        nodes.stream()
            .filter(node -> node.catalogVersion() > 0)
            .map(NodeStatus::nodeId)
            .collect(Collectors.toSet());
    return partitions.stream()
        .filter(
            partition ->
                partition.replicaNodeIds().stream().filter(answeringNodeIds::contains).count()
                    < replicaCount)
        .map(PartitionStatus::partitionId)
        .toList();
  }
}
