package io.kindb.partition.protocol;

import io.kindb.catalog.Column;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What one delete has changed in one log entry of a partition, or a part of that. A <em>delete</em>
 * is a transaction that deletes rows, together with its cascades.
 *
 * @param pageId a timestamp, which is unique in the partition
 * @param commitPageId 0, or the id of a page without which this one is void
 * @param roleId the role that has deleted {@code roots}
 */
public record DeletePage(
    long pageId,
    long commitPageId,
    int roleId,
    List<Root> roots,
    List<DeletedRow> rows,
    List<NulledReference> references) {
  public static final Codec<DeletePage> STORED_CODEC = RecordCodec.create(DeletePage.class);

  /** A page ends with the row that reaches this size or {@link #MAX_CHANGE_COUNT}. */
  public static final int MAX_BYTES = 128 << 10;

  public static final int MAX_CHANGE_COUNT = 512;

  /** The role of a delete that has no session, or whose gateway lacked cluster version 5. */
  public static final int UNKNOWN_ROLE_ID = Integer.MAX_VALUE;

  /** A row that a statement has named, with its key columns in the form of {@code ValueCodec}. */
  public record Root(int tableId, byte[] primaryKeyValues) {}

  /** A deleted row or a nulled reference. */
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

  /** The referencing columns of one row that were set to NULL. */
  public record NulledReference(int tableId, byte[] primaryKeyValues, List<NulledColumn> columns)
      implements Change {
    /** Describes the columns of foreign keys that are NULL in {@code newRow} alone. */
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
      return new NulledReference(table.getId(), table.encodePrimaryKeyValues(oldRow), columns);
    }

    @Override
    public int computeSizeBytes() {
      return primaryKeyValues.length
          + columns.stream().mapToInt(column -> Long.BYTES + column.oldValue.length).sum();
    }

    private static boolean isReferencing(TableSchema table, int columnId) {
      return table.getParentEdges().stream()
          .anyMatch(edge -> edge.getForeignKey().childColumnIds().contains(columnId));
    }
  }

  /** {@code stamp} is that of the write of NULL, so it reveals every later write. */
  public record NulledColumn(int columnId, long stamp, byte[] oldValue) {}

  /** Returns whether the page has a row of {@code tableIds} or, if that is empty, a reference. */
  public boolean hasChangeOf(Set<Integer> tableIds) {
    return tableIds.isEmpty()
        ? !references.isEmpty()
        : rows.stream().anyMatch(row -> tableIds.contains(row.tableId()));
  }

  public int getChangeCount() {
    return rows.size() + references.size();
  }

  /** The rows precede the references. */
  public Change getChange(int index) {
    return index < rows.size() ? rows.get(index) : references.get(index - rows.size());
  }
}
