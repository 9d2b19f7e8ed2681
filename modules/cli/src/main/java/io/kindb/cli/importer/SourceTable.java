package io.kindb.cli.importer;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of the source.
 *
 * @param sqlName the qualified and quoted name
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
   * @param generation the clause of a generated column, whose values logical replication omits, or
   *     null
   */
  record SourceColumn(
      int number,
      String name,
      String sqlName,
      String type,
      String baseType,
      String clauses,
      @Nullable String generation) {}

  SourceTable withoutColumns(Collection<SourceColumn> omittedColumns) {
    return new SourceTable(
        oid,
        schemaName,
        name,
        sqlName,
        columns.stream().filter(column -> !omittedColumns.contains(column)).toList(),
        primaryKey,
        problem,
        storageDescription);
  }

  boolean hasGeneratedColumn() {
    return columns.stream().anyMatch(column -> column.generation != null);
  }

  String formatColumnList() {
    return columns.stream()
        .filter(column -> column.generation == null)
        .map(SourceColumn::sqlName)
        .collect(Collectors.joining(", "));
  }

  String formatCreation(Function<SourceColumn, String> typeSelector) {
    return Stream.concat(
            columns.stream()
                .map(
                    column ->
                        column.sqlName
                            + " "
                            + typeSelector.apply(column)
                            + column.clauses
                            + Objects.requireNonNullElse(column.generation, "")),
            Stream.ofNullable(primaryKey))
        .collect(Collectors.joining(", ", "CREATE TABLE " + sqlName + " (", ")"));
  }
}
