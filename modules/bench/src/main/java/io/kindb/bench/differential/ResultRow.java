package io.kindb.bench.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One row of a result, as text. */
record ResultRow(List<@Nullable String> values) implements Comparable<ResultRow> {
  /** Returns the values of {@code columns}, given that this is a whole row of {@code table}. */
  ResultRow projectColumns(TableSpec table, List<ColumnSpec> columns) {
    var projected = new ArrayList<@Nullable String>();
    columns.forEach(column -> projected.add(values.get(table.columns().indexOf(column))));
    return new ResultRow(projected);
  }

  /** Returns one literal for each value, which has the type of the column at its position. */
  List<String> formatLiterals(List<ColumnSpec> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(index -> columns.get(index).type().formatLiteral(values.get(index)))
        .toList();
  }

  /** Returns the INSERT of this whole row of {@code table}. */
  TestStatement createInsert(TableSpec table) {
    return new TestStatement.Insert(table.name(), List.of(formatTuple(table.columns())), "");
  }

  String formatTuple(List<ColumnSpec> columns) {
    return "(" + String.join(", ", formatLiterals(columns)) + ")";
  }

  @Override
  public int compareTo(ResultRow other) {
    return toString().compareTo(other.toString());
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
