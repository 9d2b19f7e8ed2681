package io.kindb.sql.optimize;

import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.RunLimit;
import io.kindb.sql.logical.DesiredOrder;
import org.jspecify.annotations.Nullable;

/**
 * How far the rows of a plan have the desired order.
 *
 * @param scope what is sorted, or null if nothing is
 * @param tieOrder the keys by which it is sorted, or null if those are all
 */
record Presort(RunLimit.@Nullable Scope scope, @Nullable RowOrder tieOrder) {
  static final Presort NONE = new Presort(null, null);
  static final Presort COMPLETE = new Presort(RunLimit.Scope.INPUT, null);

  private static final double UNLIMITED_COST_FACTOR = 0.5;
  private static final double PARTIAL_COST_FACTOR = 0.3;

  /**
   * A filter may reject nearly all rows that precede the LIMIT. With a constant factor, a plan that
   * then reads them all costs at most ten times as much as the one that it displaced.
   */
  private static final double LIMITED_COST_FACTOR = 0.1;

  boolean isComplete() {
    return equals(COMPLETE);
  }

  /** Returns the cost by which plans for {@code order} are compared. */
  double computeCost(Estimate estimate, DesiredOrder order) {
    double factor;
    if (isComplete()) {
      factor = order.limited() ? LIMITED_COST_FACTOR : UNLIMITED_COST_FACTOR;
    } else {
      factor = scope == null ? 1 : PARTIAL_COST_FACTOR;
    }
    return estimate.fixedCost() + estimate.cost() * (order.keys().isEmpty() ? 1 : factor);
  }
}
