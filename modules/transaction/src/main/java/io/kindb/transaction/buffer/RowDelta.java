package io.kindb.transaction.buffer;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.transaction.RowToLock;
import org.jspecify.annotations.Nullable;

/**
 * The net effect on one key of a range of a transaction's changes.
 *
 * @param oldRow the row before the range
 * @param change the last change in the range
 */
public record RowDelta(TableSchema table, @Nullable Row oldRow, RowChange change) {
  public @Nullable Row getNewRow() {
    return change.row();
  }

  /** Returns whether the row appeared, disappeared, or changed in a referenced or unique column. */
  public boolean changesKeyColumns() {
    Row newRow = change.row();
    return oldRow == null || newRow == null || oldRow.keyStamp() != newRow.keyStamp();
  }

  /** Returns the lock that the commit takes on the row. */
  public LockMode getLockMode() {
    return changesKeyColumns() ? LockMode.EXCLUSIVE : LockMode.UPDATE;
  }

  /** Returns the row lock that a change of a stored row needs. */
  public RowLockMode getRowLockMode() {
    Row newRow = change.row();
    RowChange removal = oldRow == null ? null : change.findRemoval(oldRow);
    if (removal != null || newRow == null) {
      return removal != null && removal.rekeyed() ? RowLockMode.KEY_UPDATE : RowLockMode.DELETE;
    }
    return oldRow == null
            || (changesKeyColumns()
                && RowToLock.changesUniqueKey(table, oldRow.values(), newRow.values()))
        ? RowLockMode.KEY_UPDATE
        : RowLockMode.UPDATE;
  }

  /** Returns whether the old and new rows have different entries in {@code index}. */
  public boolean changesEntry(IndexSchema index) {
    Row newRow = change.row();
    return oldRow == null || newRow == null || !index.computeEntryChanges(oldRow, newRow).isEmpty();
  }
}
