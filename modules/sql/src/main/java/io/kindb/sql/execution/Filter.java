package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the rows for which {@code predicate} is true. */
public record Filter(Operator input, BoundExpression predicate) implements Operator {
  /** Filters {@code input} by all of {@code predicates}, of which there may be none. */
  public static Operator of(Operator input, List<BoundExpression> predicates) {
    return predicates.isEmpty() ? input : new Filter(input, BoundAnd.combine(predicates));
  }

  static Promise<List<@Nullable Object[]>> filterBatch(
      Frame frame, List<@Nullable Object[]> batch, BoundExpression predicate) {
    return frame.evaluateRows(batch, row -> predicate.isSatisfied(row, frame) ? row : null);
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    RowSource source = input.openMeasuredExpecting(frame, rowLimit);
    if (rowLimit == NO_LIMIT || !frame.hasSideEffects(predicate)) {
      return source.mapBatches(batch -> filterBatch(frame, batch, predicate));
    }
    // A row beyond the limit must take no advisory lock and draw from no sequence.
    var window = new RowWindow(1, false);
    return source.flatMapBatches(
        batch ->
            window.processRows(
                batch, rows -> RowSource.ofBatch(filterBatch(frame, rows, predicate))));
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, expectedRowCount);
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Filter", input);
  }
}
