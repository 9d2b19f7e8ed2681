package io.kindb.sql.execution;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.WindowFrame;
import io.kindb.sql.expression.BoundExpression;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes one window function, and stores its value at {@code resultIndex} of each row.
 *
 * @param sortExpressions the PARTITION BY expressions, then the ORDER BY expressions
 * @param order an order of the values of {@code sortExpressions}
 */
public record Window(
    Operator input,
    WindowFunction function,
    List<BoundExpression> sortExpressions,
    int partitionKeyCount,
    RowOrder order,
    WindowFrame<BoundExpression> windowFrame,
    int resultIndex,
    RetainedColumns retained)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    frame.requireStableOrder();
    var sorter = new RowSorter(frame, order, NO_LIMIT);
    return RowSource.defer(
        sorter
            .addRows(
                input
                    .openMeasured(frame, NO_LIMIT)
                    .mapBatches(batch -> frame.evaluateRows(batch, row -> createEntry(frame, row))))
            .then(
                _ ->
                    frame.evaluateOnce(
                        row ->
                            windowFrame.mapOffsets(
                                offset -> checkOffset(offset.evaluate(row, frame)))))
            .map(offsets -> new WindowResults(frame, this, offsets, sorter.finish())));
  }

  private static long checkOffset(@Nullable Object value) {
    if (!(value instanceof Long offset)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
    }
    if (offset < 0) {
      throw new SqlException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
    }
    return Math.min(offset, Integer.MAX_VALUE);
  }

  /** Returns the sort values, followed by the extended row and the function's inputs. */
  private @Nullable Object[] createEntry(Frame frame, @Nullable Object[] row) {
    int keyCount = sortExpressions.size();
    @Nullable Object[] entry = Arrays.copyOf(frame.evaluateAll(sortExpressions, row), keyCount + 2);
    entry[keyCount] = retained.copyRow(row);
    entry[keyCount + 1] =
        switch (function) {
          case WindowFunction.Aggregation(AggregateCall call) -> call.evaluateInputs(frame, row);
          case WindowFunction.Positional call -> frame.evaluateAll(call.arguments(), row);
        };
    return entry;
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("WindowAgg", input);
  }
}
