package io.kindb.transaction;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;

/**
 * A finished {@link ColumnBackfill} whose values no client has received, with the plan, parameters
 * and settings to evaluate it again.
 */
public interface RepeatableUpdate {
  /** Returns whether the result for each target row depends on no other row. */
  boolean readsOnlyTargetRow();

  /** Passes the target rows and their values to {@code backfill}, which must decline none. */
  Promise<Unit> evaluateRows(RowAccess rows, ColumnBackfill backfill, Cancellation cancellation);
}
