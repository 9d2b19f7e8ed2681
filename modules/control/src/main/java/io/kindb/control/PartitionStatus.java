package io.kindb.control;

import java.util.List;

/**
 * One partition, as reported by its leader.
 *
 * @param leaderNodeId 0 if no node reported that it leads
 * @param state {@code ready}, {@code moving} or {@code unavailable}
 * @param catalogVersion the newest version that the leader holds, or 0
 */
public record PartitionStatus(
    int partitionId,
    int leaderNodeId,
    List<Integer> replicaNodeIds,
    String state,
    long catalogVersion) {}
