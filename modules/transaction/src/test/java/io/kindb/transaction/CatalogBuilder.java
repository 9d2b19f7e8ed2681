package io.kindb.transaction;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Builds catalogs whose tables have a bigint primary key {@code id} and other bigint columns. */
final class CatalogBuilder {
  private final Map<String, Table> tables = new LinkedHashMap<>();
  private final Map<String, ForeignKey> foreignKeys = new LinkedHashMap<>();
  private final List<CatalogObject> objects = new ArrayList<>();
  private int nextId = Catalog.INITIAL.nextId();

  /** The optional clauses and the rollout state of a foreign key. */
  static final class ForeignKeyOptions {
    String parentColumn = "id";
    ReferentialAction onUpdate = ReferentialAction.NO_ACTION;
    ForeignKey.Timing timing = ForeignKey.Timing.NOT_DEFERRABLE;
    ForeignKey.State state = ForeignKey.State.PUBLIC;
    DeleteBehavior previousBehavior;
    boolean validated = true;
  }

  /** Returns workspaces, projects and tasks, with invoices on workspaces and holds on tasks. */
  static CatalogBuilder createTracker() {
    return new CatalogBuilder()
        .addTable("workspaces", "counter")
        .addTable("users")
        .addTable("projects", "workspace_id")
        .addTable("tasks", "project_id", "assignee_id")
        .addTable("holds", "task_id")
        .addForeignKey("projects", "workspace_id", "workspaces", ReferentialAction.CASCADE)
        .addForeignKey("tasks", "project_id", "projects", ReferentialAction.CASCADE)
        .addForeignKey("tasks", "assignee_id", "users", ReferentialAction.SET_NULL)
        .addForeignKey("holds", "task_id", "tasks", ReferentialAction.RESTRICT);
  }

  /** Returns children that reference the UNIQUE column {@code code} of parents. */
  static CatalogBuilder createUniqueKeyReference(
      ReferentialAction onDelete, ReferentialAction onUpdate, String... otherChildColumnNames) {
    String[] childColumnNames =
        Stream.concat(Stream.of("parent_code"), Stream.of(otherChildColumnNames))
            .toArray(String[]::new);
    return new CatalogBuilder()
        .addTable("parents", "code")
        .addIndex("parents", "code", Index.Kind.UNIQUE)
        .addTable("children", childColumnNames)
        .addForeignKey(
            "children",
            "parent_code",
            "parents",
            onDelete,
            options -> {
              options.parentColumn = "code";
              options.onUpdate = onUpdate;
            });
  }

  CatalogBuilder addTable(String name, String... otherColumnNames) {
    var columns = new ArrayList<Column>();
    for (String columnName : Stream.concat(Stream.of("id"), Stream.of(otherColumnNames)).toList()) {
      columns.add(
          new Column(
              columns.size(),
              columnName,
              ColumnType.of(DataType.BIGINT),
              columns.isEmpty(),
              null,
              null,
              Column.Identity.NONE,
              0,
              false,
              ElementState.PUBLIC));
    }
    tables.put(
        name,
        new Table(
            nextId++,
            name,
            columns,
            name + "_pkey",
            List.of(0),
            List.of(),
            List.of(),
            ElementState.PUBLIC));
    return this;
  }

  CatalogBuilder addIndex(String tableName, String columnName, Index.Kind kind) {
    return addIndex(tableName, columnName, kind, ElementState.PUBLIC);
  }

  /** Adds the index {@code table_column_kind}, or changes its state. */
  CatalogBuilder addIndex(
      String tableName, String columnName, Index.Kind kind, ElementState state) {
    Table table = tables.get(tableName);
    Index existing = findIndex(table, columnName, kind);
    var indexes = new ArrayList<>(table.indexes());
    indexes.remove(existing);
    String name = "%s_%s_%s".formatted(tableName, columnName, kind.name().toLowerCase(Locale.ROOT));
    indexes.add(
        new Index(
            existing == null ? nextId++ : existing.id(),
            name,
            kind,
            List.of(table.findColumn(columnName).id()),
            false,
            state));
    indexes.sort(Comparator.comparingInt(Index::id));
    tables.put(
        tableName,
        new Table(
            table.id(),
            tableName,
            table.columns(),
            table.primaryKeyName(),
            table.primaryKeyColumnIds(),
            indexes,
            List.of(),
            table.state()));
    return this;
  }

  CatalogBuilder addForeignKey(
      String childName, String columnName, String parentName, ReferentialAction onDelete) {
    return addForeignKey(childName, columnName, parentName, onDelete, _ -> {});
  }

  /** Adds the constraint {@code child_column_fkey}, or replaces it. */
  CatalogBuilder addForeignKey(
      String childName,
      String columnName,
      String parentName,
      ReferentialAction onDelete,
      Consumer<ForeignKeyOptions> customizer) {
    var options = new ForeignKeyOptions();
    customizer.accept(options);
    addIndex(childName, columnName, Index.Kind.REVERSE);
    Table child = tables.get(childName);
    Table parent = tables.get(parentName);
    String name = "%s_%s_fkey".formatted(childName, columnName);
    List<Integer> childColumnIds = List.of(child.findColumn(columnName).id());
    foreignKeys.put(
        name,
        new ForeignKey(
            foreignKeys.containsKey(name) ? foreignKeys.get(name).id() : nextId++,
            name,
            child.id(),
            childColumnIds,
            parent.id(),
            List.of(parent.findColumn(options.parentColumn).id()),
            options.parentColumn.equals("id")
                ? parent.id()
                : findIndex(parent, options.parentColumn, Index.Kind.UNIQUE).id(),
            findIndex(child, columnName, Index.Kind.REVERSE).id(),
            onDelete,
            options.onUpdate,
            childColumnIds,
            options.previousBehavior,
            false,
            options.timing,
            options.validated,
            options.state));
    return this;
  }

  CatalogBuilder lockDatabase(String token) {
    objects.add(
        new DatabaseLock(nextId++, DatabaseEntry.DEFAULT.id(), token, /* allowsReads= */ true));
    return this;
  }

  Catalog build(long version) {
    return new Catalog(
        version,
        nextId,
        List.copyOf(tables.values()),
        List.copyOf(foreignKeys.values()),
        List.of(),
        List.copyOf(objects));
  }

  static Index findIndex(Table table, String columnName, Index.Kind kind) {
    List<Integer> columnIds = List.of(table.findColumn(columnName).id());
    return table.indexes().stream()
        .filter(index -> index.kind() == kind && index.columnIds().equals(columnIds))
        .findFirst()
        .orElse(null);
  }
}
