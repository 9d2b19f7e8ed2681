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
  private final WriteBuffer buffer;
  private final int statementCount;
  private final Map<Integer, NavigableMap<byte[], Row>> entriesByIndexId = new HashMap<>(0);

  BufferView(WriteBuffer buffer, int statementCount) {
    this.buffer = buffer;
    this.statementCount = statementCount;
  }

  @Nullable RowChange findChange(byte[] key) {
    return findVisibleChange(buffer.findChange(key));
  }

  int getSize() {
    return buffer.getSize();
  }

  /**
   * Returns the last visible change of {@code key} among the buffer's first {@code size} changes.
   */
  @Nullable RowChange findChange(byte[] key, int size) {
    return findVisibleChange(buffer.findChange(key, size));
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

  /** As {@link WriteBuffer#findRows}. The visible cascades into {@code table} must be expanded. */
  NavigableMap<byte[], Row> findRows(
      TableSchema table, @Nullable IndexSchema index, KeyRange range) {
    if (buffer.getStatementCount() <= statementCount || range.isEmpty()) {
      return buffer.findRows(table, index, range);
    }
    if (index == null) {
      return collectRows(table, null, range);
    }
    KeyRange tableRange =
        KeyRange.forPrefix(Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, table.getId()), 0);
    return new TreeMap<>(
        entriesByIndexId
            .computeIfAbsent(index.getIndex().id(), _ -> collectRows(table, index, tableRange))
            .subMap(range.startKey(), range.endKey()));
  }

  private NavigableMap<byte[], Row> collectRows(
      TableSchema table, @Nullable IndexSchema index, KeyRange rowRange) {
    var rows = new TreeMap<byte[], Row>(Keys.LOGICAL_ORDER);
    for (RowChange latest : buffer.listLatestChanges(rowRange)) {
      Row row = findRow(table, findVisibleChange(latest));
      byte[] scanKey = row == null || index == null ? latest.key() : index.computeEntryKey(row);
      if (row != null && scanKey != null) {
        rows.put(scanKey, row);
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
