package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundColumn;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    var seenKeys = new HashSet<List<@Nullable Object>>();
    return input
        .openMeasured(frame, NO_LIMIT)
        .mapBatches(
            batch ->
                frame.evaluateRows(
                    batch,
                    row -> {
                      List<@Nullable Object> key = HashKeys.extractKey(frame, columns, row);
                      if (isGrouped && !seenKeys.contains(key)) {
                        seenKeys.clear();
                      }
                      if (!seenKeys.add(key)) {
                        return null;
                      }
                      if (!isGrouped) {
                        frame.reserveRow(key.toArray());
                      }
                      return row;
                    }));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Unique", input);
  }
}
