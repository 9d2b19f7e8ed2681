package io.kindb.transaction;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Runs the statements of functions and triggers inside an attempt at a block's statement. Each has
 * its own snapshot. The attempt's reads do not see their writes, and its failure or repetition
 * undoes them. At most one operation runs at a time.
 */
public interface NestedStatements {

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

  /** Buffers the attempt's writes, and yields a mark of the transaction's writes so far. */
  Promise<Integer> markWrites();

  /** As {@link #executeStatement}, for a query that sees none of the writes after {@code mark}. */
  <T> Promise<T> executeQuery(
      StatementSettings settings, StatementBody<T> body, Set<Integer> tableIds, int mark);

  /** Must follow the last of the attempt's own writes. */
  ForeignKeyEvents openForeignKeyEvents();

  /** Returns how many rows the attempt has written. */
  int getWriteCount();

  /** Returns the heap of the transaction's writes. */
  long estimateWriteBytes();

  /** Throws SQLSTATE 54000 if {@link #estimateWriteBytes} cannot reach {@code projectedBytes}. */
  void checkWriteBytes(long projectedBytes);

  /**
   * Returns a test of whether the writes that are buffered so far are still part of the
   * transaction.
   */
  BooleanSupplier createWriteCheck();

  /**
   * No rollback may undo the attempt's writes. So they are buffered first if they concern {@code
   * tableIds}, which the statements until the savepoint's release may access or check.
   */
  Promise<Savepoint> createSavepoint(Set<Integer> tableIds);
}
