package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * The primary, unique and foreign keys of type {@code tsquery}. Their stored form distinguishes
 * weights and prefix flags, unlike PostgreSQL's. So only a dump can create one, and its columns
 * have the type {@link SqlType#TSQUERY_KEY}.
 */
public final class SearchQueryKeys {
  private SearchQueryKeys() {}

  public static boolean isKeyColumn(Table table, Column column) {
    return isSearchQuery(column.type())
        && streamKeys(table).anyMatch(key -> key.listKeyColumnIds().contains(column.id()));
  }

  /** Throws 0A000 if {@code target} has more such keys than {@code base}. */
  static void checkChange(Catalog base, Catalog target) {
    long keyCount = countKeys(target);
    if (keyCount > 0 && keyCount > countKeys(base)) {
      throw SqlException.createUnsupported("a new primary, unique or foreign key of type tsquery")
          .withField(SqlException.Field.HINT, "Use a key of type text, and cast it to tsquery.");
    }
  }

  /** A draft has no reverse index yet for a new foreign key. */
  private static long countKeys(Catalog catalog, Table table) {
    return streamKeys(table)
            .filter(key -> key.kind() != Index.Kind.REVERSE && hasSearchQuery(table, key))
            .count()
        + catalog.foreignKeys().stream()
            .filter(
                key ->
                    key.childTableId() == table.id() && hasSearchQuery(table, key.childColumnIds()))
            .count();
  }

  private static long countKeys(Catalog catalog) {
    return catalog.tables().stream()
        .filter(SearchQueryKeys::mayHaveKey)
        .mapToLong(table -> countKeys(catalog, table))
        .sum();
  }

  private static boolean mayHaveKey(Table table) {
    return table.columns().stream().anyMatch(column -> isSearchQuery(column.type()))
        || table.indexes().stream()
            .anyMatch(index -> !index.isPlain() && hasSearchQuery(table, index));
  }

  private static boolean hasSearchQuery(Table table, List<Integer> columnIds) {
    return columnIds.stream().anyMatch(id -> isSearchQuery(table.columns().get(id).type()));
  }

  private static boolean hasSearchQuery(Table table, Index key) {
    IndexExpressions expressions = key.expressions();
    return expressions == null
        ? hasSearchQuery(table, key.columnIds())
        : expressions.keys().stream().anyMatch(part -> isSearchQuery(part.type()));
  }

  private static Stream<Index> streamKeys(Table table) {
    return Stream.concat(
        Stream.of(CatalogRelation.describePrimaryKey(table)),
        table.indexes().stream()
            .filter(
                index -> index.kind() == Index.Kind.UNIQUE || index.kind() == Index.Kind.REVERSE));
  }

  private static boolean isSearchQuery(ColumnType type) {
    return type.dataType() == DataType.TSQUERY;
  }
}
