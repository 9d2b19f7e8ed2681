package io.kindb.bench.differential;

import io.kindb.bench.comparison.Choices;
import io.kindb.bench.comparison.ResultRow;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A generated table. It has the columns {@code id}, {@code amount} and {@code label}, except in the
 * middle of a migration.
 *
 * @param primaryKey empty if the table has none
 */
record TableSpec(
    String name,
    List<ColumnSpec> columns,
    List<ColumnSpec> primaryKey,
    List<List<ColumnSpec>> uniqueKeys) {
  /** Returns any primary key, then the UNIQUE keys. */
  List<List<ColumnSpec>> listKeys() {
    return Stream.concat(Stream.of(primaryKey), uniqueKeys.stream())
        .filter(key -> !key.isEmpty())
        .toList();
  }

  /** Draws a key, or the first column if there is none. */
  List<ColumnSpec> drawKey(Choices choices) {
    return listKeys().isEmpty() ? columns.subList(0, 1) : choices.drawElement(listKeys());
  }

  /** Returns columns in which any two different rows differ. */
  List<ColumnSpec> getIdentifyingColumns() {
    return primaryKey.isEmpty() ? columns : primaryKey;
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
    List<ColumnSpec> stored = columns.stream().filter(column -> !column.isGenerated()).toList();
    return new TestStatement.Insert(
        name + " (" + ColumnSpec.joinNames(stored) + ")", List.of(formatTuple(row, stored)), "");
  }

  String formatCreate() {
    var elements = new StringJoiner(", ", "CREATE TABLE " + name + " (", ")");
    columns.forEach(column -> elements.add(column.formatDefinition()));
    if (!primaryKey.isEmpty()) {
      elements.add("PRIMARY KEY (" + ColumnSpec.joinNames(primaryKey) + ")");
    }
    uniqueKeys.forEach(key -> elements.add("UNIQUE (" + ColumnSpec.joinNames(key) + ")"));
    return elements.toString();
  }
}
