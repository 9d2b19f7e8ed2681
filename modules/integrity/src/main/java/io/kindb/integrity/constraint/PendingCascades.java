package io.kindb.integrity.constraint;

import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.integrity.buffer.RowChange;
import io.kindb.integrity.buffer.RowWrite;
import io.kindb.integrity.buffer.WriteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether a statement could observe a cascade that an earlier statement of its transaction
 * has left to a tombstone. If so, the cascades are expanded first.
 */
public final class PendingCascades {
  private final WriteBuffer buffer;
  private final Set<Integer> affectedTableIds = new HashSet<>();

  public PendingCascades(Schema schema, WriteBuffer buffer) {
    this.buffer = buffer;
    for (int tableId : buffer.getTombstoneTableIds()) {
      affectedTableIds.addAll(Edges.findAffectedTableIds(schema.getTable(tableId)));
    }
  }

  public boolean affectsRead(TableSchema table) {
    return affectedTableIds.contains(table.getId());
  }

  public boolean affectsWrite(RowWrite write) {
    if (affectedTableIds.isEmpty()) {
      return false;
    }
    TableSchema table = write.table();
    return affectsRead(table)
        || (write instanceof RowWrite.Put put
            && (table.getParentEdges().stream().anyMatch(edge -> affectsRead(edge.getParent()))
                || changesReferencedKey(put)
                || mayTakeDeletedKey(put)));
  }

  private static boolean changesReferencedKey(RowWrite.Put put) {
    Row oldRow = put.oldRow();
    return oldRow != null
        && put.table().getChildEdges().stream()
            .anyMatch(
                edge ->
                    !Arrays.equals(
                        edge.computeChildrenPrefix(oldRow.values()),
                        edge.computeChildrenPrefix(put.row().values())));
  }

  /** A tombstone would cascade to the children of a row that takes one of its keys. */
  private boolean mayTakeDeletedKey(RowWrite.Put put) {
    TableSchema table = put.table();
    RowChange change = buffer.findChange(put.row().key());
    return buffer.getTombstoneTableIds().contains(table.getId())
        && Edges.hasCascadeSteps(table)
        && ((change != null && change.kind().createsTombstone())
            || table.getChildEdges().stream()
                .anyMatch(edge -> !edge.getForeignKey().referencesPrimaryKey()));
  }
}
