package io.kindb.kvclient;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.Write;
import java.util.Set;

/**
 * Refuses new data for the partitions that have a replica on a full disk. The sender of a commit
 * decides, because only it can tell a client's write from the work of a cascade (I9).
 */
public final class DiskSpaceCheck {
  private DiskSpaceCheck() {}

  /** Throws 53100 if {@code request} stores a row or an index entry in such a partition. */
  public static void checkRequest(ClusterView view, CommitRequest request) {
    Set<Integer> fullNodeIds = view.getFullDiskNodeIds();
    if (fullNodeIds.isEmpty()) {
      return;
    }
    for (CommitRequest.Participant participant : request.getParticipants()) {
      for (int nodeId : view.getReplicaNodeIds(participant.partitionId())) {
        if (fullNodeIds.contains(nodeId)
            && participant.writes().stream().anyMatch(DiskSpaceCheck::storesData)) {
          throw new SqlException(
                  SqlState.DISK_FULL,
                  "could not write to partition %d: the disk of node %d is full"
                      .formatted(participant.partitionId(), nodeId))
              .withField(
                  SqlException.Field.HINT, "Delete rows, drop tables, or add disk space or nodes.");
        }
      }
    }
  }

  private static boolean storesData(Write write) {
    return write instanceof Write.PutRow
        || write instanceof Write.PutEntry
        || write instanceof Write.PatchRow;
  }
}
