package io.kindb.transaction;

import io.kindb.catalog.BackfillMark;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowPatch;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one {@link RowAccess}. Primary keys, UNIQUE indexes and foreign keys are enforced
 * after the body has finished. The caller enforces NOT NULL and CHECK.
 */
public interface RowWrites {
  /** Ends the attempt, which then waits, if another session's block has locked {@code table}. */
  void checkWritable(TableSchema table);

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

  /** As {@link #isWrittenByStatement}, and includes the writes of nested statements. */
  boolean isWrittenSinceStart(Row row);

  default void insertRow(TableSchema table, @Nullable Object[] values) {
    insertRow(table, values, /* limitsRowSize= */ true);
  }

  /** Without {@code limitsRowSize}, only the limits of the transaction apply. */
  void insertRow(TableSchema table, @Nullable Object[] values, boolean limitsRowSize);

  /** Inserts {@code deletedRow} again, with {@code values} and whatever its size. */
  void restoreRow(TableSchema table, Row deletedRow, @Nullable Object[] values);

  /** Updates a row that this attempt read and has not written. The primary key may change. */
  default void updateRow(TableSchema table, Row row, @Nullable Object[] values) {
    updateRow(table, row, values, Set.of());
  }

  /** As above, for a statement that assigns {@code assignedColumnIds}, perhaps their old values. */
  void updateRow(
      TableSchema table, Row row, @Nullable Object[] values, Set<Integer> assignedColumnIds);

  /** As {@link #updateRow}, and gives the new version a {@code mark}. */
  void backfillRow(TableSchema table, Row row, @Nullable Object[] values, BackfillMark mark);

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
   * Completes when the node has memory for more writes, or after a timeout. A statement that cannot
   * be run again calls it between batches, so that concurrent ones take turns instead of all
   * failing.
   */
  Promise<Unit> awaitWriteMemory();
}
