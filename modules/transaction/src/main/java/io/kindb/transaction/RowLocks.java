package io.kindb.transaction;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The row locks of one {@link RowAccess}. */
public interface RowLocks {
  /**
   * Locks rows that this attempt read, in their order, until the transaction ends. Yields for each
   * the same object if it is unchanged, its newest version if not, which may have another primary
   * key, or null if it was deleted or skipped. Under REPEATABLE READ, a change fails the statement
   * with SQLSTATE 40001.
   */
  Promise<List<@Nullable Row>> lockRows(List<RowToLock> rows, WaitPolicy policy);

  /**
   * Declares that the attempt reads more rows after its locks. A wait then first restarts it with a
   * global snapshot, so that the holder's commit cannot restart it at a later one.
   */
  void keepSnapshotAcrossWaits();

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
   * As {@link RowReads#getRows} for one key, whose row is probably passed to {@link #lockRows} in
   * {@code mode} next. The two calls then share one request. The row may be newer than the
   * snapshot.
   */
  Promise<List<@Nullable Row>> getRowToLock(
      TableSchema table, @Nullable Object[] keyValues, RowLockMode mode);

  /**
   * Locks rows that {@link RowWrites#findConflicts} has returned, so that its later calls return
   * their newest versions. If one has lost its key, the body runs again.
   */
  Promise<Unit> lockConflicts(List<ConflictToLock> conflicts);

  /**
   * As {@link RowAccess#disableRetry}, for a locking query that sends rows and lets its transaction
   * run other statements before it locks more. Its locks so far outlast its failure.
   */
  Promise<Unit> suspendLocking();
}
