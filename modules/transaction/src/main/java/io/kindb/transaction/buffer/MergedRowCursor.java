package io.kindb.transaction.buffer;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.KeyValue;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Promise;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.ScanRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Merges a scan of committed rows with the transaction's own. Entries of all partitions are merged
 * before they are confirmed, so an ordered scan with a limit reads only the rows that it returns.
 */
final class MergedRowCursor implements RowCursor {
  /** A decoded row, apart from the contents of its values. */
  private static final long ROW_OVERHEAD_BYTES = 200;

  private static final int MAX_OWN_BATCH_SIZE = 1024;

  private final KeyReader keys;
  private final BufferView buffer;
  private final int visibleChangeCount;
  private final TableSchema table;
  private final @Nullable IndexSchema index;
  private final boolean ordered;
  private final Comparator<byte[]> scanOrder;
  private final KeyCursor storedKeys;

  /** The transaction's rows that have not been returned yet, in scan order. */
  private Iterator<Map.Entry<byte[], Row>> ownRows;

  private Map.@Nullable Entry<byte[], Row> nextOwnRow;
  private long ownRowBytes;

  /** The end of the last page, whose rows did not fit one fetch. */
  private List<KeyValue> unreadItems = List.of();

  private int fetchSize;
  private long rowBytes;

  MergedRowCursor(KeyReader keys, BufferView buffer, ScanRange range) {
    this.keys = keys;
    this.buffer = buffer;
    visibleChangeCount = buffer.getSize();
    table = range.table();
    index = range.index();
    ordered = range.order() != ScanRange.Order.UNORDERED;
    fetchSize = Math.max(1, range.expectedRowCount());
    KeyRange keyRange = ScanKeys.computeKeyRange(range);
    scanOrder = keyRange.descending() ? Keys.LOGICAL_ORDER.reversed() : Keys.LOGICAL_ORDER;
    storedKeys = KeyCursor.open(keys, keyRange, ordered);
    BufferView.RangeRows own = buffer.findRows(table, index, keyRange);
    ownRows =
        (keyRange.descending() ? own.rows().descendingMap() : own.rows()).entrySet().iterator();
    ownRowBytes = own.heapBytes();
    advanceOwnRows();
  }

  @Override
  public Promise<List<Row>> fetchRows() {
    var rows = new ArrayList<Row>();
    rowBytes = 0;
    if (unreadItems.isEmpty() && storedKeys.isExhausted()) {
      moveOwnRows(null, rows);
      return Promise.of(rows);
    }
    return Promise.repeatWhile(
            () ->
                unreadItems.isEmpty()
                    ? storedKeys.fetchKeys(fetchSize).then(page -> addPage(page, rows))
                    : addPage(unreadItems, rows))
        .map(_ -> rows);
  }

  @Override
  public long getHeldBytes() {
    return rowBytes
        + ownRowBytes
        + KeyValue.estimateBytes(unreadItems)
        + storedKeys.getBufferedBytes();
  }

  /** Yields whether another page is needed because this one had no visible row. */
  private Promise<Boolean> addPage(List<KeyValue> page, List<Row> rows) {
    fetchSize = (int) Math.min(Integer.MAX_VALUE, 2L * fetchSize);
    if (page.isEmpty()) {
      moveOwnRows(null, rows);
      return Promise.of(false);
    }
    return RowReader.fetchFirstRows(keys, page, this::getRowKey)
        .map(
            storedRows -> {
              int position = 0;
              for (; position < storedRows.size(); position++) {
                byte[] scanKey = page.get(position).key();
                if (ordered && !moveOwnRows(scanKey, rows)) {
                  break;
                }
                StoredRow stored = storedRows.get(position);
                Row row = RowReader.decodeRow(table, getRowKey(scanKey), stored.value());
                boolean confirmed =
                    row != null && (index == null || index.confirmEntry(scanKey, row));
                rowBytes += confirmed ? ROW_OVERHEAD_BYTES + stored.getSizeBytes() : 0;
                addRow(confirmed ? row : null, rows);
              }
              unreadItems =
                  position == page.size()
                      ? List.of()
                      : new ArrayList<>(page.subList(position, page.size()));
              return rows.isEmpty();
            });
  }

  private byte[] getRowKey(byte[] scanKey) {
    return index == null ? scanKey : Keys.getRowKey(scanKey, table.getId());
  }

  private void addRow(@Nullable Row row, List<Row> rows) {
    if (row != null && buffer.findChange(row.key(), visibleChangeCount) == null) {
      rows.add(row);
    }
  }

  /**
   * Adds the own rows up to {@code lastKey}, or all if it is null. Returns false if {@code rows} is
   * full before that.
   */
  private boolean moveOwnRows(byte @Nullable [] lastKey, List<Row> rows) {
    while (nextOwnRow != null
        && (lastKey == null || scanOrder.compare(nextOwnRow.getKey(), lastKey) <= 0)) {
      if (rows.size() >= MAX_OWN_BATCH_SIZE) {
        return false;
      }
      rows.add(nextOwnRow.getValue());
      advanceOwnRows();
    }
    return true;
  }

  private void advanceOwnRows() {
    nextOwnRow = ownRows.hasNext() ? ownRows.next() : null;
    if (nextOwnRow == null) {
      ownRows = Collections.emptyIterator();
      ownRowBytes = 0;
    }
  }
}
