package io.kindb.transaction.constraint;

import io.kindb.catalog.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row, with the rows through which a walk along CASCADE edges has reached it. */
final class RowPath {
  private final Row row;
  private final @Nullable RowPath parent;

  RowPath(Row row, @Nullable RowPath parent) {
    this.row = row;
    this.parent = parent;
  }

  Row getRow() {
    return row;
  }

  /** Returns the rows from this one up to the start of the walk. */
  List<Row> listRows() {
    var rows = new ArrayList<Row>();
    for (RowPath path = this; path != null; path = path.parent) {
      rows.add(path.row);
    }
    return rows;
  }
}
