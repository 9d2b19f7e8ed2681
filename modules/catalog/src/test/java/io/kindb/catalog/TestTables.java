package io.kindb.catalog;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds catalog elements with defaults for the fields that a test does not vary. */
final class TestTables {
  private TestTables() {}

  static Column createColumn(
      int id, DataType type, boolean notNull, byte @Nullable [] missingValue) {
    return new Column(
        id,
        "c" + id,
        ColumnType.of(type),
        notNull,
        null,
        missingValue,
        Column.Identity.NONE,
        0,
        false,
        ElementState.PUBLIC);
  }

  static List<Column> createColumns(List<DataType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(id -> createColumn(id, types.get(id), false, null))
        .toList();
  }

  static Index createIndex(int id, Index.Kind kind, int columnId) {
    return new Index(id, "i" + id, kind, List.of(columnId), false, ElementState.PUBLIC);
  }

  /** The first column is the primary key. */
  static Table createTable(int id, List<Column> columns, List<Index> indexes) {
    return new Table(
        id, "t" + id, columns, "pk" + id, List.of(0), indexes, List.of(), ElementState.PUBLIC);
  }
}
