package io.kindb.transaction.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DataType;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.ValueCodec;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.runtime.ByteReader;
import io.kindb.transaction.constraint.Edges;
import java.util.ArrayList;
import java.util.Arrays;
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

  final UndoItem item;

  /** Null if the table is gone. */
  final @Nullable TableSchema table;

  /** The deleted row, or the stored row of a reference; null if there is none. */
  @Nullable Row oldRow;

  /** The row that is to be written, which has the stamps of {@link #oldRow}. */
  @Nullable Row newRow;

  @Nullable String skipReason;

  /** Whether a dry run has only planned the row of a reference, and so knows just its key. */
  boolean isPlanned;

  boolean wasUndone;
  boolean lacksReference;

  Restoration(UndoItem item, Schema schema, UndoProgress progress) {
    this.item = item;
    TableSchema found = schema.findTable(item.change().tableId());
    table = found != null && found.getTable().isVisible() ? found : null;
    wasUndone = progress.isUndone(item);
    lacksReference = progress.lacksReference(item);
    if (table == null) {
      skipReason = TABLE_GONE;
    } else if (item.change() instanceof DeletePage.DeletedRow(byte[] key, byte[] storedValue)) {
      skipReason = storedValue.length == 0 ? NOT_RETAINED : null;
      oldRow = skipReason == null ? table.getRowCodec().decodeRow(key, storedValue) : null;
      newRow = oldRow;
    }
  }

  boolean isReference() {
    return item.change() instanceof DeletePage.NulledReference;
  }

  /** Returns whether the batch is still going to write the change. */
  boolean isPending() {
    return !wasUndone && skipReason == null;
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
    oldRow = row;
    if (row == null) {
      Row keyRow = createKeyRow();
      isPlanned = isKeyPlanned.test(keyRow.key());
      if (isPlanned) {
        oldRow = keyRow;
        setValues(restoreColumns(keyRow.values()));
      } else {
        skipReason = ROW_GONE;
      }
    } else if (listColumns().stream()
        .allMatch(column -> row.isNulledBy(column.columnId(), column.stamp()))) {
      setValues(restoreColumns(row.values()));
    } else {
      skipReason = REASSIGNED;
    }
  }

  /** Returns a copy of {@code values} with the columns of the reference. */
  @Nullable Object[] restoreColumns(@Nullable Object[] values) {
    @Nullable Object[] restored = values.clone();
    for (DeletePage.NulledColumn column : listColumns()) {
      DataType type = getTable().getTable().columns().get(column.columnId()).type().dataType();
      restored[column.columnId()] = ValueCodec.readValue(new ByteReader(column.oldValue()), type);
    }
    return restored;
  }

  /** Returns whether the write gives one of {@code columnIds} a new value. */
  boolean writesAny(List<Integer> columnIds) {
    return !isReference()
        || listColumns().stream().anyMatch(column -> columnIds.contains(column.columnId()));
  }

  /**
   * Returns the keys by which children reference the row, if it is a deleted one and is skipped.
   */
  List<byte[]> listSkippedKeys() {
    return wasUndone || skipReason == null ? List.of() : listReferencedKeys();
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

  private List<DeletePage.NulledColumn> listColumns() {
    return ((DeletePage.NulledReference) item.change()).columns();
  }
}
