package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.CopyMark;
import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.transaction.buffer.BufferConverter;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.constraint.WriteScope;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a transaction's buffered writes to a catalog version that another session has published.
 *
 * <p>The commit checks unique keys and references under the new version anyway. So the transaction
 * fails, with SQLSTATE 40001, only if a table or column that it wrote is gone or has lost its name
 * to another, if such a table has a new {@link CopyMark epoch}, if one of its rows violates a new
 * NOT NULL or CHECK constraint, if it has missed a new trigger or lost a deferrable one, or if a
 * referential action that it relied on has changed.
 */
final class SchemaAdoption {
  private static final Codec<Table> TABLE_CODEC = RecordCodec.create(Table.class);

  /** What a foreign key does to the referencing rows. */
  private record Action(int foreignKeyId, DeleteBehavior onDelete, ReferentialAction onUpdate) {}

  private SchemaAdoption() {}

  /** Moves the scope's buffer from {@code previous} to its schema. */
  static void moveWrites(Schema previous, WriteScope scope) {
    WriteBuffer buffer = scope.buffer();
    var alteredTables = new ArrayList<TableSchema>();
    // A rollback to a savepoint can restore any change, so not only the net effect counts.
    List<TableSchema> writtenTables =
        buffer.listChanges().stream()
            .map(RowChange::tableId)
            .distinct()
            .map(previous::getTable)
            .toList();
    List<Edge> edges = listEdgesBelowDeletes(previous, buffer);
    checkNotLocked(writtenTables, edges, scope.schema());
    for (TableSchema table : writtenTables) {
      checkMissedTriggers(table, scope.schema());
      checkDroppedTriggers(table, scope.schema());
      if (!isSameDefinition(table, getSuccessor(table, previous, scope))) {
        alteredTables.add(table);
      }
    }
    if (!listActions(edges).equals(listActions(listEdgesBelowDeletes(scope.schema(), buffer)))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a foreign key was changed during a transaction that deletes rows");
    }
    for (Edge edge : edges) {
      checkMissedTriggers(edge.getChild(), scope.schema());
      checkStepTriggers(edge, previous, scope.schema());
      if (edge.getDeleteBehavior().changesChildren()
          && hasNewEpoch(edge.getChild(), previous, scope.schema())) {
        throw createAlteredError(edge.getChild());
      }
    }
    alteredTables.forEach(table -> checkWrittenColumns(scope, table));
    alteredTables.forEach(table -> convertRows(scope, table));
    writtenTables.forEach(table -> checkMissedActions(scope, table));
  }

  /**
   * The keys of a table that a committing block has locked are suspended only until its
   * publication. So the writes that depend on them skip that version.
   */
  private static void checkNotLocked(
      List<TableSchema> writtenTables, List<Edge> edgesBelowDeletes, Schema schema) {
    Stream<TableSchema> children =
        Stream.concat(
                edgesBelowDeletes.stream(),
                writtenTables.stream().flatMap(table -> table.getChildEdges().stream()))
            .map(Edge::getChild);
    if (Stream.concat(writtenTables.stream(), children)
        .map(table -> schema.findTable(table.getId()))
        .anyMatch(table -> table != null && table.getTable().state() == ElementState.LOCKED)) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
  }

  /**
   * Throws if {@code table} has a trigger in {@code schema} that the buffered writes have not
   * fired.
   */
  private static void checkMissedTriggers(TableSchema table, Schema schema) {
    TableSchema successor = schema.findTable(table.getId());
    if (successor != null
        && successor.getTable().triggers().stream()
            .anyMatch(
                trigger ->
                    trigger.isEnabled()
                        && table.getTable().triggers().stream()
                            .noneMatch(
                                earlier ->
                                    earlier.isEnabled()
                                        && earlier.id() == trigger.id()
                                        && earlier
                                            .timestampColumnIds()
                                            .equals(trigger.timestampColumnIds())))) {
      throw createAlteredError(table);
    }
  }

  /** Throws if {@code schema} lacks a trigger whose firings the transaction may have deferred. */
  private static void checkDroppedTriggers(TableSchema table, Schema schema) {
    TableSchema successor = schema.findTable(table.getId());
    for (Trigger trigger : table.getTable().triggers()) {
      if (successor != null
          && trigger.isEnabled()
          && trigger.isDeferrable()
          && successor.getTable().triggers().stream()
              .noneMatch(kept -> kept.id() == trigger.id())) {
        throw createAlteredError(table);
      }
    }
  }

  /** Throws if a step on {@code edge} would no longer run a timestamp trigger, and so skip it. */
  private static void checkStepTriggers(Edge edge, Schema previous, Schema schema) {
    TableSchema child = schema.findTable(edge.getChild().getId());
    if (child != null
        && edge.getDeleteBehavior() == DeleteBehavior.SET_NULL
        && ActionTriggers.allowsSetNullStep(
            previous.getCatalog(), edge.getChild().getTable(), edge.getForeignKey())
        && !ActionTriggers.allowsSetNullStep(
            schema.getCatalog(), child.getTable(), edge.getForeignKey())) {
      throw createAlteredError(edge.getChild());
    }
  }

  /** Throws if a key change or an expanded delete of {@code table} has missed a new action. */
  private static void checkMissedActions(WriteScope scope, TableSchema table) {
    List<Action> earlierActions = listActions(table.getChildEdges());
    for (Edge edge : scope.schema().getTable(table.getId()).getChildEdges()) {
      if (!earlierActions.containsAll(listActions(List.of(edge)))
          && scope.buffer().listChanges().stream()
              .anyMatch(
                  change ->
                      change.tableId() == table.getId()
                          && triggersAction(scope.buffer(), change, edge))) {
        throw createAlteredError(table);
      }
    }
  }

  private static boolean triggersAction(WriteBuffer buffer, RowChange change, Edge edge) {
    Row row = change.row();
    if (row == null) {
      return !change.rekeyed() && edge.getDeleteBehavior().changesChildren();
    }
    if (edge.getForeignKey().onUpdate() == ReferentialAction.NO_ACTION) {
      return false;
    }
    byte[] originKey = change.originKey();
    Row committedRow =
        originKey == null ? change.base() : requireNonNull(buffer.findChange(originKey)).base();
    // The transaction's own children can reference a row that it has inserted.
    Row oldRow = committedRow != null ? committedRow : change.getOldRow();
    return oldRow == null ? originKey != null : Edges.changesReferencedValues(edge, oldRow, row);
  }

  /**
   * As {@link #moveWrites}, for {@code writes} that are not buffered yet. Returns their new form.
   * Only inserts can move to another definition of their table.
   *
   * @param scope has the new schema and an empty buffer
   */
  static List<RowWrite> moveStatementWrites(
      Schema previous, List<RowWrite> writes, WriteScope scope) {
    for (TableSchema table : writes.stream().map(RowWrite::table).distinct().toList()) {

      if (!isAltered(table, previous, scope.schema())) {
        continue;
      }
      if (!writes.stream()
          .allMatch(write -> write instanceof RowWrite.Put put && put.oldRow() == null)) {
        throw createAlteredError(table);
      }
      return moveInserts(previous, writes, scope);
    }
    return writes;
  }

  private static List<RowWrite> moveInserts(
      Schema previous, List<RowWrite> inserts, WriteScope scope) {
    WriteBuffer buffer = scope.buffer();
    for (RowWrite insert : inserts) {
      buffer.append(
          RowChange.Kind.PUT,
          insert.table().getId(),
          insert.getKey(),
          null,
          (RowWrite.Put) insert,
          /* rekeyed= */ false);
    }
    moveWrites(previous, scope);
    var moved = new ArrayList<RowWrite>(inserts.size());
    for (int tableId : buffer.listChangedTableIds()) {
      TableSchema table = scope.schema().getTable(tableId);
      buffer.forEachPut(
          tableId,
          change ->
              moved.add(
                  new RowWrite.Put(
                      table,
                      null,
                      requireNonNull(change.row()),
                      requireNonNull(change.payload()))));
    }
    return moved;
  }

  /**
   * Returns {@code table} of {@code previous} as {@code schema} has it. Throws if it takes no
   * earlier writes.
   */
  private static TableSchema getSuccessor(TableSchema table, Schema previous, WriteScope scope) {
    Schema schema = scope.schema();
    TableSchema current = schema.findTable(table.getId());
    if (current == null
        || hasNewEpoch(table, previous, schema)
        || hasLostName(table, schema)
        || !listActions(current.getParentEdges())
            .containsAll(listActions(table.getParentEdges()))) {
      throw createAlteredError(table);
    }
    return current;
  }

  /**
   * Throws if a table with locked rows has been dropped, or its name now has other storage, which
   * has no locks (I17), or if a LOCK TABLE has overridden them.
   */
  static void checkLockedTables(Schema previous, Schema schema, IntSet relationIds) {
    for (int relationId : relationIds) {
      TableSchema table = previous.findTable(relationId);
      if (table != null) {
        requireSameStorage(table, schema);
        if (CopyMark.getMark(schema.getCatalog()).getLockEpoch(relationId)
            != CopyMark.getMark(previous.getCatalog()).getLockEpoch(relationId)) {
          throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "another session locked table \"%s\" during the transaction"
                  .formatted(table.getTable().name()));
        }
      }
    }
  }

  /**
   * Returns {@code table} as {@code schema} has it, or throws SQLSTATE 40001 if it was dropped or
   * replaced.
   */
  static TableSchema requireSameStorage(TableSchema table, Schema schema) {
    TableSchema current = schema.findTable(table.getId());
    if (current == null || hasLostName(table, schema)) {
      throw createAlteredError(table);
    }
    return current;
  }

  /**
   * Throws SQLSTATE 40001 unless {@code row}, which may have been written under {@code schema}, has
   * a value that {@code table} can read for each of its columns.
   */
  static void checkColumnsKept(TableSchema table, Row row, Schema schema) {
    Table current = requireSameStorage(table, schema).getTable();
    for (Column column : table.getTable().columns()) {
      if (column.isVisible()
          && (current.discardsColumn(column)
              || !isReadableAs(
                  column.type(),
                  current.columns().get(column.id()).type(),
                  row.values()[column.id()]))) {
        throw createAlteredError(table);
      }
    }
  }

  private static boolean isReadableAs(ColumnType earlier, ColumnType type, @Nullable Object value) {
    EnumType earlierEnum = earlier.enumType();
    return earlierEnum == null
        ? type.equals(earlier)
        : type.usesEnum(earlierEnum.id()) && hasLabels(earlierEnum, value);
  }

  private static boolean hasLabels(EnumType type, @Nullable Object value) {
    return value instanceof List<?> elements
        ? elements.stream().allMatch(element -> hasLabels(type, element))
        : value == null
            || type.labels().stream().anyMatch(label -> label.position() == (Long) value);
  }

  /**
   * Throws SQLSTATE 40001 unless {@code schema} has the same definition of {@code table}, with the
   * same foreign keys.
   */
  static void checkUnchanged(TableSchema table, Schema schema) {
    TableSchema current = schema.findTable(table.getId());
    if (current == null || !isUnchanged(table, current)) {
      throw createAlteredError(table);
    }
  }

  /**
   * Returns whether {@code table} of {@code previous} has another definition or epoch in {@code
   * schema}.
   */
  static boolean isAltered(TableSchema table, Schema previous, Schema schema) {
    TableSchema current = schema.findTable(table.getId());
    return current == null || !isUnchanged(table, current) || hasNewEpoch(table, previous, schema);
  }

  /**
   * Returns whether a plan for {@code table}, and for {@code index} unless that is null, can read a
   * snapshot that was taken under {@code previous} (I18). An added column has its missing value.
   */
  static boolean isReadableUnder(TableSchema table, @Nullable IndexSchema index, Schema previous) {
    TableSchema earlierSchema = previous.findByNameOf(table.getTable());
    if (earlierSchema == null || earlierSchema.getId() != table.getId()) {
      return false;
    }
    Table earlier = earlierSchema.getTable();
    return earlier.state() != ElementState.LOCKED
        && earlier.columns().stream().allMatch(column -> !hasNamesake(column, table.getTable()))
        && (index == null
            || earlier.indexes().stream()
                .anyMatch(
                    other ->
                        other.id() == index.getIndex().id()
                            && other.state() == ElementState.PUBLIC));
  }

  private static boolean hasNamesake(Column column, Table current) {
    Column namesake = current.findColumn(column.name());
    return column.isVisible() && namesake != null && namesake.id() != column.id();
  }

  /**
   * An insert may lose a dropped column that has a default, since an application that no longer
   * knows the column still writes that. That excludes a column whose name another has taken.
   */
  private static void checkWrittenColumns(WriteScope scope, TableSchema table) {
    Table current = scope.schema().getTable(table.getId()).getTable();
    List<Column> discardedColumns =
        table.getTable().columns().stream().filter(current::discardsColumn).toList();
    if (discardedColumns.isEmpty()) {
      return;
    }
    scope
        .buffer()
        .forEachPut(
            table.getId(),
            change -> {
              boolean isInsert = change.base() == null && change.originKey() == null;
              if (discardedColumns.stream()
                  .filter(
                      column ->
                          !(isInsert
                              && hasDefault(column)
                              && current.findColumn(column.name()) == null))
                  .anyMatch(column -> change.writesColumn(column.id()))) {
                throw createAlteredError(table);
              }
            });
  }

  static boolean hasNewEpoch(TableSchema table, Schema previous, Schema schema) {
    CopyMark previousMark = CopyMark.getMark(previous.getCatalog());
    CopyMark mark = CopyMark.getMark(schema.getCatalog());
    return mark.getEpoch(table.getId()) != previousMark.getEpoch(table.getId());
  }

  private static boolean hasLostName(TableSchema table, Schema schema) {
    TableSchema namesake = schema.findByNameOf(table.getTable());
    return namesake != null && namesake.getId() != table.getId();
  }

  private static boolean hasDefault(Column column) {
    return column.findEffectiveDefault() != null
        || column.generation() != null
        || column.identity() != Column.Identity.NONE;
  }

  /** A rollback to a savepoint can bring any buffered row back, so all of them must be valid. */
  private static void convertRows(WriteScope scope, TableSchema previous) {
    TableSchema table = scope.schema().getTable(previous.getId());
    try {
      new BufferConverter(scope.buffer(), table).convertRows(previous, scope.random());
      Consumer<@Nullable Object[]> validator = scope.errors().createRowValidator(table.getTable());
      scope
          .buffer()
          .forEachPut(
              table.getId(), change -> validator.accept(requireNonNull(change.row()).values()));
    } catch (SqlException violation) {
      throw createAlteredError(table)
          .withField(SqlException.Field.DETAIL, requireNonNull(violation.getMessage()));
    }
  }

  private static boolean isUnchanged(TableSchema first, TableSchema second) {
    return isSameDefinition(first, second)
        && listForeignKeys(first).equals(listForeignKeys(second));
  }

  private static boolean isSameDefinition(TableSchema first, TableSchema second) {
    return Arrays.equals(
        TABLE_CODEC.encode(first.getTable()), TABLE_CODEC.encode(second.getTable()));
  }

  private static List<ForeignKey> listForeignKeys(TableSchema table) {
    return table.getParentEdges().stream().map(Edge::getForeignKey).toList();
  }

  /** A key that is not public yet does nothing to rows, and the commit waits if it guards one. */
  private static List<Action> listActions(List<Edge> edges) {
    return edges.stream()
        .filter(
            edge ->
                edge.getDeleteBehavior() != DeleteBehavior.IGNORE
                    && edge.getDeleteBehavior() != DeleteBehavior.GUARD)
        .map(
            edge ->
                new Action(
                    edge.getForeignKey().id(),
                    edge.getDeleteBehavior(),
                    edge.getForeignKey().onUpdate()))
        .toList();
  }

  /** Lists the foreign keys that lead to a buffered delete, at any distance. */
  private static List<Edge> listEdgesBelowDeletes(Schema schema, WriteBuffer buffer) {
    var tableIds = new TreeSet<Integer>();
    buffer.listChanges().stream()
        .filter(change -> change.kind().createsTombstone())
        .forEach(change -> tableIds.add(change.tableId()));
    var queue = new ArrayDeque<>(tableIds);
    var edges = new ArrayList<Edge>();
    while (!queue.isEmpty()) {
      for (Edge edge : schema.getTable(queue.remove()).getChildEdges()) {
        edges.add(edge);
        if (edge.getDeleteBehavior().changesChildren() && tableIds.add(edge.getChild().getId())) {
          queue.add(edge.getChild().getId());
        }
      }
    }
    return edges;
  }

  private static SqlException createAlteredError(TableSchema table) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "table \"%s\" was altered during the transaction".formatted(table.getTable().name()));
  }
}
