package io.kindb.cli.backup;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table of a dump. All names are quoted for use in SQL.
 *
 * @param allColumns in the order of their numbers
 */
record DumpTable(long oid, String name, List<DumpColumn> allColumns) {
  /**
   * @param number the column's {@code attnum}
   * @param clauses the SQL that follows the type in CREATE TABLE
   */
  record DumpColumn(int number, String name, String type, String clauses, boolean isGenerated) {}

  /** Returns the columns whose fields COPY writes. */
  List<DumpColumn> columns() {
    return allColumns.stream().filter(column -> !column.isGenerated).toList();
  }

  /** Returns the indexes in {@link #columns} of the columns with the given {@code attnum}. */
  List<Integer> resolveColumnIndexes(Stream<Integer> columnNumbers) {
    List<Integer> allNumbers = columns().stream().map(DumpColumn::number).toList();
    return columnNumbers.map(allNumbers::indexOf).toList();
  }

  String formatCopyStatement() {
    return columns().isEmpty()
        ? "COPY %s FROM stdin".formatted(name)
        : "COPY %s (%s) FROM stdin"
            .formatted(
                name, columns().stream().map(DumpColumn::name).collect(Collectors.joining(", ")));
  }
}
