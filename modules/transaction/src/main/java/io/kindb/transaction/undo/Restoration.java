package io.kindb.transaction.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.transaction.constraint.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The decision about one change, in one attempt of its batch. */
final class Restoration {
  static final String TABLE_GONE = "the table was dropped, truncated or rewritten";
  static final String NOT_RETAINED = "the transaction was too large to retain the row";
  static final String ROW_GONE = "the row no longer exists";
  static final String REASSIGNED = "the reference was written since";
  static final String PARENT_GONE = "the referenced row no longer exists";
  static final String OTHER_PARENT_TABLE = "the columns now reference another table";
  static final String GENERATED = "the reference is a generated column";

  final UndoItem item;

  /** Null if the table is gone. */
  final @Nullable TableSchema table;

  final boolean wasUndone;

  /** Whether an earlier undo has restored the row without a reference, which is still to do. */
  final boolean completesRow;

  /** The deleted row, or the stored row of a reference; null if there is none. */
  @Nullable Row oldRow;

  /** The row that is to be written, which has the stamps of {@link #oldRow}. */
  @Nullable Row newRow;

  @Nullable String skipReason;

  /** Whether a dry run has only planned the row of a reference, and so knows just its key. */
  boolean isPlanned;

  /** Whether the write leaves out a reference of the deleted row. */
  boolean lacksReference;

  /** The columns that a reference writes. */
  private final List<Integer> columnIds = new ArrayList<>(0);

  /** By column id, the values that the columns of a reference had before the delete. */
  private @Nullable Object[] referenceValues = {};

  Restoration(UndoItem item, Schema schema, UndoProgress progress) {
    this.item = item;
    TableSchema found = schema.findTable(item.change().tableId());
    table = found != null && found.getTable().isVisible() ? found : null;
    wasUndone = progress.isUndone(item);
    completesRow = progress.lacksReference(item);
    if (table == null) {
      skipReason = TABLE_GONE;
    } else if (item.change() instanceof DeletePage.DeletedRow(byte[] key, byte[] storedValue)) {
      skipReason = storedValue.length == 0 ? NOT_RETAINED : null;
      oldRow = skipReason == null ? table.getRowCodec().decodeRow(key, storedValue) : null;
      newRow = oldRow;
    } else if (item.change() instanceof DeletePage.NulledReference reference) {
      reference.columns().forEach(column -> columnIds.add(column.columnId()));
      referenceValues = reference.decodeOldValues(table.getTable());
      skipReason = findSkipReason(schema, reference.parent());
    }
  }

  /** Returns whether the write updates a stored row. */
  boolean isReference() {
    return completesRow || item.change() instanceof DeletePage.NulledReference;
  }

  /** Returns whether the batch is still going to write the change. */
  boolean isPending() {
    return (!wasUndone || completesRow) && skipReason == null;
  }

  TableSchema getTable() {
    return requireNonNull(table);
  }

  Row getNewRow() {
    return requireNonNull(newRow);
  }

  void setValues(@Nullable Object[] values) {
    Row row = requireNonNull(oldRow);
    if (!isPlanned) {
      getTable().getGeneratedValues().updateValues(row.values(), values);
    }
    newRow = new Row(row.key(), 0, row.keyStamp(), row.creationStamp(), row.columnStamps(), values);
  }

  /**
   * Takes the stored row of a reference, which is restored only over the delete's own NULL (U2).
   */
  void setStoredRow(@Nullable Row row, Predicate<byte[]> isKeyPlanned) {
    if (row == null) {
      Row keyRow = createKeyRow();
      isPlanned = !completesRow && isKeyPlanned.test(keyRow.key());
      if (isPlanned) {
        oldRow = keyRow;
        setValues(restoreColumns(keyRow.values()));
      } else {
        skipReason = ROW_GONE;
      }
      return;
    }
    boolean isUnchanged =
        item.change() instanceof DeletePage.NulledReference reference
            ? isUnchangedIn(row, reference)
            : selectOmittedColumns(requireNonNull(oldRow), row);
    if (isUnchanged) {
      oldRow = row;
      setValues(restoreColumns(row.values()));
    } else {
      skipReason = REASSIGNED;
    }
  }

  /** Leaves the reference on {@code edge} out of the write that {@link #completesRow}. */
  void omitReference(Edge edge) {
    columnIds.removeAll(edge.getForeignKey().childColumnIds());
    lacksReference = true;
    setValues(restoreColumns(requireNonNull(oldRow).values()));
    skipReason = columnIds.isEmpty() ? PARENT_GONE : null;
  }

  /** Returns a copy of {@code values} with the columns of the reference. */
  @Nullable Object[] restoreColumns(@Nullable Object[] values) {
    @Nullable Object[] restored = values.clone();
    columnIds.forEach(columnId -> restored[columnId] = referenceValues[columnId]);
    return restored;
  }

  /** Returns whether the write gives one of {@code otherColumnIds} a new value. */
  boolean writesAny(List<Integer> otherColumnIds) {
    return !isReference() || !Collections.disjoint(columnIds, otherColumnIds);
  }

  /**
   * Returns the keys by which children reference the row, if it is a deleted one and is skipped.
   */
  List<byte[]> listSkippedKeys() {
    if (wasUndone || skipReason == null) {
      return List.of();
    }
    return table != null && oldRow == null && item.change() instanceof DeletePage.DeletedRow row
        ? List.of(row.key())
        : listReferencedKeys();
  }

  /** With another value in a column that it has kept, the reference would name another parent. */
  private boolean isUnchangedIn(Row row, DeletePage.NulledReference reference) {
    return reference.columns().stream()
            .allMatch(column -> row.isNulledBy(column.columnId(), column.stamp()))
        && (reference.parent() == null
            || hasReferenceValues(
                reference.parent().childColumnIds(), restoreColumns(row.values())));
  }

  private @Nullable String findSkipReason(Schema schema, DeletePage.@Nullable ParentKey parent) {
    List<Column> columns = getTable().getTable().columns();
    if (columnIds.stream().anyMatch(id -> columns.get(id).generation() != null)) {
      return GENERATED;
    }
    if (parent == null) {
      return null;
    }
    if (parent.state() == DeletePage.ParentState.NOT_RETAINED) {
      return PARENT_GONE;
    }
    List<Integer> parentTableIds =
        getTable().getParentEdges().stream()
            .filter(edge -> edge.getForeignKey().childColumnIds().equals(parent.childColumnIds()))
            .map(edge -> edge.getParent().getId())
            .toList();
    // A rewrite gives the same table a new id.
    return parentTableIds.isEmpty()
            || parentTableIds.contains(parent.tableId())
            || schema.findTable(parent.tableId()) == null
        ? null
        : OTHER_PARENT_TABLE;
  }

  /**
   * Selects the references of {@code deletedRow} that an undo has left NULL in {@code storedRow},
   * and that nothing has written since. Returns whether there is one.
   */
  private boolean selectOmittedColumns(Row deletedRow, Row storedRow) {
    referenceValues = deletedRow.values();
    for (int id = 0; id < referenceValues.length; id++) {
      if (referenceValues[id] != null && storedRow.isNulledBy(id, deletedRow.getColumnStamp(id))) {
        columnIds.add(id);
      }
    }
    @Nullable Object[] values = restoreColumns(storedRow.values());
    for (Edge edge : getTable().getParentEdges()) {
      List<Integer> keyColumnIds = edge.getForeignKey().childColumnIds();
      if (!hasReferenceValues(keyColumnIds, values)) {
        lacksReference |= columnIds.removeAll(keyColumnIds);
      }
    }
    return !columnIds.isEmpty();
  }

  private boolean hasReferenceValues(List<Integer> keyColumnIds, @Nullable Object[] values) {
    List<Column> columns = getTable().getTable().columns();
    return keyColumnIds.stream()
        .allMatch(
            id ->
                columns.get(id).state() == ElementState.DROPPED
                    || getTable().isSameKey(id, referenceValues[id], values[id]));
  }

  private List<byte[]> listReferencedKeys() {
    return table == null || oldRow == null || isReference()
        ? List.of()
        : Edges.listReferencedKeys(table, oldRow);
  }

  /** Returns the primary key of the row, or null if it is not known. */
  @Nullable List<Object> findKeyValues() {
    if (table != null && item.change() instanceof DeletePage.NulledReference reference) {
      return table.getTable().decodePrimaryKeyValues(reference.primaryKeyValues());
    }
    return table == null || oldRow == null
        ? null
        : Arrays.stream(table.getPrimaryKeyCodec().extractValues(oldRow.values()))
            .map(Objects::requireNonNull)
            .toList();
  }

  /** Returns the keys of a deleted row that a later pass may look up. */
  List<byte[]> listPlannedKeys() {
    var keys = new ArrayList<>(listReferencedKeys());
    if (!isReference() && getNewRow().columnStamps().length > 0) {
      keys.add(getNewRow().key());
    }
    return keys;
  }

  private Row createKeyRow() {
    Table definition = getTable().getTable();
    @Nullable Object[] values = new Object[definition.columns().size()];
    Iterator<Object> keyValues = requireNonNull(findKeyValues()).iterator();
    definition.primaryKeyColumnIds().forEach(columnId -> values[columnId] = keyValues.next());
    byte[] key =
        getTable().getPrimaryKeyCodec().encodePrefix(requireNonNull(findKeyValues()).toArray());
    return new Row(requireNonNull(key), 0, 0, 0, new long[0], values);
  }
}
