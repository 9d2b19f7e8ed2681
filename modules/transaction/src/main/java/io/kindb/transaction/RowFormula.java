package io.kindb.transaction;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The condition and assignments of an UPDATE that depends on nothing but its target row, with the
 * parameters, settings and catalog that its statement had.
 */
public interface RowFormula {
  /**
   * Performs the assignments, in place, in each of {@code rowValues} that satisfies the condition.
   *
   * @param statement the running statement, which may be a later one of the same transaction
   */
  Promise<Unit> applyToRows(
      List<@Nullable Object[]> rowValues, RowAccess statement, Cancellation cancellation);

  /** Estimates the heap that this formula retains. */
  long estimateBytes();
}
