package io.kindb.transaction.buffer;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.TermEntries;
import io.kindb.catalog.TermFilter;
import io.kindb.kvclient.IndexWork;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.KeyValue;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.TermSearch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Yields the rows of a {@link TermSearch}: the transaction's own, and then the committed ones. It
 * reads those that the {@link PostingLists} leave as candidates. If the lists are too long, it
 * streams some that cover all matches, and yields a row only for its first entry among them. So its
 * memory is bounded.
 */
final class TermCursor implements RowCursor {
  private record Candidate(byte[] entryKey, Row row, long storedBytes) {}

  private static final long ROW_OVERHEAD_BYTES = 200;

  private final KeyReader keys;
  private final BufferView buffer;
  private final int visibleChangeCount;
  private final TermSearch search;
  private final TableSchema table;

  /** The start of the primary keys that the search is restricted to, in their partition. */
  private final byte @Nullable [] rowKeyPrefix;

  private @Nullable PostingLists lists;
  private List<Row> ownRows;

  /** The streamed ranges. Empty if the search has found its candidates instead. */
  private List<KeyRange> ranges = List.of();

  private int rangeIndex = -1;
  private @Nullable KeyCursor rangeCursor;
  private List<KeyValue> unreadEntries = List.of();
  private int fetchSize;
  private long rowBytes;

  TermCursor(KeyReader keys, BufferView buffer, TermSearch search) {
    this.keys = keys;
    this.buffer = buffer;
    this.search = search;
    table = search.table();
    visibleChangeCount = buffer.getSize();
    fetchSize = Math.clamp(search.expectedRowCount(), 1, KeyCursor.MAX_PAGE_SIZE);
    boolean restrictsPrimaryKey =
        search.scopeValues().length == search.index().getKeyColumns().size();
    rowKeyPrefix =
        restrictsPrimaryKey ? table.getPrimaryKeyCodec().encodePrefix(search.scopeValues()) : null;
    lists = new PostingLists(keys, search.query(), this::createRange);
    var ownRowsByKey = new TreeMap<byte[], Row>(Keys.LOGICAL_ORDER);
    if (!buffer.isEmpty()) {
      for (KeyRange range : lists.listCoveringRanges()) {
        buffer.findRows(table, search.index(), range).rows().values().stream()
            .filter(row -> isInScope(row.key()))
            .forEach(row -> ownRowsByKey.put(row.key(), row));
      }
    }
    ownRows = List.copyOf(ownRowsByKey.values());
  }

  private KeyRange createRange(TermFilter.Term term) {
    if (rowKeyPrefix == null) {
      return KeyRange.forPrefix(
          TermEntries.encodeSearchPrefix(search.index(), search.scopeValues(), term),
          table.getId());
    }
    var prefix = new ByteWriter();
    prefix.writeRaw(TermEntries.encodeSearchPrefix(search.index(), new Object[0], term));
    if (!term.isPrefix()) {
      prefix.writeRaw(rowKeyPrefix, Keys.HEADER_LENGTH, rowKeyPrefix.length - Keys.HEADER_LENGTH);
    }
    return KeyRange.forPrefix(
        Keys.replacePartition(prefix.toByteArray(), Keys.getPartitionId(rowKeyPrefix)),
        table.getId());
  }

  @Override
  public Promise<List<Row>> fetchRows() {
    var rows =
        new ArrayList<>(ownRows.subList(0, Math.min(ownRows.size(), KeyCursor.MAX_PAGE_SIZE)));
    ownRows = ownRows.subList(rows.size(), ownRows.size());
    rowBytes = 0;
    return Promise.repeatWhile(() -> rows.isEmpty() ? advanceSearch(rows) : Promise.of(false))
        .map(_ -> rows);
  }

  /** Takes one step, which may add to {@code rows}. Yields false at the end. */
  private Promise<Boolean> advanceSearch(List<Row> rows) {
    if (lists != null) {
      return startSearch(lists).map(_ -> true);
    }
    if (!unreadEntries.isEmpty()) {
      return readRows(rows).map(_ -> true);
    }
    if (rangeCursor == null && rangeIndex + 1 < ranges.size()) {
      rangeCursor = KeyCursor.open(keys, ranges.get(++rangeIndex), search.isStableOrderRequired());
    }
    return rangeCursor == null
        ? Promise.of(false)
        : rangeCursor
            .fetchKeys(fetchSize)
            .map(
                page -> {
                  unreadEntries = selectEntries(page.stream());
                  rangeCursor = page.isEmpty() ? null : rangeCursor;
                  return true;
                });
  }

  private Promise<Unit> startSearch(PostingLists postingLists) {
    return postingLists
        .findCandidates()
        .map(
            candidates -> {
              if (candidates.isPresent()) {
                unreadEntries =
                    selectEntries(
                        candidates.get().stream()
                            .sorted(Comparator.comparing(Keys::getEntrySuffix))
                            .map(key -> new KeyValue(key, null)));
              } else {
                ranges = postingLists.listCoveringRanges();
              }
              lists = null;
              return Unit.VALUE;
            });
  }

  private List<KeyValue> selectEntries(Stream<KeyValue> entries) {
    return entries
        .filter(entry -> rowKeyPrefix == null || isInScope(getRowKey(entry.key())))
        .toList();
  }

  private Promise<Unit> readRows(List<Row> rows) {
    List<KeyValue> entries = unreadEntries.subList(0, Math.min(fetchSize, unreadEntries.size()));
    fetchSize = Math.min(2 * fetchSize, KeyCursor.MAX_PAGE_SIZE);
    return RowReader.fetchFirstRows(keys, entries, this::getRowKey)
        .then(
            storedRows -> {
              var candidates = new ArrayList<Candidate>(storedRows.size());
              for (int position = 0; position < storedRows.size(); position++) {
                byte[] entryKey = entries.get(position).key();
                Row row =
                    RowReader.decodeRow(
                        table, getRowKey(entryKey), storedRows.get(position).value());
                if (row != null
                    && search.index().confirmEntry(entryKey, row)
                    && buffer.findChange(row.key(), visibleChangeCount) == null) {
                  candidates.add(
                      new Candidate(entryKey, row, storedRows.get(position).getSizeBytes()));
                }
              }
              unreadEntries = unreadEntries.subList(storedRows.size(), unreadEntries.size());
              return addDistinctRows(candidates, rows);
            });
  }

  private Promise<Unit> addDistinctRows(List<Candidate> candidates, List<Row> rows) {
    boolean mayRepeatRows =
        !ranges.isEmpty() && !(search.query() instanceof TermFilter.Term term && !term.isPrefix());
    List<IndexSchema> computedIndexes = mayRepeatRows ? List.of(search.index()) : List.of();
    return IndexWork.forEach(
        keys.getLoop(),
        candidates,
        candidate -> IndexSchema.estimateKeyWork(computedIndexes, candidate.row.values()),
        candidate -> !mayRepeatRows || isFirstEntry(candidate.entryKey, candidate.row),
        (candidate, isFirst) -> {
          if (isFirst) {
            rows.add(candidate.row);
            rowBytes += ROW_OVERHEAD_BYTES + candidate.storedBytes;
          }
        });
  }

  /** Returns whether the streamed ranges meet {@code row} first at {@code entryKey}. */
  private boolean isFirstEntry(byte[] entryKey, Row row) {
    List<byte[]> rowEntryKeys = search.index().computeEntryKeys(row);
    for (int index = 0; index <= rangeIndex; index++) {
      KeyRange range = ranges.get(index);
      int position =
          -1 - Collections.binarySearch(rowEntryKeys, range.startKey(), Keys.LOGICAL_ORDER);
      if (position < rowEntryKeys.size()
          && Keys.LOGICAL_ORDER.compare(rowEntryKeys.get(position), range.endKey()) < 0) {
        return index == rangeIndex && Arrays.equals(rowEntryKeys.get(position), entryKey);
      }
    }
    return false;
  }

  private boolean isInScope(byte[] rowKey) {
    return rowKeyPrefix == null
        || Arrays.equals(
            rowKey,
            0,
            Math.min(rowKey.length, rowKeyPrefix.length),
            rowKeyPrefix,
            0,
            rowKeyPrefix.length);
  }

  private byte[] getRowKey(byte[] entryKey) {
    return Keys.getRowKey(entryKey, table.getId());
  }

  @Override
  public long getHeldBytes() {
    return rowBytes
        + (long) Long.BYTES * ownRows.size()
        + KeyValue.estimateBytes(unreadEntries)
        + (rangeCursor == null ? 0 : rangeCursor.getBufferedBytes());
  }
}
