package io.kindb.transaction.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The event of one foreign key for a write that deletes or changes a referenced key. */
final class KeyRemoval {
  final int writeIndex;
  final Edge edge;
  final DeleteBehavior behavior;

  /** The prefix of the entries that reference the key. */
  final byte[] prefix;

  final Row oldParent;

  /** Null after a delete. */
  final @Nullable Row newParent;

  /** The referencing rows that {@link ChildPrefetcher} has found. */
  List<Row> prefetchedRows = List.of();

  /** Whether a check has stopped reading after {@link #prefetchedRows}. */
  boolean hasUnreadRows;

  private KeyRemoval(
      int writeIndex,
      Edge edge,
      DeleteBehavior behavior,
      byte[] prefix,
      Row oldParent,
      @Nullable Row newParent) {
    this.writeIndex = writeIndex;
    this.edge = edge;
    this.behavior = behavior;
    this.prefix = prefix;
    this.oldParent = oldParent;
    this.newParent = newParent;
  }

  /** Returns the events of {@code write} in their order, without the deferred ones. */
  static List<KeyRemoval> listRemovals(int writeIndex, RowWrite write, ConstraintTiming timing) {
    Row oldRow = write.getOldRow();
    if (oldRow == null || write.table().getChildEdges().isEmpty()) {
      return List.of();
    }
    Row newRow = write instanceof RowWrite.Put put ? put.row() : null;
    var removals = new ArrayList<KeyRemoval>(0);
    for (Edge edge : write.table().getChildEdges()) {
      if (newRow != null && !Edges.changesReferencedValues(edge, oldRow, newRow)) {
        continue;
      }
      DeleteBehavior behavior =
          newRow == null ? timing.getDeleteBehavior(edge) : timing.getUpdateBehavior(edge);
      byte[] prefix = edge.computeChildrenPrefix(oldRow.values());
      if (prefix != null
          && behavior != DeleteBehavior.IGNORE
          && !(behavior == DeleteBehavior.NO_ACTION && timing.isDeferred(edge.getForeignKey()))) {
        removals.add(new KeyRemoval(writeIndex, edge, behavior, prefix, oldRow, newRow));
      }
    }
    return removals;
  }

  /** A SET NULL on a NOT NULL column is an action too, since a trigger may replace the NULL. */
  boolean isAction() {
    return behavior.changesChildren() || behavior == DeleteBehavior.NOT_NULL_VIOLATION;
  }

  boolean deletesRows() {
    return newParent == null && behavior == DeleteBehavior.CASCADE;
  }

  /** Returns the rows that reference the key now, among the buffered and the prefetched ones. */
  List<Row> listCurrentRows(WriteBuffer buffer) {
    if (!buffer.mayHaveChanges(edge.getChild().getId())) {
      return prefetchedRows;
    }
    var rows = new ArrayList<>(buffer.findChildren(edge, prefix));
    for (Row row : prefetchedRows) {
      if (buffer.findChange(row.key()) == null) {
        rows.add(row);
      }
    }
    return rows;
  }
}
