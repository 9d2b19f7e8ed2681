package io.kindb.sql.execution;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the rows for which {@code predicate} is true. */
public record Filter(Operator input, BoundExpression predicate) implements Operator {
  private static final String DATA_EXCEPTION_CLASS = "22";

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
    RowSource source =
        RowWindow.splitForCalls(
            frame, List.of(predicate), input.openMeasuredExpecting(frame, rowLimit));
    if (rowLimit == NO_LIMIT && !frame.getExecution().postponesErrors()) {
      return source.mapBatches(batch -> filterBatch(frame, batch, predicate));
    }
    // A row beyond the limit must take no advisory lock, draw from no sequence and raise no error.
    RowWindow.BatchMapper mapper =
        rows ->
            filterBatch(frame, rows, predicate).map(kept -> RowSource.ofBatch(Promise.of(kept)));
    return source.flatMapBatches(
        batch ->
            frame.hasSideEffects(predicate)
                ? RowWindow.mapEachRow(batch, mapper)
                : RowWindow.mapUntilError(batch, mapper));
  }

  public static boolean isDataException(RuntimeException failure) {
    return failure instanceof SqlException error
        && error.getSqlState().getCode().startsWith(DATA_EXCEPTION_CLASS);
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, expectedRowCount);
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Filter", input).withConditions(List.of(predicate));
  }
}
