package io.kindb.transaction;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of functions and triggers inside an attempt at a block's statement. Each has
 * its own snapshot. The attempt's reads do not see their writes, and its failure or repetition
 * undoes them. At most one operation runs at a time.
 */
public interface NestedStatements {
  /** What a referential action did to one row. {@code newRow} is null after a delete. */
  record ActionChange(TableSchema table, Row oldRow, @Nullable Row newRow) {}

  /** Undoes the statements since its creation. */
  interface Savepoint {
    Promise<Unit> rollback();

    /** Must be called once, also after {@link #rollback}. */
    void release();
  }

  /** Returns whether a statement has run, so that the attempt's own reads may be outdated. */
  boolean hasRunStatement();

  /** Runs {@code body}, after it has applied the attempt's writes if they could concern it. */
  <T> Promise<T> executeStatement(StatementBody<T> body, TableAccess access);

  /**
   * Buffers and checks the attempt's writes so far. Yields, in their order, the changes that
   * referential actions have made to the {@linkplain #watchActions watched} tables since the last
   * call.
   */
  Promise<List<ActionChange>> applyWrites();

  /** Makes the actions that reach {@code tableIds} part of the transaction, and reports them. */
  void watchActions(Set<Integer> tableIds);

  /**
   * Returns a test of whether the writes of {@link #applyWrites} are still part of the transaction.
   */
  BooleanSupplier createWriteCheck();

  /** Applies the attempt's writes first, since no rollback may undo those. */
  Promise<Savepoint> createSavepoint();
}
