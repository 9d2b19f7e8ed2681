package io.kindb.transaction.buffer;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.read.KeyRange;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a {@link WriteBuffer} that a statement sees: those of the statements before it,
 * with their cascades, even if these are expanded later.
 */
final class BufferView {
  private static final long COPIED_ROW_BYTES = 32;

  private final WriteBuffer buffer;
  private final int statementCount;
  private final Map<Integer, NavigableMap<byte[], Row>> entriesByIndexId = new HashMap<>(0);

  /** Copies of whole tables and indexes, as of the buffer's {@link #modificationCount}. */
  private final Map<ScanTarget, NavigableMap<byte[], Row>> sharedRowsByTarget = new HashMap<>(0);

  private long modificationCount;
  private long copiedRowCount;
  private @Nullable CallerWrites callerWrites;

  private record ScanTarget(int tableId, @Nullable Integer indexId) {}

  /** The rows of a range, which nobody changes, and the heap that only their reader retains. */
  record RangeRows(NavigableMap<byte[], Row> rows, long heapBytes) {}

  BufferView(WriteBuffer buffer, int statementCount) {
    this.buffer = buffer;
    this.statementCount = statementCount;
  }

  @Nullable RowChange findChange(byte[] key) {
    RowChange change = findCallerChange(key);
    return change != null ? change : findVisibleChange(buffer.findChange(key));
  }

  void setCallerWrites(@Nullable CallerWrites callerWrites) {
    this.callerWrites = callerWrites;
  }

  private @Nullable RowChange findCallerChange(byte[] key) {
    return callerWrites == null ? null : callerWrites.findChange(key);
  }

  boolean isEmpty() {
    return buffer.getSize() == 0 && callerWrites == null;
  }

  int getSize() {
    return buffer.getSize();
  }

  /**
   * Returns the last visible change of {@code key} among the buffer's first {@code size} changes.
   */
  @Nullable RowChange findChange(byte[] key, int size) {
    RowChange change = findCallerChange(key);
    return change != null ? change : findVisibleChange(buffer.findChange(key, size));
  }

  /** Returns the row of {@code change}, without the columns that are younger than {@code table}. */
  static @Nullable Row findRow(TableSchema table, @Nullable RowChange change) {
    Row row = change == null ? null : change.row();
    int columnCount = table.getTable().columns().size();
    return row == null || row.values().length <= columnCount
        ? row
        : new Row(
            row.key(),
            row.version(),
            row.keyStamp(),
            row.creationStamp(),
            row.columnStamps(),
            Arrays.copyOf(row.values(), columnCount));
  }

  /**
   * As {@link WriteBuffer#findRows}. The visible cascades into {@code table} must be expanded. Once
   * the copies of ranges exceed the size of the buffer, all further ranges share one copy.
   */
  RangeRows findRows(TableSchema table, @Nullable IndexSchema index, KeyRange range) {
    RangeRows buffered = findBufferedRows(table, index, range);
    if (callerWrites == null || range.isEmpty()) {
      return buffered;
    }
    NavigableMap<byte[], Row> rows =
        callerWrites.mergeRows(buffered.rows, table.getId(), index, range);
    return new RangeRows(rows, rows.size() * COPIED_ROW_BYTES);
  }

  private RangeRows findBufferedRows(
      TableSchema table, @Nullable IndexSchema index, KeyRange range) {
    if (modificationCount != buffer.getModificationCount()) {
      modificationCount = buffer.getModificationCount();
      copiedRowCount = 0;
      sharedRowsByTarget.clear();
    }
    if (copiedRowCount <= buffer.getSize() || range.isEmpty()) {
      NavigableMap<byte[], Row> rows = copyRows(table, index, range);
      copiedRowCount += rows.size();
      return new RangeRows(rows, rows.size() * COPIED_ROW_BYTES);
    }
    NavigableMap<byte[], Row> allRows =
        sharedRowsByTarget.computeIfAbsent(
            new ScanTarget(table.getId(), index == null ? null : index.getIndex().id()),
            _ -> collectAllRows(table, index));
    return new RangeRows(allRows.subMap(range.startKey(), true, range.endKey(), false), 0);
  }

  private NavigableMap<byte[], Row> copyRows(
      TableSchema table, @Nullable IndexSchema index, KeyRange range) {
    if (buffer.getStatementCount() <= statementCount || range.isEmpty()) {
      return buffer.findRows(table, index, range);
    }
    if (index == null) {
      return collectRows(table, null, range);
    }

    return new TreeMap<>(
        entriesByIndexId
            .computeIfAbsent(index.getIndex().id(), _ -> collectAllRows(table, index))
            .subMap(range.startKey(), range.endKey()));
  }

  private NavigableMap<byte[], Row> collectAllRows(TableSchema table, @Nullable IndexSchema index) {
    return collectRows(
        table,
        index,
        KeyRange.forPrefix(Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, table.getId()), 0));
  }

  private NavigableMap<byte[], Row> collectRows(
      TableSchema table, @Nullable IndexSchema index, KeyRange rowRange) {
    var rows = new TreeMap<byte[], Row>(Keys.LOGICAL_ORDER);
    for (RowChange latest : buffer.listLatestChanges(rowRange)) {
      Row row = findRow(table, findVisibleChange(latest));
      if (row != null && index == null) {
        rows.put(latest.key(), row);
      } else if (row != null && index != null) {
        index.computeEntryKeys(row).forEach(entryKey -> rows.put(entryKey, row));
      }
    }
    return rows;
  }

  private @Nullable RowChange findVisibleChange(@Nullable RowChange latest) {
    RowChange change = latest;
    while (change != null && change.statementNumber() > statementCount) {
      change = change.previous();
    }
    return change;
  }
}
