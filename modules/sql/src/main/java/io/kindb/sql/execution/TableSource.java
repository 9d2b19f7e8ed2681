package io.kindb.sql.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.transaction.RowCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table as a statement reads it. Its rows hold the values by column id.
 *
 * @param includesHandle true if one more column holds the stored {@link Row}, for writing or
 *     locking
 */
public record TableSource(TableSchema table, boolean includesHandle) {
  public int getColumnCount() {
    return table.getTable().columns().size() + (includesHandle ? 1 : 0);
  }

  /** {@code owner} is the operator for which the cursor's memory is held. */
  RowSource readCursor(Frame frame, Operator owner, RowCursor cursor) {
    return () ->
        cursor
            .fetchRows()
            .then(
                rows -> {
                  frame.holdBatch(cursor, owner, cursor.getHeldBytes());
                  return frame.emitBatch(convertRows(rows));
                });
  }

  /** Converts the stored rows, and leaves out the absent ones. */
  List<@Nullable Object[]> convertRows(List<? extends @Nullable Row> storedRows) {
    var rows = new ArrayList<@Nullable Object[]>(storedRows.size());
    for (int index = 0; index < storedRows.size(); index++) {
      Row stored = storedRows.get(index);
      if (stored != null) {
        rows.add(includesHandle ? appendHandle(stored) : stored.values());
      }
    }
    return rows;
  }

  private @Nullable Object[] appendHandle(Row stored) {
    @Nullable Object[] row = Arrays.copyOf(stored.values(), getColumnCount());
    row[row.length - 1] = stored;
    return row;
  }
}
