package io.kindb.sql.system;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.Domain;
import io.kindb.catalog.Generation;
import io.kindb.catalog.Table;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code pg_attribute}.
 *
 * @param tableColumn null unless the relation is a user table
 */
record AttributeEntry(
    RelationEntry relation,
    int number,
    String name,
    SqlType type,
    int typeModifier,
    @Nullable Column tableColumn) {

  static Stream<AttributeEntry> streamEntries(Catalog catalog) {
    return RelationEntry.streamEntries(catalog)
        .flatMap(relation -> relation.listAttributes().stream());
  }

  /**
   * Returns {@code attnum}, which counts from 1 and includes dropped but not hidden columns. It is
   * 0 for an index's expression.
   */
  static int getNumber(Table table, int columnId) {
    return (int)
        table.columns().subList(0, columnId + 1).stream()
            .filter(column -> !column.hidden())
            .count();
  }

  static List<Integer> listNumbers(Table table, List<Integer> columnIds) {
    return columnIds.stream().map(columnId -> getNumber(table, columnId)).toList();
  }

  ModifiedType getModifiedType() {
    return new ModifiedType(type, typeModifier);
  }

  boolean isNotNull() {
    return tableColumn != null && tableColumn.notNull() && !tableColumn.validatingNotNull();
  }

  @Nullable Generation findGeneration() {
    return tableColumn == null ? null : tableColumn.generation();
  }

  @Nullable Domain findDomain() {
    return tableColumn == null ? null : tableColumn.domain();
  }

  Column.Identity getIdentity() {
    return tableColumn == null ? Column.Identity.NONE : tableColumn.identity();
  }

  /**
   * Returns the text of the default or generation. As in PostgreSQL, an identity column shows none.
   */
  @Nullable String findDefault() {
    Generation generation = findGeneration();
    if (generation != null) {
      return generation.expression();
    }
    return tableColumn == null || getIdentity() != Column.Identity.NONE
        ? null
        : tableColumn.defaultExpression();
  }
}
