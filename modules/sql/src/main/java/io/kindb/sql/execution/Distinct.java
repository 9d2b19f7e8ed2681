package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundColumn;
import java.util.List;

/**
 * Keeps the first row for each value of {@code columns}, and preserves the order.
 *
 * @param isGrouped whether the rows with equal values are adjacent, so that one value is held
 */
public record Distinct(Operator input, List<BoundColumn> columns, boolean isGrouped)
    implements Operator {
  public Distinct(Operator input, List<BoundColumn> columns) {
    this(input, columns, false);
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    frame.requireStableOrder();
    return new DistinctRows(frame, columns, isGrouped)
        .filterRows(input.openMeasured(frame, NO_LIMIT));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Unique", input);
  }
}
