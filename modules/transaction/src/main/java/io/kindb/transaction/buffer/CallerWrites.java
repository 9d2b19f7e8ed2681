package io.kindb.transaction.buffer;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.kvclient.read.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The unbuffered writes of a running statement, as its nested queries see them: without the
 * referential actions and checks, which follow the statement's last row. They hide the buffer's
 * changes, and do not change during a query.
 */
public final class CallerWrites {
  private record IndexEntries(IndexSchema index, NavigableMap<byte[], Row> rowsByKey) {}

  private final NavigableMap<byte[], RowChange> changesByKey = new TreeMap<>(Keys.LOGICAL_ORDER);

  /** Has the indexes that a query has searched. */
  private final Map<Integer, Map<Integer, IndexEntries>> entriesByTableAndIndexId = new TreeMap<>();

  /** Adds {@code write}, which must not be a blind delete. */
  public void addWrite(RowWrite write) {
    int tableId = write.table().getId();
    Row oldRow = write.getOldRow();
    if (oldRow != null) {
      RowChange earlier = changesByKey.get(oldRow.key());
      // Another row of the statement may already have taken the key.
      if (earlier == null || oldRow.isSameRow(earlier.row())) {
        setRow(tableId, oldRow.key(), null);
      }
    }
    if (write instanceof RowWrite.Put put) {
      setRow(tableId, put.row().key(), put.row());
    }
  }

  private void setRow(int tableId, byte[] key, @Nullable Row row) {
    RowChange.Kind kind = row == null ? RowChange.Kind.REMOVE : RowChange.Kind.PUT;
    RowChange replaced =
        changesByKey.put(
            key,
            new RowChange(
                kind, tableId, key, null, row, null, false, null, List.of(), false, 0, 0, null));
    for (IndexEntries entries : entriesByTableAndIndexId.getOrDefault(tableId, Map.of()).values()) {
      if (replaced != null && replaced.row() != null) {
        entries.index.computeEntryKeys(replaced.row()).forEach(entries.rowsByKey::remove);
      }
      addEntries(entries, row);
    }
  }

  private static void addEntries(IndexEntries entries, @Nullable Row row) {
    if (row != null) {
      entries.index.computeEntryKeys(row).forEach(key -> entries.rowsByKey.put(key, row));
    }
  }

  @Nullable RowChange findChange(byte[] key) {
    return changesByKey.get(key);
  }

  /** Returns a copy of {@code bufferedRows}, which {@code range} selects, with these writes. */
  NavigableMap<byte[], Row> mergeRows(
      NavigableMap<byte[], Row> bufferedRows,
      int tableId,
      @Nullable IndexSchema index,
      KeyRange range) {
    var rows = new TreeMap<byte[], Row>(Keys.LOGICAL_ORDER);
    rows.putAll(bufferedRows);
    rows.values().removeIf(row -> changesByKey.containsKey(row.key()));
    if (index != null) {
      rows.putAll(getEntries(tableId, index).rowsByKey.subMap(range.startKey(), range.endKey()));
      return rows;
    }
    for (RowChange change : changesByKey.subMap(range.startKey(), range.endKey()).values()) {
      if (change.row() != null) {
        rows.put(change.key(), change.row());
      }
    }
    return rows;
  }

  private IndexEntries getEntries(int tableId, IndexSchema index) {
    return entriesByTableAndIndexId
        .computeIfAbsent(tableId, _ -> new TreeMap<>())
        .computeIfAbsent(
            index.getIndex().id(),
            _ -> {
              var entries = new IndexEntries(index, new TreeMap<>(Keys.LOGICAL_ORDER));
              changesByKey.values().stream()
                  .filter(change -> change.tableId() == tableId)
                  .forEach(change -> addEntries(entries, change.row()));
              return entries;
            });
  }
}
