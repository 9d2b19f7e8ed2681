package io.kindb.transaction.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The existing tables that a block has read after changing them, and so may have copied data from.
 *
 * <p>PostgreSQL keeps other writers out of such a table. Here they continue, and what they write
 * after the read is not copied. If the block then discards the table or a column, that write would
 * be lost. So it commits only if no row is newer than its first read, apart from its own fills. If
 * it discards the whole table, no row may have been deleted either.
 */
final class CopySources {
  private final SortedMap<Integer, Snapshot> firstSnapshotsByTableId = new TreeMap<>();
  private final LongSet ownCommitTimestamps = new LongOpenHashSet(0);
  private final Set<Integer> writtenTableIds = new TreeSet<>();

  /** {@code snapshot} must be certain. That of a table's first read stays pinned. */
  void recordRead(int tableId, Snapshot snapshot) {
    firstSnapshotsByTableId.computeIfAbsent(tableId, _ -> snapshot.createCopy());
  }

  void recordOwnCommit(long timestamp) {
    ownCommitTimestamps.add(timestamp);
  }

  /** Notes a row that the block has read, since it may be replaced or deleted before the check. */
  void recordRow(int tableId, Row row) {
    if (isConcurrentWrite(tableId, row.version())) {
      writtenTableIds.add(tableId);
    }
  }

  boolean hasOwnCommits() {
    return !ownCommitTimestamps.isEmpty();
  }

  Set<Integer> getTableIds() {
    return firstSnapshotsByTableId.keySet();
  }

  /**
   * Fails with SQLSTATE 40001 if another session has inserted or updated a row of {@code table},
   * which is locked, or, with {@code checksDeletes}, has deleted one.
   *
   * @param readerFactory reads at a snapshot or, for null, the newest rows
   */
  Promise<Unit> checkTable(
      Table table, boolean checksDeletes, Function<@Nullable Snapshot, KeyReader> readerFactory) {
    if (writtenTableIds.contains(table.id())) {
      return Promise.failed(createError(table));
    }
    return TableScan.visitRows(
            readerFactory.apply(null),
            table.id(),
            value -> {
              if (isConcurrentWrite(table.id(), RowCodec.getVersion(value))) {
                throw createError(table);
              }
            })
        .then(
            rowCount ->
                checksDeletes ? checkRowCount(table, rowCount, readerFactory) : Promise.done());
  }

  void close() {
    firstSnapshotsByTableId.values().forEach(Snapshot::close);
  }

  /** Each remaining row existed at the first read, so equal counts exclude a delete. */
  private Promise<Unit> checkRowCount(
      Table table, long rowCount, Function<@Nullable Snapshot, KeyReader> readerFactory) {
    KeyReader keys = readerFactory.apply(firstSnapshotsByTableId.get(table.id()));
    return TableScan.countRows(keys, table.id())
        .handle(
            firstCount ->
                firstCount == rowCount ? Promise.done() : Promise.failed(createError(table)),
            failure ->
                Promise.failed(
                    failure instanceof RetryException retry
                            && retry.getReason() == RetryException.Reason.READ_RESTART
                        ? retry.toSqlException()
                        : failure));
  }

  private boolean isConcurrentWrite(int tableId, long version) {
    Snapshot snapshot = firstSnapshotsByTableId.get(tableId);
    return snapshot != null
        && version > snapshot.getTimestamp()
        && !ownCommitTimestamps.contains(version);
  }

  private static SqlException createError(Table table) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "table \"%s\" was written by another session after this transaction read it"
                .formatted(table.name()))
        .withField(
            SqlException.Field.DETAIL,
            "This transaction drops, truncates or replaces data that it may have copied, so that write could be lost.")
        .withField(SqlException.Field.HINT, "Begin the transaction with LOCK TABLE.");
  }
}
