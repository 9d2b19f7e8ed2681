package io.kindb.cli.importer;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of the source.
 *
 * @param sqlName the qualified and quoted name
 * @param columns all but the generated ones, which logical replication omits
 * @param problem why the table cannot be followed, or null
 * @param storageDescription changes with a rewrite, a TRUNCATE or a new replica identity
 */
record SourceTable(
    long oid,
    String schemaName,
    String name,
    String sqlName,
    List<SourceColumn> columns,
    @Nullable String primaryKey,
    @Nullable String problem,
    String storageDescription) {
  /**
   * @param baseType the type below a domain, or else {@code type}
   * @param clauses the SQL that follows the type in CREATE TABLE
   */
  record SourceColumn(int number, String sqlName, String type, String baseType, String clauses) {}

  String formatColumnList() {
    return columns.stream().map(SourceColumn::sqlName).collect(Collectors.joining(", "));
  }

  String formatCreation(Function<SourceColumn, String> typeSelector) {
    return Stream.concat(
            columns.stream()
                .map(column -> column.sqlName + " " + typeSelector.apply(column) + column.clauses),
            Stream.ofNullable(primaryKey))
        .collect(Collectors.joining(", ", "CREATE TABLE " + sqlName + " (", ")"));
  }
}
