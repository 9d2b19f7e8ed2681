package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A visible column with its table. */
public record TableColumn(Table table, Column column) {
  /** The columns that every table has in PostgreSQL. KinDB lacks them, and reserves their names. */
  public static final List<String> SYSTEM_COLUMN_NAMES =
      List.of("tableoid", "xmin", "cmin", "xmax", "cmax", "ctid");

  public static Stream<TableColumn> streamColumns(Catalog catalog) {
    return CatalogRelation.streamTables(catalog)
        .flatMap(
            table ->
                table.columns().stream()
                    .filter(Column::isVisible)
                    .map(column -> new TableColumn(table, column)));
  }

  /** Returns the serial or identity column that owns the sequence, if any. */
  public static @Nullable TableColumn findOwner(Catalog catalog, int sequenceId) {
    return streamColumns(catalog)
        .filter(candidate -> candidate.column.sequenceId() == sequenceId)
        .findFirst()
        .orElse(null);
  }

  public static SqlException createUndefinedError(Table table, String columnName) {
    if (SYSTEM_COLUMN_NAMES.contains(columnName)) {
      return SqlException.createUnsupported("changing the system column " + columnName);
    }
    return new SqlException(
        SqlState.UNDEFINED_COLUMN, describeColumn(table, columnName) + " does not exist");
  }

  static SqlException createDuplicateError(Table table, String columnName) {
    return new SqlException(
        SqlState.DUPLICATE_COLUMN, describeColumn(table, columnName) + " already exists");
  }

  static String describeColumn(Table table, String columnName) {
    return "column \"%s\" of relation \"%s\"".formatted(columnName, table.name());
  }

  static void refuseSystemName(String columnName) {
    if (SYSTEM_COLUMN_NAMES.contains(columnName)) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column name \"%s\" conflicts with a system column name".formatted(columnName));
    }
  }
}
