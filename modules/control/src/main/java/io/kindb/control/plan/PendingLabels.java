package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.Table;
import java.util.List;
import java.util.Map;

/** Announces new enum labels one version before any statement can store them (I14). */
final class PendingLabels {
  private final Map<Integer, EnumType> targetTypes;

  private PendingLabels(Catalog target) {
    targetTypes = Elements.mapById(target.listEnumTypes(), EnumType::id);
  }

  /** Returns {@code catalog} with the labels that {@code target} adds to its types, as pending. */
  static Catalog addLabels(Catalog catalog, Catalog target) {
    if (catalog.listEnumTypes().equals(target.listEnumTypes())) {
      return catalog;
    }
    var labels = new PendingLabels(target);
    List<Table> tables = catalog.tables().stream().map(labels::extendTable).toList();
    return Elements.withContents(catalog, catalog.nextId(), tables, catalog.foreignKeys())
        .withObjects(
            catalog.objects().stream()
                .map(object -> object instanceof EnumType type ? labels.extendType(type) : object)
                .toList());
  }

  private Table extendTable(Table table) {
    return Elements.withContents(
        table,
        table.columns().stream().map(this::extendColumn).toList(),
        table.indexes().stream().map(this::extendIndex).toList(),
        table.checks());
  }

  private Column extendColumn(Column column) {
    return column.state() == ElementState.DROPPED
        ? column
        : column.withType(extendColumnType(column.type()));
  }

  /** A statement matches an index's expression only if both have equal definitions of the enum. */
  private Index extendIndex(Index index) {
    IndexExpressions expressions = index.expressions();
    return expressions == null
        ? index
        : index.withExpressions(expressions.mapTypes(this::extendColumnType));
  }

  private ColumnType extendColumnType(ColumnType type) {
    EnumType enumType = type.enumType();
    return enumType == null ? type : type.withEnumType(extendType(enumType));
  }

  private EnumType extendType(EnumType type) {
    return type.addPendingLabels(targetTypes.getOrDefault(type.id(), type));
  }
}
