package io.kindb.transaction.buffer;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.KeyValue;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.TermSearch;
import io.kindb.transaction.ValueCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows as the transaction sees them: a key that it has written hides the committed row.
 *
 * <p>The rows of all complete lookups of one reader count in the transaction's size, since callers
 * keep them.
 */
public final class RowReader {
  /** A lookup starts with a small page, since its first row often decides it. */
  public static final int FIRST_PAGE_SIZE = 32;

  private final KeyReader keys;
  private final WriteBuffer buffer;
  private final BufferView view;
  private long heldRowBytes;

  public RowReader(KeyReader keys, WriteBuffer buffer) {
    this(keys, buffer, Integer.MAX_VALUE);
  }

  /**
   * {@link #getRows} and the cursors see only the writes of the first {@code statementCount}
   * statements.
   */
  public RowReader(KeyReader keys, WriteBuffer buffer, int statementCount) {
    view = new BufferView(buffer, statementCount);
    this.keys = keys;
    this.buffer = buffer;
  }

  /** Lets {@link #getRows} and the cursors see {@code callerWrites}. It must precede all reads. */
  public void setCallerWrites(@Nullable CallerWrites callerWrites) {
    view.setCallerWrites(callerWrites);
  }

  /** Reads rows by key. The result has null for a null key and for an absent row. */
  public Promise<List<@Nullable Row>> getRows(TableSchema table, List<byte @Nullable []> rowKeys) {
    return readRows(table, rowKeys, keys::getRows);
  }

  /** As {@link #getRows}, but for only the first keys, and at least one, if the rows are large. */
  public Promise<List<@Nullable Row>> getFirstRows(
      TableSchema table, List<byte @Nullable []> rowKeys) {
    return readRows(table, rowKeys, keys::getFirstRows);
  }

  private Promise<List<@Nullable Row>> readRows(
      TableSchema table,
      List<byte @Nullable []> rowKeys,
      Function<List<byte[]>, Promise<List<StoredRow>>> lookup) {
    @Nullable Row[] rows = new Row[rowKeys.size()];
    var storedKeys = new ArrayList<byte[]>(rows.length);
    int[] positions = new int[rows.length];
    for (int position = 0; position < rows.length; position++) {
      byte[] key = rowKeys.get(position);
      RowChange change = key == null ? null : view.findChange(key);
      if (change != null) {
        rows[position] = BufferView.findRow(table, change);
      } else if (key != null) {
        positions[storedKeys.size()] = position;
        storedKeys.add(key);
      }
    }
    return lookup
        .apply(storedKeys)
        .map(
            storedRows -> {
              for (int index = 0; index < storedRows.size(); index++) {
                rows[positions[index]] =
                    decodeRow(table, storedKeys.get(index), storedRows.get(index).value());
              }
              return storedRows.size() == storedKeys.size()
                  ? Arrays.asList(rows)
                  : Arrays.asList(rows).subList(0, positions[storedRows.size()]);
            });
  }

  /**
   * Counts {@code row}, which the caller keeps, unless it is the transaction's own. Throws if that
   * is refused.
   */
  public void holdRow(@Nullable Row row) {
    long rowBytes = estimateHeldBytes(row);
    if (rowBytes > 0) {
      heldRowBytes += rowBytes;
      buffer.checkCapacity(0, 0, heldRowBytes);
    }
  }

  /** Counts the rows of {@code matches} that are not counted yet, and returns it. */
  public KeyMatches holdRows(KeyMatches matches) {
    while (matches.heldRowCount < matches.rows.size()) {
      holdRow(matches.rows.get(matches.heldRowCount++));
    }
    return matches;
  }

  /** Declares that the caller has dropped {@code matches}. */
  public void releaseRows(KeyMatches matches) {
    while (matches.heldRowCount > 0) {
      heldRowBytes -= estimateHeldBytes(matches.rows.get(--matches.heldRowCount));
    }
  }

  /** Returns the heap that is counted for the rows that the caller keeps. */
  public long getHeldRowBytes() {
    return heldRowBytes;
  }

  private static long estimateHeldBytes(@Nullable Row row) {
    return row == null || row.version() == 0 ? 0 : TransactionSize.estimateDecodedBytes(row, null);
  }

  /** Looks up row keys of any tables. The result has the order of {@code rowKeys}. */
  public Promise<List<KeyMatches>> matchRowKeys(Schema schema, List<byte[]> rowKeys) {
    var results = new ArrayList<KeyMatches>(rowKeys.size());
    var storedKeys = new ArrayList<byte[]>();
    var storedResults = new ArrayList<KeyMatches>();
    for (byte[] key : rowKeys) {
      var matches = new KeyMatches();
      results.add(matches);
      RowChange change = buffer.findChange(key);
      if (change == null) {
        storedKeys.add(key);
        storedResults.add(matches);
      } else if (change.row() != null) {
        matches.rows.add(change.row());
      } else {
        matches.ownChanges.add(change);
      }
    }
    return keys.getRows(storedKeys)
        .map(
            storedRows -> {
              for (int index = 0; index < storedRows.size(); index++) {
                addStoredRow(
                    storedResults.get(index), schema, storedKeys.get(index), storedRows.get(index));
                holdRows(storedResults.get(index));
              }
              return results;
            });
  }

  /** Looks up all rows under {@code prefix}. More than the node can hold give 54000. */
  public Promise<KeyMatches> matchPrefix(TableSchema table, IndexSchema index, byte[] prefix) {
    return matchPrefix(table, index, prefix, _ -> {});
  }

  /** {@code rowCounter} gets the number of rows that each page adds, and may throw. */
  public Promise<KeyMatches> matchPrefix(
      TableSchema table, IndexSchema index, byte[] prefix, IntConsumer rowCounter) {
    if (!index.isUnique()) {
      return matchAllPages(table, index, prefix, rowCounter);
    }
    return matchUniqueKey(table, index, prefix, List.of())
        .map(
            matches -> {
              rowCounter.accept(matches.rows.size());
              return matches;
            });
  }

  /**
   * Without a snapshot, an entry is read before its row, and a commit in between may replace both.
   * So the lookup is repeated until each entry that its row does not confirm was already known to
   * be stale, in {@code staleEntryKeys}, before the scan. A stale entry never becomes valid again.
   */
  private Promise<KeyMatches> matchUniqueKey(
      TableSchema table, IndexSchema index, byte[] prefix, List<byte[]> staleEntryKeys) {
    return matchAllPages(table, index, prefix, _ -> {})
        .then(
            matches -> {
              var knownKeys = new TreeSet<byte[]>(Bytes.ORDER);
              knownKeys.addAll(staleEntryKeys);
              return knownKeys.containsAll(matches.unconfirmedEntryKeys)
                  ? Promise.of(matches)
                  : matchUniqueKey(table, index, prefix, matches.unconfirmedEntryKeys);
            });
  }

  private Promise<KeyMatches> matchAllPages(
      TableSchema table, IndexSchema index, byte[] prefix, IntConsumer rowCounter) {

    return matchFirstPage(table, index, prefix)
        .then(
            matches ->
                Promise.repeatWhile(
                        () -> {
                          KeyRange range = matches.remainder;
                          TransactionSize.checkLookupSize(
                              buffer.getLoop(), matches.entryKeys.size());
                          rowCounter.accept(matches.rows.size() - matches.heldRowCount);
                          holdRows(matches);
                          return range == null
                              ? Promise.of(false)
                              : readPage(table, index, range, KeyCursor.MAX_PAGE_SIZE, matches)
                                  .map(_ -> true);
                        })
                    .map(_ -> matches));
  }

  /** Looks up the transaction's own rows under {@code prefix} and the first stored entries. */
  public Promise<KeyMatches> matchFirstPage(TableSchema table, IndexSchema index, byte[] prefix) {
    KeyRange range = KeyRange.forPrefix(prefix, table.getId());
    var matches = new KeyMatches();
    matches.rows.addAll(buffer.findRows(table, index, range).values());
    return readPage(table, index, range, FIRST_PAGE_SIZE, matches);
  }

  /** Continues after a page, with a page of the largest size. */
  public Promise<KeyMatches> matchNextPage(
      TableSchema table, IndexSchema index, KeyRange remainder) {
    return readPage(table, index, remainder, KeyCursor.MAX_PAGE_SIZE, new KeyMatches());
  }

  /** Opens a scan. It sees the changes that are buffered now, and no later ones. */
  public RowCursor openCursor(ScanRange range) {
    return new MergedRowCursor(keys, view, range);
  }

  /** As the overload for a range. */
  public RowCursor openCursor(TermSearch search) {
    return new TermCursor(keys, view, search);
  }

  /** Projected rows have no keys, so they cannot be merged with buffered changes. */
  public ValueCursor openValueCursor(ScanRange range, RowProjection projection) {
    if (view.isEmpty()) {
      return new ProjectedCursor(keys, range, projection);
    }
    return openCursor(range).toValueCursor();
  }

  /**
   * Yields the rows of the first {@code items}: of all unless they are large, and of at least one.
   * Those that did not come with their item are read by {@code rowKeyFunction} of its key.
   */
  public static Promise<List<StoredRow>> fetchFirstRows(
      KeyReader keys, List<KeyValue> items, UnaryOperator<byte[]> rowKeyFunction) {
    var itemKeys = new ArrayList<byte[]>(items.size());
    var missingKeys = new ArrayList<byte[]>(items.size());
    for (KeyValue item : items) {
      if (item.rowValue() == null) {
        itemKeys.add(item.key());
        missingKeys.add(rowKeyFunction.apply(item.key()));
      }
    }
    return keys.getFirstItemRows(itemKeys, missingKeys)
        .map(
            fetchedRows -> {
              Iterator<StoredRow> fetched = fetchedRows.iterator();
              var rows = new ArrayList<StoredRow>(items.size());
              for (KeyValue item : items) {
                if (item.rowValue() != null) {
                  rows.add(new StoredRow(item.rowValue(), false));
                } else if (fetched.hasNext()) {
                  rows.add(fetched.next());
                } else {
                  break;
                }
              }
              return rows;
            });
  }

  static @Nullable Row decodeRow(TableSchema table, byte[] key, byte @Nullable [] storedValue) {
    return storedValue == null ? null : table.getRowCodec().decodeRow(key, storedValue);
  }

  private static void addStoredRow(
      KeyMatches matches, Schema schema, byte[] key, StoredRow stored) {
    Row row = decodeRow(schema.getTable(Keys.getRelationId(key)), key, stored.value());
    if (row != null) {
      matches.rows.add(row);
    } else if (stored.tombstone()) {
      matches.tombstoneKey = key;
    }
  }

  private Promise<KeyMatches> readPage(
      TableSchema table, IndexSchema index, KeyRange range, int limit, KeyMatches matches) {
    return keys.readPage(range, limit)
        .then(
            page -> {
              List<KeyValue> entries =
                  KeyValue.listPage(page).stream()
                      .filter(entry -> findOwnChange(table, entry.key()) == null)
                      .toList();
              return fetchFirstRows(keys, entries, key -> Keys.getRowKey(key, table.getId()))
                  .map(rows -> addEntries(table, index, range, page, rows.iterator(), matches));
            });
  }

  /**
   * Adds the entries of {@code page}, as far as {@code storedRows} has the rows that the
   * transaction has not written. The others remain for the next page.
   */
  private KeyMatches addEntries(
      TableSchema table,
      IndexSchema index,
      KeyRange range,
      PartitionResponse.Page page,
      Iterator<StoredRow> storedRows,
      KeyMatches matches) {
    for (int position = 0; position < page.keys().size(); position++) {
      byte[] entryKey = page.keys().get(position);
      RowChange change = findOwnChange(table, entryKey);
      if (change == null && !storedRows.hasNext()) {
        matches.remainder = range.getRemainder(page.getPrefix(position));
        return matches;
      } else if (change == null) {
        confirmEntry(table, index, entryKey, storedRows.next(), matches);
      } else if (change.base() != null && index.confirmEntry(entryKey, change.base())) {
        matches.ownChanges.add(change);
      }
      matches.entryKeys.add(entryKey);
    }
    matches.remainder = range.getRemainder(page);
    return matches;
  }

  private @Nullable RowChange findOwnChange(TableSchema table, byte[] entryKey) {
    return buffer.findChange(Keys.getRowKey(entryKey, table.getId()));
  }

  private static void confirmEntry(
      TableSchema table, IndexSchema index, byte[] entryKey, StoredRow stored, KeyMatches matches) {
    byte[] rowKey = Keys.getRowKey(entryKey, table.getId());
    Row row = decodeRow(table, rowKey, stored.value());
    if (row != null && index.confirmEntry(entryKey, row)) {
      matches.rows.add(row);

      return;
    }
    matches.unconfirmedEntryKeys.add(entryKey);
    if (stored.tombstone()) {
      matches.tombstoneKey = rowKey;
    } else {
      matches.staleEntryKeys.add(entryKey);
    }
  }
}
