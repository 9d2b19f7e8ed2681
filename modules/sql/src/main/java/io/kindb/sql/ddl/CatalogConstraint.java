package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A constraint that statements can name. Names are unique within a table. */
public sealed interface CatalogConstraint {
  Table table();

  String getName();

  /** A PRIMARY KEY, UNIQUE or EXCLUDE constraint. */
  record OfKey(CatalogRelation.OfIndex key) implements CatalogConstraint {
    @Override
    public Table table() {
      return key.table();
    }

    @Override
    public String getName() {
      return key.getName();
    }
  }

  /** A CHECK constraint. */
  record OfCheck(Table table, CheckConstraint check) implements CatalogConstraint {
    @Override
    public String getName() {
      return check.name();
    }
  }

  /** A foreign key from {@code table} to {@code parent}. */
  record OfForeignKey(Table table, ForeignKey key, Table parent) implements CatalogConstraint {
    @Override
    public String getName() {
      return key.name();
    }
  }

  static Stream<CatalogConstraint> streamConstraints(Catalog catalog) {
    Map<Integer, Table> tablesById =
        CatalogRelation.streamTables(catalog).collect(Collectors.toMap(Table::id, table -> table));
    List<CatalogConstraint> constraints = new ArrayList<>();
    CatalogRelation.streamTables(catalog)
        .forEach(
            table -> {
              CatalogRelation.streamIndexes(table)
                  .filter(key -> key.index().constraint())
                  .forEach(key -> constraints.add(new OfKey(key)));
              table.checks().stream()
                  .filter(check -> check.state() == ElementState.PUBLIC)
                  .forEach(check -> constraints.add(new OfCheck(table, check)));
            });
    for (ForeignKey key : catalog.foreignKeys()) {
      Table child = tablesById.get(key.childTableId());
      Table parent = tablesById.get(key.parentTableId());
      if (child != null
          && parent != null
          && key.state().compareTo(ForeignKey.State.SUSPENDED) >= 0) {
        constraints.add(new OfForeignKey(child, key, parent));
      }
    }
    return constraints.stream();
  }

  static @Nullable CatalogConstraint findConstraint(Catalog catalog, int tableId, String name) {
    return streamConstraints(catalog)
        .filter(
            constraint -> constraint.table().id() == tableId && constraint.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  default ForeignKey.Timing getTiming() {
    return switch (this) {
      case OfKey key -> key.key().index().getTiming();
      case OfCheck _ -> ForeignKey.Timing.NOT_DEFERRABLE;
      case OfForeignKey foreignKey -> foreignKey.key().timing();
    };
  }

  default boolean isExclusion() {
    return this instanceof OfKey key && key.key().index().isExclusion();
  }

  default boolean isValidated() {
    return switch (this) {
      case OfKey _ -> true;
      case OfCheck check -> check.check().validated();
      case OfForeignKey foreignKey -> foreignKey.key().validated();
    };
  }
}
