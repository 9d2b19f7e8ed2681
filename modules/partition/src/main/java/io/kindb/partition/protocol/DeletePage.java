package io.kindb.partition.protocol;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.DataType;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one delete has changed in one log entry of a partition, or a part of that. A <em>delete</em>
 * is a transaction that deletes rows, together with its cascades.
 *
 * @param pageId a timestamp, which is unique in the partition
 * @param commitPageId 0, or the id of a page without which this one is void
 * @param roleId the role that has deleted {@code roots}
 * @param writtenRows the transaction's own writes that its cascades may remove after the commit
 * @param wallClockMicros the time of the delete of {@code roots}, or 0 if its id tells that. After
 *     a clock has been ahead, all ids stay near its time until the other clocks reach that
 */
public record DeletePage(
    long pageId,
    long commitPageId,
    int roleId,
    List<Root> roots,
    List<DeletedRow> rows,
    List<NulledReference> references,
    @Since(6) List<WrittenRow> writtenRows,
    @Since(6) long wallClockMicros) {
  public static final Codec<DeletePage> STORED_CODEC = RecordCodec.create(DeletePage.class);

  /** A page ends with the row that reaches this size or {@link #MAX_CHANGE_COUNT}. */
  public static final int MAX_BYTES = 128 << 10;

  public static final int MAX_CHANGE_COUNT = 512;

  /** The role of a delete that has no session, or whose gateway lacked cluster version 5. */
  public static final int UNKNOWN_ROLE_ID = Integer.MAX_VALUE;

  /** A row that a statement has named, with its key columns in the form of {@code ValueCodec}. */
  public record Root(int tableId, byte[] primaryKeyValues) {}

  /** A deleted row, a nulled reference or a written row. */
  public sealed interface Change {
    int tableId();

    int computeSizeBytes();
  }

  /** {@code storedValue} is empty if the transaction was too large to retain it. */
  public record DeletedRow(byte[] key, byte[] storedValue) implements Change {
    @Override
    public int tableId() {
      return Keys.getRelationId(key);
    }

    @Override
    public int computeSizeBytes() {
      return key.length + storedValue.length;
    }
  }

  /**
   * A row that the deleting transaction has committed at {@code key}. If the delete has it among
   * its rows, {@code earlierRow} is restored instead.
   *
   * @param earlierRow the version before the transaction, or null if that has inserted the row
   */
  public record WrittenRow(byte[] key, long creationStamp, @Nullable DeletedRow earlierRow)
      implements Change {
    @Override
    public int tableId() {
      return Keys.getRelationId(key);
    }

    @Override
    public int computeSizeBytes() {
      return key.length + Long.BYTES + (earlierRow == null ? 0 : earlierRow.computeSizeBytes());
    }
  }

  /** What was known of a reference's parent when the reference was recorded. */
  public enum ParentState {
    /** The delete removes it. */
    @Tag(0)
    DELETED,
    /** The reference belongs to the delete only if a cascade has removed it. */
    @Tag(1)
    UNDECIDED,
    /** The delete removes it, but retains no row with that key. */
    @Tag(2)
    NOT_RETAINED,
    /**
     * The transaction has replaced this committed reference with another. If the delete clears that
     * one and removes this parent, the undo restores this one instead.
     */
    @Tag(3)
    REPLACED
  }

  /**
   * The key that a reference named. It does not depend on the foreign key, which may be dropped.
   *
   * @param keptValues the values of those of {@code childColumnIds} that were not set to NULL
   */
  public record ParentKey(
      int tableId,
      List<Integer> columnIds,
      List<Integer> childColumnIds,
      byte[] keptValues,
      ParentState state) {
    public ParentKey withState(ParentState newState) {
      return new ParentKey(tableId, columnIds, childColumnIds, keptValues, newState);
    }
  }

  /**
   * The columns of one reference that were set to NULL.
   *
   * @param parent null before cluster version 6, where the columns may be of several references
   */
  public record NulledReference(
      int tableId,
      byte[] primaryKeyValues,
      List<NulledColumn> columns,
      @Since(6) @Nullable ParentKey parent)
      implements Change {
    /**
     * Describes the reference that {@code oldRow} has and {@code newRow} has lost. A replaced one
     * has all its columns in {@link #columns}.
     */
    public static NulledReference create(
        Table table, ForeignKey foreignKey, Row oldRow, Row newRow, ParentState state) {
      var columns = new ArrayList<NulledColumn>(1);
      var keptValues = new ByteWriter(16);
      for (int id : foreignKey.childColumnIds()) {
        boolean isNulled = state == ParentState.REPLACED || newRow.values()[id] == null;
        ByteWriter writer = isNulled ? new ByteWriter(16) : keptValues;
        ValueCodec.writeValue(writer, getDataType(table, id), requireNonNull(oldRow.values()[id]));
        if (isNulled) {
          columns.add(new NulledColumn(id, newRow.getColumnStamp(id), writer.toByteArray()));
        }
      }
      return new NulledReference(
          table.id(),
          table.encodePrimaryKeyValues(newRow),
          columns,
          new ParentKey(
              foreignKey.parentTableId(),
              foreignKey.parentColumnIds(),
              foreignKey.childColumnIds(),
              keptValues.toByteArray(),
              state));
    }

    /**
     * For a prepare before cluster version 6: describes the columns of foreign keys that are NULL
     * in {@code newRow} alone.
     */
    public static NulledReference compareRows(TableSchema table, Row oldRow, Row newRow) {
      var columns = new ArrayList<NulledColumn>(1);
      for (Column column : table.getTable().columns()) {
        int id = column.id();
        Object value = oldRow.values()[id];
        if (value != null && newRow.values()[id] == null && isReferencing(table, id)) {
          var writer = new ByteWriter(16);
          ValueCodec.writeValue(writer, column.type().dataType(), value);
          columns.add(new NulledColumn(id, newRow.getColumnStamp(id), writer.toByteArray()));
        }
      }
      return new NulledReference(
          table.getId(), table.encodePrimaryKeyValues(oldRow), columns, /* parent= */ null);
    }

    public NulledReference withParent(@Nullable ParentKey newParent) {
      return new NulledReference(tableId, primaryKeyValues, columns, newParent);
    }

    public boolean hasParentState(ParentState state) {
      return parent != null && parent.state == state;
    }

    /**
     * Returns this reference with the values of {@code replaced}, or null if they differ in a
     * column that was not set to NULL.
     */
    public @Nullable NulledReference findWithValuesOf(NulledReference replaced) {
      ParentKey key = requireNonNull(parent);
      var newColumns = new ArrayList<NulledColumn>(columns.size());
      var keptValues = new ByteWriter(16);
      for (NulledColumn earlier : replaced.columns) {
        columns.stream()
            .filter(column -> column.columnId == earlier.columnId)
            .findFirst()
            .ifPresentOrElse(
                column ->
                    newColumns.add(
                        new NulledColumn(column.columnId, column.stamp, earlier.oldValue)),
                () -> keptValues.writeRaw(earlier.oldValue));
      }
      return Arrays.equals(keptValues.toByteArray(), key.keptValues)
          ? new NulledReference(
              tableId, primaryKeyValues, newColumns, key.withState(ParentState.DELETED))
          : null;
    }

    /** Returns, by column id of {@code table}, the values that the recorded columns had. */
    public @Nullable Object[] decodeOldValues(Table table) {
      @Nullable Object[] values = new Object[table.columns().size()];
      for (NulledColumn column : columns) {
        values[column.columnId] =
            ValueCodec.readValue(
                new ByteReader(column.oldValue), getDataType(table, column.columnId));
      }
      if (parent != null) {
        var reader = new ByteReader(parent.keptValues);
        for (int id : parent.childColumnIds) {
          if (values[id] == null) {
            values[id] = ValueCodec.readValue(reader, getDataType(table, id));
          }
        }
      }
      return values;
    }

    @Override
    public int computeSizeBytes() {
      return primaryKeyValues.length
          + (parent == null ? 0 : Long.BYTES + parent.keptValues.length)
          + columns.stream().mapToInt(column -> Long.BYTES + column.oldValue.length).sum();
    }

    private static DataType getDataType(Table table, int columnId) {
      return table.columns().get(columnId).type().dataType();
    }

    private static boolean isReferencing(TableSchema table, int columnId) {
      return table.getParentEdges().stream()
          .anyMatch(edge -> edge.getForeignKey().childColumnIds().contains(columnId));
    }
  }

  /** {@code stamp} is that of the write of NULL, so it reveals every later write. */
  public record NulledColumn(int columnId, long stamp, byte[] oldValue) {}

  /**
   * Returns whether the page has a row of {@code tableIds} or, if that is empty, another change.
   */
  public boolean hasChangeOf(Set<Integer> tableIds) {
    return tableIds.isEmpty()
        ? getChangeCount() > rows.size()
        : rows.stream().anyMatch(row -> tableIds.contains(row.tableId()));
  }

  public int getChangeCount() {
    return rows.size() + references.size() + writtenRows.size();
  }

  /** Returns how many changes depend on which rows the cascades have removed. */
  public long countUndecidedChanges() {
    return writtenRows.size()
        + countReferences(ParentState.UNDECIDED)
        + countReferences(ParentState.REPLACED);
  }

  long countReferences(ParentState state) {
    return references.stream().filter(reference -> reference.hasParentState(state)).count();
  }

  /** The rows precede the references, and those the written rows. */
  public Change getChange(int index) {
    int referenceIndex = index - rows.size();
    if (referenceIndex < 0) {
      return rows.get(index);
    }
    return referenceIndex < references.size()
        ? references.get(referenceIndex)
        : writtenRows.get(referenceIndex - references.size());
  }
}
