package io.kindb.kvclient;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Keys;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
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
            && participant.writes().stream()
                .anyMatch(write -> storesData(write) && !isControlRow(view, write))) {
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

  /**
   * Returns whether {@code write} stores one of the few rows that are needed to free space: an
   * internal one, such as the outcome of a block with DDL, or the state of a load.
   */
  private static boolean isControlRow(ClusterView view, Write write) {
    int relationId = Keys.getRelationId(write.key());
    Schema schema = view.getSchemas().findLatestSchema();
    TableSchema table = schema == null ? null : schema.findTable(relationId);
    if (schema == null || table == null) {
      return relationId < Catalog.INITIAL.nextId();
    }
    NamespaceKey namespace = table.getTable().namespace();
    return namespace.schemaName().equals(DatabaseLock.CONTROL_SCHEMA)
        && DatabaseLock.findLock(schema.getCatalog(), namespace.databaseId()).isPresent();
  }

  private static boolean storesData(Write write) {
    return write instanceof Write.PutRow
        || write instanceof Write.PutEntry
        || write instanceof Write.PatchRow;
  }
}
