package io.kindb.transaction;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Row;
import io.kindb.catalog.Table;
import io.kindb.transaction.buffer.RowChange;

/** What a block's buffered writes do to a table that existed before the block. */
public enum SourceChange {
  /** They assign at most the columns that the block has added. */
  NONE,
  /** They also insert rows, into this table or into a copy that is known to be outdated. */
  INSERTS,
  /** They delete a row, or change a column that the table had before the block. */
  OVERWRITES;

  /**
   * Returns the effect of these writes and {@code change}. {@code base} is the table before the
   * block.
   */
  public SourceChange addChange(Table base, RowChange change) {
    if (change.base() == null && !change.kind().createsTombstone()) {
      return this == NONE ? INSERTS : this;
    }
    Row oldRow = change.base();

    boolean keepsValues =
        oldRow != null
            && oldRow.isSameRow(change.row())
            && base.columns().stream()
                .noneMatch(
                    column ->
                        column.state() == ElementState.PUBLIC && change.writesColumn(column.id()));
    return keepsValues ? this : OVERWRITES;
  }
}
