package io.kindb.integrity.transaction;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.read.KeyCursor;
import io.kindb.txn.read.KeyRange;
import io.kindb.txn.read.KeyReader;
import io.kindb.txn.read.KeyValue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The existing tables that a block has read after changing them, and so may have copied data from.
 *
 * <p>PostgreSQL keeps other writers out of such a table. Here they continue, and what they write
 * after the read is not copied. If the block then drops the table or a column, it would destroy the
 * only copy of that write. So it commits only if no row is newer than the read, apart from its own
 * fills.
 */
final class CopySources {
  private final SortedMap<Integer, Long> readTimestampsByTableId = new TreeMap<>();
  private final LongSet ownCommitTimestamps = new LongOpenHashSet(0);
  private final Set<Integer> overwrittenTableIds = new TreeSet<>();

  /** {@code timestamp} must not follow the snapshot of the read. */
  void recordRead(int tableId, long timestamp) {
    readTimestampsByTableId.putIfAbsent(tableId, timestamp);
  }

  void forgetTable(int tableId) {
    readTimestampsByTableId.remove(tableId);
  }

  void recordOwnCommit(long timestamp) {
    ownCommitTimestamps.add(timestamp);
  }

  /** Notes a row version that a fill replaces, and that a later scan therefore cannot find. */
  void recordOverwrite(int tableId, long version) {
    if (isConcurrentWrite(tableId, version)) {
      overwrittenTableIds.add(tableId);
    }
  }

  boolean hasOwnCommits() {
    return !ownCommitTimestamps.isEmpty();
  }

  Set<Integer> getTableIds() {
    return readTimestampsByTableId.keySet();
  }

  /** Fails with SQLSTATE 40001 if another session has written {@code table}, which is locked. */
  Promise<Unit> checkTable(Table table, KeyReader keys) {
    if (overwrittenTableIds.contains(table.id())) {
      return Promise.failed(createError(table));
    }
    KeyRange range =
        KeyRange.forPrefix(Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, table.id()), 0);
    KeyCursor cursor = KeyCursor.open(keys, range, false);
    return Promise.repeatWhile(
        () ->
            cursor
                .fetchKeys(KeyCursor.MAX_PAGE_SIZE)
                .map(
                    page -> {
                      for (KeyValue row : page) {
                        if (isConcurrentWrite(
                            table.id(), RowCodec.getVersion(requireNonNull(row.rowValue())))) {
                          throw createError(table);
                        }
                      }
                      return !page.isEmpty();
                    }));
  }

  private boolean isConcurrentWrite(int tableId, long version) {
    return version > readTimestampsByTableId.getOrDefault(tableId, Long.MAX_VALUE)
        && !ownCommitTimestamps.contains(version);
  }

  private static SqlException createError(Table table) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "table \"%s\" was written by another session after this transaction read it"
                .formatted(table.name()))
        .withField(
            SqlException.Field.DETAIL,
            "This transaction drops or truncates data that it may have copied, so that write could be lost.")
        .withField(
            SqlException.Field.HINT,
            "Begin the transaction with LOCK TABLE, or drop the data in a later transaction.");
  }
}
