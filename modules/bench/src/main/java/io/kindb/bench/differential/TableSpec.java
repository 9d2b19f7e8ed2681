package io.kindb.bench.differential;

import java.util.List;
import java.util.StringJoiner;

/**
 * A generated table. Each has the columns {@code id}, {@code amount} and {@code label}.
 *
 * @param keys the primary key, then any UNIQUE key
 */
record TableSpec(String name, List<ColumnSpec> columns, List<List<ColumnSpec>> keys) {
  List<ColumnSpec> getPrimaryKey() {
    return keys.getFirst();
  }

  String formatCreate() {
    var elements = new StringJoiner(", ", "CREATE TABLE " + name + " (", ")");
    columns.forEach(column -> elements.add(column.formatDefinition()));
    for (int index = 0; index < keys.size(); index++) {
      elements.add(
          (index == 0 ? "PRIMARY KEY (" : "UNIQUE (")
              + ColumnSpec.joinNames(keys.get(index))
              + ")");
    }
    return elements.toString();
  }
}
