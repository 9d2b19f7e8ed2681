package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Skips {@code input} if {@code predicate}, which reads none of its columns, is not true. The input
 * tests it again, so an error is left to a row that its other conditions accept.
 */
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
    return RowSource.ofBatch(
            Promise.start(() -> Filter.filterBatch(frame, emptyRow, predicate))
                .recover(
                    failure ->
                        Filter.isDataException(failure)
                            ? Promise.of(emptyRow)
                            : Promise.failed(failure)))
        .flatMapBatches(
            rows -> rows.isEmpty() ? RowSource.ofBatch(Promise.of(rows)) : opener.get());
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("One-Time Filter", input);
  }
}
