package io.kindb.control;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds target catalogs as the SQL layer does. Every column is a bigint. */
public final class CatalogEditor {
  private final long version;
  private final Map<Integer, Table> tables = new TreeMap<>();
  private final Map<Integer, ForeignKey> foreignKeys = new TreeMap<>();
  private final List<Integer> truncatedTableIds = new ArrayList<>();
  private int nextId;

  public CatalogEditor(Catalog base) {
    version = base.version();
    nextId = base.nextId();
    base.tables().forEach(table -> tables.put(table.id(), table));
    base.foreignKeys().forEach(key -> foreignKeys.put(key.id(), key));
  }

  public SchemaChange toChange() {
    return new SchemaChange(
        new Catalog(
            version,
            nextId,
            List.copyOf(tables.values()),
            List.copyOf(foreignKeys.values()),
            List.of(),
            List.of()),
        truncatedTableIds);
  }

  /** The first column is the primary key; if it is named {@code rowid}, it is the hidden key. */
  public CatalogEditor createTable(String name, String... columnNames) {
    if (tables.values().stream().anyMatch(table -> table.name().equals(name))) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, name);
    }
    List<Column> columns =
        IntStream.range(0, columnNames.length)
            .mapToObj(id -> createColumn(id, columnNames[id], id == 0, ElementState.PUBLIC))
            .toList();
    int id = nextId++;
    tables.put(
        id,
        new Table(
            id,
            name,
            columns,
            name + "_pkey",
            List.of(0),
            List.of(),
            List.of(),
            ElementState.PUBLIC));
    return this;
  }

  public CatalogEditor dropTable(String name) {
    int id = getTable(name).id();
    tables.remove(id);
    foreignKeys.values().removeIf(key -> key.childTableId() == id || key.parentTableId() == id);
    return this;
  }

  public CatalogEditor renameTable(String name, String newName) {
    Table table = getTable(name);
    tables.put(
        table.id(),
        new Table(
            table.id(),
            newName,
            table.columns(),
            table.primaryKeyName(),
            table.primaryKeyColumnIds(),
            table.indexes(),
            table.checks(),
            table.state()));
    return this;
  }

  public CatalogEditor truncateTable(String name) {
    truncatedTableIds.add(getTable(name).id());
    return this;
  }

  public CatalogEditor addColumn(String tableName, String name) {
    return editTable(
        tableName,
        parts ->
            parts.columns.add(
                createColumn(parts.columns.size(), name, false, ElementState.PUBLIC)));
  }

  public CatalogEditor dropColumn(String tableName, String name) {
    return replaceColumn(tableName, name, false, ElementState.DROPPED);
  }

  public CatalogEditor setNotNull(String tableName, String name, boolean notNull) {
    return replaceColumn(tableName, name, notNull, ElementState.PUBLIC);
  }

  public CatalogEditor addPrimaryKey(String tableName, String columnName) {
    return replacePrimaryKey(tableName, columnName).dropColumn(tableName, "rowid");
  }

  public CatalogEditor replacePrimaryKey(String tableName, String columnName) {
    int columnId = getColumnId(tableName, columnName);
    return setNotNull(tableName, columnName, true)
        .editTable(tableName, parts -> parts.primaryKeyColumnIds = List.of(columnId));
  }

  public CatalogEditor addIndex(
      String tableName, String name, Index.Kind kind, String... columnNames) {
    List<Integer> columnIds =
        Stream.of(columnNames).map(column -> getColumnId(tableName, column)).toList();
    return editTable(
        tableName,
        parts ->
            parts.indexes.add(
                new Index(nextId++, name, kind, columnIds, false, ElementState.PUBLIC)));
  }

  public CatalogEditor dropIndex(String tableName, String name) {
    return editTable(
        tableName, parts -> parts.indexes.removeIf(index -> index.name().equals(name)));
  }

  /** Adds a constraint, named after the column, that the column is not negative. */
  public CatalogEditor addCheck(String tableName, String columnName) {
    List<Integer> columnIds = List.of(getColumnId(tableName, columnName));
    return editTable(
        tableName,
        parts ->
            parts.checks.add(
                new CheckConstraint(
                    nextId++,
                    columnName,
                    columnName + " >= 0",
                    columnIds,
                    true,
                    ElementState.PUBLIC,
                    0)));
  }

  /** Adds a foreign key from {@code child} to {@code parent}, which are written as table.column. */
  public CatalogEditor addForeignKey(
      String name, String child, String parent, ReferentialAction onDelete) {
    String[] childNames = child.split("\\.");
    String[] parentNames = parent.split("\\.");
    Table parentTable = getTable(parentNames[0]);
    List<Integer> childColumnIds = List.of(getColumnId(childNames[0], childNames[1]));
    List<Integer> parentColumnIds = List.of(getColumnId(parentNames[0], parentNames[1]));
    int parentIndexId =
        parentTable.indexes().stream()
            .filter(
                index ->
                    index.kind() == Index.Kind.UNIQUE && index.columnIds().equals(parentColumnIds))
            .map(Index::id)
            .findFirst()
            .orElse(parentTable.id());
    int id = nextId++;
    foreignKeys.put(
        id,
        new ForeignKey(
            id,
            name,
            getTable(childNames[0]).id(),
            childColumnIds,
            parentTable.id(),
            parentColumnIds,
            parentIndexId,
            0,
            onDelete,
            ReferentialAction.NO_ACTION,
            childColumnIds,
            null,
            false,
            ForeignKey.Timing.NOT_DEFERRABLE,
            true,
            ForeignKey.State.PUBLIC));
    return this;
  }

  public CatalogEditor setValidated(String name, boolean validated) {
    foreignKeys.replaceAll(
        (_, key) -> key.name().equals(name) ? key.withValidated(validated) : key);
    return this;
  }

  public CatalogEditor dropForeignKey(String name) {
    foreignKeys.values().removeIf(key -> key.name().equals(name));
    return this;
  }

  private Table getTable(String name) {
    return tables.values().stream()
        .filter(table -> table.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_TABLE, name));
  }

  private int getColumnId(String tableName, String name) {
    return getTable(tableName).columns().stream().map(Column::name).toList().lastIndexOf(name);
  }

  private CatalogEditor replaceColumn(
      String tableName, String name, boolean notNull, ElementState state) {
    int id = getColumnId(tableName, name);
    return editTable(
        tableName, parts -> parts.columns.set(id, createColumn(id, name, notNull, state)));
  }

  private static Column createColumn(int id, String name, boolean notNull, ElementState state) {
    return new Column(
        id,
        name,
        ColumnType.of(DataType.BIGINT),
        notNull,
        null,
        null,
        Column.Identity.NONE,
        0,
        name.equals("rowid"),
        state);
  }

  private CatalogEditor editTable(String name, Consumer<TableParts> edit) {
    Table table = getTable(name);
    var parts = new TableParts(table);
    edit.accept(parts);
    tables.put(
        table.id(),
        new Table(
            table.id(),
            name,
            parts.columns,
            table.primaryKeyName(),
            parts.primaryKeyColumnIds,
            parts.indexes,
            parts.checks,
            table.state()));
    return this;
  }

  private static final class TableParts {
    final List<Column> columns;
    final List<Index> indexes;
    final List<CheckConstraint> checks;
    List<Integer> primaryKeyColumnIds;

    TableParts(Table table) {
      columns = new ArrayList<>(table.columns());
      indexes = new ArrayList<>(table.indexes());
      checks = new ArrayList<>(table.checks());
      primaryKeyColumnIds = table.primaryKeyColumnIds();
    }
  }
}
