package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens {@code input} only if {@code predicate}, which reads none of its columns, holds. */
public record OneTimeFilter(Operator input, BoundExpression predicate) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return openIfSatisfied(frame, () -> input.openMeasured(frame, rowLimit));
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return openIfSatisfied(frame, () -> input.openMeasuredExpecting(frame, expectedRowCount));
  }

  private RowSource openIfSatisfied(Frame frame, Supplier<RowSource> opener) {
    List<@Nullable Object[]> emptyRow = List.<@Nullable Object[]>of(new Object[0]);
    return RowSource.ofBatch(Filter.filterBatch(frame, emptyRow, predicate))
        .flatMapBatches(
            rows -> rows.isEmpty() ? RowSource.ofBatch(Promise.of(rows)) : opener.get());
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("One-Time Filter", input);
  }
}
