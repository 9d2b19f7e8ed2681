package io.kindb.integrity.buffer;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.integrity.RowCursor;
import io.kindb.integrity.ScanRange;
import io.kindb.integrity.ValueCursor;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.txn.read.KeyCursor;
import io.kindb.txn.read.KeyRange;
import io.kindb.txn.read.KeyReader;
import io.kindb.txn.read.KeyValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads rows as the transaction sees them: a key that it has written hides the committed row. */
public final class RowReader {
  /** A lookup starts with a small page, since its first row often decides it. */
  public static final int FIRST_PAGE_SIZE = 32;

  private final KeyReader keys;
  private final WriteBuffer buffer;

  public RowReader(KeyReader keys, WriteBuffer buffer) {
    this.keys = keys;
    this.buffer = buffer;
  }

  /** Reads rows by key. The result has null for a null key and for an absent row. */
  public Promise<List<@Nullable Row>> getRows(TableSchema table, List<byte @Nullable []> rowKeys) {
    @Nullable Row[] rows = new Row[rowKeys.size()];
    var storedKeys = new ArrayList<byte[]>(rows.length);
    int[] positions = new int[rows.length];
    for (int position = 0; position < rows.length; position++) {
      byte[] key = rowKeys.get(position);
      RowChange change = key == null ? null : buffer.findChange(key);
      if (change != null) {
        rows[position] = change.row();
      } else if (key != null) {
        positions[storedKeys.size()] = position;
        storedKeys.add(key);
      }
    }
    return keys.getRows(storedKeys)
        .map(
            storedRows -> {
              for (int index = 0; index < storedRows.size(); index++) {
                rows[positions[index]] =
                    decodeRow(table, storedKeys.get(index), storedRows.get(index).value());
              }
              return Arrays.asList(rows);
            });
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
              }
              return results;
            });
  }

  /** Looks up all rows under {@code prefix}. More than the transaction size limit gives 54000. */
  public Promise<KeyMatches> matchPrefix(TableSchema table, IndexSchema index, byte[] prefix) {
    return index.isUnique()
        ? matchUniqueKey(table, index, prefix, List.of())
        : matchAllPages(table, index, prefix);
  }

  /**
   * Without a snapshot, an entry is read before its row, and a commit in between may replace both.
   * So the lookup is repeated until each entry that its row does not confirm was already known to
   * be stale, in {@code staleEntryKeys}, before the scan. A stale entry never becomes valid again.
   */
  private Promise<KeyMatches> matchUniqueKey(
      TableSchema table, IndexSchema index, byte[] prefix, List<byte[]> staleEntryKeys) {
    return matchAllPages(table, index, prefix)
        .then(
            matches -> {
              var knownKeys = new TreeSet<byte[]>(Bytes.ORDER);
              knownKeys.addAll(staleEntryKeys);
              return knownKeys.containsAll(matches.unconfirmedEntryKeys)
                  ? Promise.of(matches)
                  : matchUniqueKey(table, index, prefix, matches.unconfirmedEntryKeys);
            });
  }

  private Promise<KeyMatches> matchAllPages(TableSchema table, IndexSchema index, byte[] prefix) {
    return matchFirstPage(table, index, prefix)
        .then(
            matches ->
                Promise.repeatWhile(
                        () -> {
                          KeyRange range = matches.remainder;
                          WriteQuota.checkRowCount(matches.entryKeys.size());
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
    return new MergedRowCursor(keys, buffer, range);
  }

  /** Projected rows have no keys, so they cannot be merged with buffered changes. */
  public ValueCursor openValueCursor(ScanRange range, RowProjection projection) {
    if (buffer.getSize() == 0) {
      return new ProjectedCursor(keys, range, projection);
    }
    RowCursor cursor = openCursor(range);
    return () -> cursor.fetchRows().map(rows -> rows.stream().map(Row::values).toList());
  }

  /** Reads the row of each entry, except for those that came with the entry. */
  static Promise<List<StoredRow>> fetchEntryRows(
      KeyReader keys, TableSchema table, List<KeyValue> entries) {
    var missingKeys = new ArrayList<byte[]>(entries.size());
    for (KeyValue entry : entries) {
      if (entry.rowValue() == null) {
        missingKeys.add(Keys.getRowKey(entry.key(), table.getId()));
      }
    }
    return keys.getRows(missingKeys)
        .map(
            fetchedRows -> {
              Iterator<StoredRow> fetched = fetchedRows.iterator();
              var rows = new ArrayList<StoredRow>(entries.size());
              for (KeyValue entry : entries) {
                rows.add(
                    entry.rowValue() == null
                        ? fetched.next()
                        : new StoredRow(entry.rowValue(), false));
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
              matches.remainder = range.getRemainder(page);
              matches.entryKeys.addAll(page.keys());
              List<KeyValue> entries =
                  separateOwnRows(table, index, KeyValue.listPage(page), matches);
              return fetchEntryRows(keys, table, entries)
                  .map(
                      rows -> {
                        for (int position = 0; position < rows.size(); position++) {
                          confirmEntry(
                              table,
                              index,
                              entries.get(position).key(),
                              rows.get(position),
                              matches);
                        }
                        return matches;
                      });
            });
  }

  /** Returns the entries whose rows the transaction has not written. */
  private List<KeyValue> separateOwnRows(
      TableSchema table, IndexSchema index, List<KeyValue> entries, KeyMatches matches) {
    var otherEntries = new ArrayList<KeyValue>(entries.size());
    for (KeyValue entry : entries) {
      RowChange change = buffer.findChange(Keys.getRowKey(entry.key(), table.getId()));
      if (change == null) {
        otherEntries.add(entry);
      } else if (change.base() != null && index.confirmEntry(entry.key(), change.base())) {
        matches.ownChanges.add(change);
      }
    }
    return otherEntries;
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
