package io.kindb.transaction;

import io.kindb.catalog.DataType;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowPatch;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a statement, under one catalog version and one snapshot.
 *
 * <p>Reads see the transaction's earlier statements, but not the writes of this one. Writes are
 * buffered; primary keys, UNIQUE indexes and foreign keys are enforced after the body has finished.
 * The caller enforces NOT NULL and CHECK. Row values are indexed by column id, key values are in
 * key order, and both have the Java class of the column's {@link DataType}. Arrays are never
 * modified after they are passed in or out.
 */
public interface RowAccess {
  /**
   * Returns the attempt's catalog version. Once this is called, the body's result or {@link
   * SqlException} is delivered only after a partition has confirmed the version (I13).
   */
  Schema getSchema();

  /** Reads rows by primary key. The result has the order of the keys, with null for no row. */
  Promise<List<@Nullable Row>> getRows(TableSchema table, List<@Nullable Object[]> keyValues);

  /** As {@link #getRows}, but for only the first keys, and at least one, if the rows are large. */
  Promise<List<@Nullable Row>> getFirstRows(TableSchema table, List<@Nullable Object[]> keyValues);

  /** Opens a cursor. It needs no closing: it ends with the attempt. */
  RowCursor scanRows(ScanRange range);

  /**
   * Opens an unordered scan of a primary-key range that may leave out the rows and columns which
   * {@code projection} does not need.
   */
  ValueCursor scanValues(ScanRange range, RowProjection projection);

  /**
   * Opens a scan whose calls yield the snapshot's next pending-delete keys, or an empty list at the
   * end.
   */
  Supplier<Promise<List<PendingDeleteKey>>> scanPendingDeleteKeys(int databaseId);

  /**
   * For ON CONFLICT: returns, for each proposed row, the row that has its key, or null. Unlike
   * other reads it sees this statement's writes. Results are cached, so a call with many rows makes
   * later calls for those rows complete at once. A conflict that appears before the commit restarts
   * the statement.
   *
   * @param uniqueIndex null for the primary key
   * @param keysOnly whether the rows may lack the values of columns that are in no key or index. It
   *     is the same in all calls of a statement.
   */
  Promise<List<@Nullable Row>> findConflicts(
      TableSchema table,
      @Nullable IndexSchema uniqueIndex,
      List<@Nullable Object[]> rowValues,
      boolean keysOnly);

  /** Returns whether this statement has inserted, updated or deleted the row at this row's key. */
  boolean isWrittenByStatement(Row row);

  default void insertRow(TableSchema table, @Nullable Object[] values) {
    insertRow(table, values, /* limitsRowSize= */ true);
  }

  /** Without {@code limitsRowSize}, only the limits of the transaction apply. */
  void insertRow(TableSchema table, @Nullable Object[] values, boolean limitsRowSize);

  /** Updates a row that this attempt read and has not written. The primary key may change. */
  void updateRow(TableSchema table, Row row, @Nullable Object[] values);

  /** As {@link #updateRow}, and gives the new version a {@link Row#backfillStamp}. */
  void backfillRow(TableSchema table, Row row, @Nullable Object[] values, long backfillStamp);

  /** Deletes a row that this attempt read and has not written. */
  void deleteRow(TableSchema table, Row row);

  /**
   * Deletes the row with this primary key, and yields whether it existed. An autocommit statement
   * assumes that it does, without a read, and is run again if it does not.
   */
  Promise<Boolean> deleteByKey(TableSchema table, @Nullable Object[] keyValues);

  /**
   * Declares that the statement does nothing but apply {@code patch} to the row with this primary
   * key. Returns true, on the first attempt of an autocommit statement, if the partition will apply
   * it: the statement assumes that it does, and is run again if not. Otherwise the statement must
   * read and update the row.
   */
  boolean offerPatch(TableSchema table, @Nullable Object[] keyValues, RowPatch patch);

  /**
   * Returns whether the statement should call {@link #lockRows} for the rows that it updates or
   * deletes, before it computes their values. Otherwise a concurrent change runs the body again.
   */
  boolean locksWrites();

  /**
   * Declares, before its first read, that the statement is an UPDATE or DELETE. After a wait for a
   * row lock, it then writes only rows that qualified at the snapshot which preceded the wait.
   */
  void beginModification(UnlockedReads unlockedReads);

  /**
   * Returns whether the attempt reads a snapshot of an earlier catalog version. Only the newest
   * versions of its rows are then certain to satisfy the constraints.
   */
  boolean readsEarlierCatalog();

  /** Ends the attempt, which then waits, if another session's block has locked {@code table}. */
  void checkWritable(TableSchema table);

  /**
   * Returns the filter for one scan of the rows to update or delete, if {@link #locksWrites}.
   * {@code isJoined} is true if each is rechecked with the row of a join or semi-join.
   */
  TargetFilter createTargetFilter(TableSchema table, boolean isJoined);

  /**
   * Locks rows that this attempt read, in their order, until the transaction ends. Yields for each
   * the same object if it is unchanged, its newest version if not, which may have another primary
   * key, or null if it was deleted or skipped. Under REPEATABLE READ, a change fails the statement
   * with SQLSTATE 40001.
   */
  Promise<List<@Nullable Row>> lockRows(List<RowToLock> rows, WaitPolicy policy);

  /**
   * Yields for each of {@code rows} whether {@link #lockRows} would now leave it out under SKIP
   * LOCKED. It takes no lock, and one round trip for all rows.
   */
  Promise<List<Boolean>> findSkippedRows(List<RowToLock> rows);

  /**
   * Yields for each of {@code rows} its newest committed version, null if it was deleted, or the
   * same object if it is unchanged or only {@link #lockRows} can tell. It takes no lock.
   */
  Promise<List<@Nullable Row>> readUnlockedVersions(List<RowToLock> rows);

  /**
   * As {@link #getRows} for one key, whose row is probably passed to {@link #lockRows} in {@code
   * mode} next. The two calls then share one request. The row may be newer than the snapshot.
   */
  Promise<List<@Nullable Row>> getRowToLock(
      TableSchema table, @Nullable Object[] keyValues, RowLockMode mode);

  /**
   * Locks rows that {@link #findConflicts} has returned, so that its later calls return their
   * newest versions. If one has lost its key, the body runs again.
   */
  Promise<Unit> lockConflicts(List<ConflictToLock> conflicts);

  /**
   * Must complete before rows are sent to the client from inside the body, which is needed only for
   * a large result. It may restart the attempt, to obtain a snapshot that needs no later restart.
   * Afterwards the body is never run again, and a failure that needs a retry is SQLSTATE 40001.
   *
   * @param tables the tables that the body may read after it has been suspended
   */
  Promise<Unit> beginStreaming(List<TableSchema> tables);

  /**
   * As {@link #disableRetry}, for a locking query that sends rows and lets its transaction run
   * other statements before it locks more. Its locks so far outlast its failure.
   */
  Promise<Unit> suspendLocking();

  /**
   * Completes when the node has memory for more writes, or after a timeout. A statement that cannot
   * be run again calls it between batches, so that concurrent ones take turns instead of all
   * failing.
   */
  Promise<Unit> awaitWriteMemory();

  /**
   * Declares that running the body again has no side effect. Short scans of all partitions then
   * start without the round that rules out a restart.
   */
  void allowUncertainScans();

  /** Revokes {@link #allowUncertainScans}, for a scan that will meet concurrent commits. */
  void forbidUncertainScans();

  /**
   * Takes the snapshot now, and keeps it readable while the body is suspended. Later attempts read
   * the same rows of {@code tables}.
   */
  Promise<Unit> pinSnapshot(List<TableSchema> tables);

  /** Follows {@code wait}, but fails soon after the statement is cancelled. */
  <T> Promise<T> interruptOnCancel(Promise<T> wait);

  /**
   * Runs {@code request} under the attempt's schema. A refusal of that version repeats the
   * statement or, after {@link #disableRetry}, only the request, under a later version.
   */
  <T> Promise<T> sendVersionedRequest(Function<Schema, Promise<T>> request);

  /** Unless {@link #locksWrites} holds, fails the attempt so that it does for the next one. */
  void requireLocking();

  /** Takes a snapshot at which no read restarts the attempt. */
  Promise<Unit> requireGlobalSnapshot();

  /** As {@link #requireGlobalSnapshot}, and yields a copy, which the caller must close. */
  Promise<Snapshot> copyGlobalSnapshot();

  /**
   * Completes when a partition has confirmed the attempt's catalog version (I13). It must precede
   * every effect outside the transaction. Concurrent calls complete in their order.
   */
  Promise<Unit> confirmCatalog();

  /** Returns whether the body depends on a catalog version that no partition has confirmed. */
  boolean needsConfirmation();

  /**
   * As {@link #confirmCatalog}, before input that cannot be replayed or an effect that cannot be
   * undone. Afterwards the body is never run again.
   */
  Promise<Unit> disableRetry();
}
