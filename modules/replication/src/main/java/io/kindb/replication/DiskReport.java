package io.kindb.replication;

import io.kindb.runtime.Since;
import java.util.List;

/**
 * A node's latest {@code usage}, and the {@code state} that its measurements have led to.
 *
 * @param declinedReplicas the replicas that were offered lately and do not fit, by group id
 */
public record DiskReport(
    DiskState state, DiskUsage usage, @Since(6) List<DeclinedReplica> declinedReplicas) {
  public record DeclinedReplica(int groupId, long sizeBytes) {}
}
