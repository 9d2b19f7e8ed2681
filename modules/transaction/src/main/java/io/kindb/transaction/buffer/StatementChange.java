package io.kindb.transaction.buffer;

import io.kindb.catalog.Row;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one statement on one row, which may get a new primary key.
 *
 * @param step counts the statements, and the expansions of cascades, that precede it
 * @param first the change that finds the row or inserts it
 * @param last the change that leaves the row or deletes it
 */
public record StatementChange(int step, RowChange first, RowChange last) {
  /** A blind delete has no old row either. */
  public boolean isInsert() {
    return first.kind() == RowChange.Kind.PUT && first.getOldRow() == null;
  }

  public @Nullable Row getOldRow() {
    return first.getOldRow();
  }

  public @Nullable Row getNewRow() {
    return last.row();
  }
}
