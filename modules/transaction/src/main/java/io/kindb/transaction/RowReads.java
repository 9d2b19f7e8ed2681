package io.kindb.transaction;

import io.kindb.catalog.Row;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one {@link RowAccess}, at its snapshot. They see the transaction's earlier
 * statements, but not the writes of this one.
 */
public interface RowReads {
  /** Reads rows by primary key. The result has the order of the keys, with null for no row. */
  Promise<List<@Nullable Row>> getRows(TableSchema table, List<@Nullable Object[]> keyValues);

  /** As {@link #getRows}, but for only the first keys, and at least one, if the rows are large. */
  Promise<List<@Nullable Row>> getFirstRows(TableSchema table, List<@Nullable Object[]> keyValues);

  /** Opens a cursor. It needs no closing: it ends with the attempt. */
  RowCursor scanRows(ScanRange range);

  /** As {@link #scanRows}, for a GIN index. */
  RowCursor searchRows(TermSearch search);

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
   * Declares, before its first read, that the statement is an UPDATE or DELETE. After a wait for a
   * row lock, it then writes only rows that qualified at the snapshot which preceded the wait.
   */
  void beginModification(UnlockedReads unlockedReads);

  /**
   * Returns whether the attempt reads a snapshot of an earlier catalog version. Only the newest
   * versions of its rows are then certain to satisfy the constraints.
   */
  boolean readsEarlierCatalog();

  /**
   * Returns the filter for one scan of the rows to update or delete, if {@link
   * RowAccess#locksWrites}. {@code isJoined} is true if each is rechecked with the row of a join or
   * semi-join.
   */
  TargetFilter createTargetFilter(TableSchema table, boolean isJoined);

  /**
   * Declares that running the body again has no side effect. Short scans of all partitions then
   * start without the round that rules out a restart.
   */
  void allowUncertainScans();

  /** Revokes {@link #allowUncertainScans}, for a scan that will meet concurrent commits. */
  void forbidUncertainScans();

  /** Declares that the body reads only {@code tables}, so that its barrier delays no others. */
  void limitTables(List<TableSchema> tables);

  /** Takes a snapshot at which no read restarts the attempt. */
  Promise<Unit> requireGlobalSnapshot();

  /**
   * Takes the snapshot now, and keeps it readable while the body is suspended. Later attempts read
   * the same rows of {@code tables}.
   */
  Promise<Unit> pinSnapshot(List<TableSchema> tables);

  /**
   * Must complete before rows are sent to the client from inside the body, which is needed only for
   * a large result. It may restart the attempt, to obtain a snapshot that needs no later restart.
   * Afterwards the body is never run again, and a failure that needs a retry is SQLSTATE 40001.
   *
   * @param tables the tables that the body may read after it has been suspended
   */
  Promise<Unit> beginStreaming(List<TableSchema> tables);
}
