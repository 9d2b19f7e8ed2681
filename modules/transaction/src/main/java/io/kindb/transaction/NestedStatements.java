package io.kindb.transaction;

import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of functions and triggers inside an attempt at a block's statement. Each has
 * its own snapshot. The attempt's reads do not see their writes, and its failure or repetition
 * undoes them. At most one operation runs at a time.
 */
public interface NestedStatements {
  /** One referential action that updates a row, which it finds by {@code referenceColumnIds}. */
  record ActionUpdate(List<Integer> referenceColumnIds, List<Integer> assignedColumnIds) {}

  /**
   * What the referential actions of one wave did to one row.
   *
   * @param newRow null after a delete
   * @param updates in their order. A delete follows them.
   */
  record ActionChange(
      TableSchema table, Row oldRow, @Nullable Row newRow, List<ActionUpdate> updates) {}

  /** Undoes the statements since its creation. */
  interface Savepoint {
    Promise<Unit> rollback();

    /** Must be called once, also after {@link #rollback}. */
    void release();
  }

  /**
   * Runs {@code body}, which sees the attempt's writes so far. They are buffered first if they
   * concern {@code affectedTableIds}. Their foreign keys act only after the attempt's last write.
   *
   * @param tableIds the tables that it may access, also through its functions and triggers
   * @param affectedTableIds those that it may write, lock or check. If it both writes and has
   *     nested statements, they include {@code tableIds}.
   */
  <T> Promise<T> executeStatement(
      StatementSettings settings,
      StatementBody<T> body,
      Set<Integer> tableIds,
      Set<Integer> affectedTableIds);

  /**
   * Buffers and checks the first {@code writeCount} writes, which are all unless it follows {@link
   * #separateWrites}. Yields, in their order, the changes that referential actions have made to the
   * {@linkplain #watchActions watched} tables since the last call.
   */
  Promise<List<ActionChange>> applyWrites(int writeCount);

  /** Returns how many rows the attempt has written. */
  int getWriteCount();

  /**
   * Buffers the attempt's writes, which must be complete, without their foreign keys. Yields
   * whether those can act for one row after the other.
   */
  Promise<Boolean> separateWrites();

  /**
   * Declares that a nested statement will complete {@code newRow} of an {@link ActionChange} with
   * the result of its BEFORE triggers, so that no stream sends it.
   */
  void markProvisional(Row newRow);

  /** Returns the heap of the transaction's writes. */
  long estimateWriteBytes();

  /** Throws SQLSTATE 54000 if {@link #estimateWriteBytes} cannot reach {@code projectedBytes}. */
  void checkWriteBytes(long projectedBytes);

  /** Makes the actions that reach {@code tableIds} part of the transaction, and reports them. */
  void watchActions(Set<Integer> tableIds);

  /** {@code check} gets a foreign-key violation of the attempt's writes, and may throw instead. */
  void addViolationCheck(Consumer<SqlException> check);

  /**
   * Returns a test of whether the writes of {@link #applyWrites} are still part of the transaction.
   */
  BooleanSupplier createWriteCheck();

  /**
   * No rollback may undo the attempt's writes. So they are buffered first if they concern {@code
   * tableIds}, which the statements until the savepoint's release may access or check.
   */
  Promise<Savepoint> createSavepoint(Set<Integer> tableIds);
}
