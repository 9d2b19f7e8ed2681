package io.kindb.cli.importer;

import io.kindb.cli.client.SqlSession;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The columns as they were created, which {@code --skip-unsupported} may have omitted or converted.
 *
 * @param typesByName the keys are the names of the schema, the table and the column
 */
record TargetColumns(Map<List<String>, String> typesByName) {
  static TargetColumns readColumns(SqlSession target) throws SQLException {
    return new TargetColumns(
        target
            .queryRows(
                """
                SELECT nspname, relname, attname, format_type(atttypid, atttypmod)
                FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
                WHERE relkind = 'r' AND attnum > 0 AND NOT attisdropped""",
                row ->
                    Map.entry(
                        List.of(row.getString(1), row.getString(2), row.getString(3)),
                        row.getString(4)))
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  /** Returns {@code table} without the columns that were omitted. */
  SourceTable selectImportedColumns(SourceTable table) {
    return table.withoutColumns(
        table.columns().stream()
            .filter(column -> column.generation() != null && findType(table, column) == null)
            .toList());
  }

  /**
   * Returns the columns that are {@code text} only in KinDB, as the source's {@code
   * attrelid.attnum}.
   */
  List<String> listConvertedColumns(List<SourceTable> tables) {
    return tables.stream()
        .flatMap(
            table ->
                table.columns().stream()
                    .filter(
                        column ->
                            !column.baseType().equals("text")
                                && "text".equals(findType(table, column)))
                    .map(column -> table.oid() + "." + column.number()))
        .toList();
  }

  private @Nullable String findType(SourceTable table, SourceTable.SourceColumn column) {
    return typesByName.get(List.of(table.schemaName(), table.name(), column.name()));
  }
}
