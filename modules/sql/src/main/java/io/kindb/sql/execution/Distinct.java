package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundColumn;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the first row for each value of {@code columns}, and preserves the order. */
public record Distinct(Operator input, List<BoundColumn> columns) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    frame.requireStableOrder();
    var seenKeys = new HashSet<List<@Nullable Object>>();
    return input
        .openMeasured(frame, NO_LIMIT)
        .mapBatches(
            batch ->
                frame.evaluateRows(
                    batch,
                    row ->
                        seenKeys.add(HashKeys.extractKey(columns, row))
                            ? frame.reserveRow(row)
                            : null));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Unique", input);
  }
}
