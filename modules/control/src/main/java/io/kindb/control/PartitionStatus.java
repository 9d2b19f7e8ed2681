package io.kindb.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition, as reported by its leader.
 *
 * @param leaderNodeId 0 if no node reported that it leads
 * @param state {@code ready}, {@code moving} or {@code unavailable}
 * @param catalogVersion the newest version that the leader holds, or 0
 * @param load null without a leader, and during an upgrade
 */
public record PartitionStatus(
    int partitionId,
    int leaderNodeId,
    List<Integer> replicaNodeIds,
    String state,
    long catalogVersion,
    @Nullable PartitionLoad load) {
  public List<PartitionLoad.Excess> listExcesses() {
    return load == null ? List.of() : load.excesses();
  }
}
