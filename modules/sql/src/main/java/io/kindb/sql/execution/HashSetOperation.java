package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundColumn;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * INTERSECT ALL if {@code intersect}, and otherwise EXCEPT ALL: each right row cancels one equal
 * left row. Over a distinct left input, these are INTERSECT and EXCEPT.
 */
public record HashSetOperation(
    boolean intersect, Operator left, Operator right, List<BoundColumn> columns)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    var rightCounts = new HashMap<List<@Nullable Object>, Long>();
    Consumer<@Nullable Object[]> countRow =
        row -> {
          if (rightCounts.merge(HashKeys.extractKey(frame, columns, row), 1L, Long::sum) == 1) {
            frame.reserveRow(row);
          }
        };
    Frame.RowFunction<@Nullable Object[]> matchRow =
        row -> {
          Long remaining =
              rightCounts.computeIfPresent(
                  HashKeys.extractKey(frame, columns, row), (_, count) -> count - 1);
          boolean matched = remaining != null && remaining >= 0;
          return matched == intersect ? row : null;
        };
    return RowSource.defer(
        right
            .openMeasured(frame, NO_LIMIT)
            .forEachRow(frame, countRow)
            .map(
                _ ->
                    left.openMeasured(frame, NO_LIMIT)
                        .mapBatches(batch -> frame.evaluateRows(batch, matchRow))));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(intersect ? "HashSetOp Intersect" : "HashSetOp Except", left, right);
  }
}
