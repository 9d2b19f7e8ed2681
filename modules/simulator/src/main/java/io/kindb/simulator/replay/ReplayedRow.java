package io.kindb.simulator.replay;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.RowPatch;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a row. Values and stamps are in the order of {@link #COLUMNS}, since a rewrite may
 * change column ids.
 *
 * @param stamps identify the write that set each column, and so tell a kept reference from a new
 *     one
 */
record ReplayedRow(ByteBuffer key, List<@Nullable Object> values, List<Long> stamps) {
  /** {@code uid} identifies a row for life; {@code tag}, the last statement that wrote it. */
  static final List<String> COLUMNS =
      List.of("uid", "tag", "tenant", "id", "code", "a", "b", "total");

  static boolean isReplayed(TableSchema table) {
    return COLUMNS.stream().allMatch(name -> table.getTable().findColumn(name) != null);
  }

  static ReplayedRow decodeRow(TableSchema table, byte[] key, byte[] payload) {
    Row row = table.getRowCodec().decodeRow(key, RowCodec.createStoredValue(0, payload));
    var values = new ArrayList<@Nullable Object>();
    var stamps = new ArrayList<Long>();
    for (String name : COLUMNS) {
      int columnId = requireNonNull(table.getTable().findColumn(name)).id();
      long stamp = columnId < row.columnStamps().length ? row.columnStamps()[columnId] : 0;
      values.add(row.values()[columnId]);
      stamps.add(stamp == 0 ? row.creationStamp() : stamp);
    }
    return new ReplayedRow(ByteBuffer.wrap(key), values, stamps);
  }

  /** Returns the indexes in {@link #COLUMNS} of the columns {@code columnIds} of {@code table}. */
  static List<Integer> findIndexes(TableSchema table, List<Integer> columnIds) {
    return columnIds.stream()
        .map(id -> COLUMNS.indexOf(table.getTable().columns().get(id).name()))
        .toList();
  }

  long getUid() {
    return (Long) requireNonNull(values.getFirst());
  }

  long getTag() {
    return (Long) requireNonNull(values.get(1));
  }

  List<@Nullable Object> getValues(List<Integer> indexes) {
    var selected = new ArrayList<@Nullable Object>(indexes.size());
    indexes.forEach(index -> selected.add(values.get(index)));
    return selected;
  }

  /** Returns whether {@code other} has the same key, and has not set these columns again. */
  boolean hasSameReference(ReplayedRow other, List<Integer> indexes) {
    return key.equals(other.key)
        && getValues(indexes).equals(other.getValues(indexes))
        && indexes.stream().allMatch(index -> stamps.get(index).equals(other.stamps.get(index)));
  }

  ReplayedRow withNulls(List<Integer> indexes) {
    var newValues = new ArrayList<>(values);
    indexes.forEach(index -> newValues.set(index, null));
    return new ReplayedRow(key, newValues, stamps);
  }

  /** A patch changes no stamp, since it assigns no indexed column. */
  ReplayedRow applyPatch(TableSchema table, RowPatch patch) {
    var newValues = new ArrayList<>(values);
    for (RowPatch.Assignment assignment : patch.assignments()) {
      switch (assignment) {
        case RowPatch.SetValue(int columnId, byte[] value) -> {
          Column column = table.getTable().columns().get(columnId);
          if (COLUMNS.contains(column.name())) {
            newValues.set(
                COLUMNS.indexOf(column.name()),
                value == null
                    ? null
                    : ValueCodec.readValue(new ByteReader(value), column.type().dataType()));
          }
        }
        case RowPatch.AddInteger(int columnId, long amount) -> {
          int index = findIndexes(table, List.of(columnId)).getFirst();
          newValues.set(index, values.get(index) instanceof Long value ? value + amount : null);
        }
      }
    }
    return new ReplayedRow(key, newValues, stamps);
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
