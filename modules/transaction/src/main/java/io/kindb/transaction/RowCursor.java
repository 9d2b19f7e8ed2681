package io.kindb.transaction;

import io.kindb.catalog.Row;
import io.kindb.runtime.Promise;
import java.util.List;

/** The rows of a scan, in pages. One fetch may be in progress at a time. */
public interface RowCursor {
  /** Yields the next rows, or an empty list at the end. */
  Promise<List<Row>> fetchRows();

  /** After a fetch, estimates the heap of its page, and of what the cursor has read ahead. */
  long getHeldBytes();

  /** Returns a cursor over the values of the remaining rows. */
  default ValueCursor toValueCursor() {
    return ValueCursor.of(
        () -> fetchRows().map(rows -> rows.stream().map(Row::values).toList()), this::getHeldBytes);
  }

  /** Returns a cursor that reads from {@code cursor} once that is available. */
  static RowCursor defer(Promise<RowCursor> cursor) {
    return cursor.isDone()
        ? cursor.getValue()
        : new RowCursor() {
          @Override
          public Promise<List<Row>> fetchRows() {
            return cursor.then(RowCursor::fetchRows);
          }

          @Override
          public long getHeldBytes() {
            return cursor.getValue().getHeldBytes();
          }
        };
  }
}
