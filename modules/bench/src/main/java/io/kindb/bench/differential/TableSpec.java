package io.kindb.bench.differential;

import io.kindb.bench.comparison.ResultRow;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A generated table. Each has the columns {@code id}, {@code amount} and {@code label}.
 *
 * @param keys the primary key, then any UNIQUE key
 */
record TableSpec(String name, List<ColumnSpec> columns, List<List<ColumnSpec>> keys) {
  List<ColumnSpec> getPrimaryKey() {
    return keys.getFirst();
  }

  /** Returns the values of {@code selectedColumns} in a whole row of this table. */
  ResultRow projectRow(ResultRow row, List<ColumnSpec> selectedColumns) {
    var projected = new ArrayList<@Nullable String>();
    selectedColumns.forEach(column -> projected.add(row.values().get(columns.indexOf(column))));
    return new ResultRow(projected);
  }

  /** Returns the literals of {@code selectedColumns} in a whole row of this table. */
  List<String> formatLiterals(ResultRow row, List<ColumnSpec> selectedColumns) {
    return selectedColumns.stream()
        .map(column -> column.type().formatLiteral(row.values().get(columns.indexOf(column))))
        .toList();
  }

  String formatTuple(ResultRow row, List<ColumnSpec> selectedColumns) {
    return "(" + String.join(", ", formatLiterals(row, selectedColumns)) + ")";
  }

  TestStatement createInsert(ResultRow row) {
    return new TestStatement.Insert(name, List.of(formatTuple(row, columns)), "");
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
