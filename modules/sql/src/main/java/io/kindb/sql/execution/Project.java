package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces each row with the values of {@code expressions}. */
public record Project(Operator input, List<BoundExpression> expressions) implements Operator {
  private static final int FIRST_WINDOW_ROW_COUNT = 4;

  /**
   * Projects {@code input}, unless its rows already start with the values of {@code expressions}.
   */
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return openBelow(frame, rowLimit, List.of());
  }

  /**
   * The calls of stacked projections alternate, so {@code outerExpressions} count as this one's.
   */
  private RowSource openBelow(Frame frame, long rowLimit, List<BoundExpression> outerExpressions) {
    List<BoundExpression> rowExpressions =
        outerExpressions.isEmpty()
            ? expressions
            : Stream.concat(expressions.stream(), outerExpressions.stream()).toList();
    RowSource source =
        input instanceof Project inner && inner.expressions.stream().anyMatch(frame::hasSideEffects)
            ? inner.openBelow(frame, rowLimit, rowExpressions)
            : input.openMeasured(frame, rowLimit);
    return projectRows(frame, source, rowLimit, rowExpressions);
  }

  @Override
  public RowSource openForSort(Frame frame, long keptRowCount) {
    return input instanceof Project inner
            && inner.expressions.stream().anyMatch(frame::hasSideEffects)
        ? open(frame, NO_LIMIT)
        : projectRows(frame, input.openMeasuredForSort(frame, keptRowCount), NO_LIMIT, expressions);
  }

  private RowSource projectRows(
      Frame frame, RowSource source, long rowLimit, List<BoundExpression> rowExpressions) {
    if (copiesColumns()) {
      return source.mapRows(row -> frame.evaluateAll(expressions, row));
    }
    // A row beyond the limit must raise no error and have no effect.
    var window =
        frame.requiresSingleRows(rowExpressions)
            ? new RowWindow(1, false)
            : new RowWindow(FIRST_WINDOW_ROW_COUNT, true);
    return Limit.truncateSource(source, rowLimit)
        .flatMapBatches(batch -> window.processRows(batch, rows -> computeRows(frame, rows)));
  }

  private boolean copiesColumns() {
    for (int index = 0; index < expressions.size(); index++) {
      if (!(expressions.get(index) instanceof BoundColumn)) {
        return false;
      }
    }
    return true;
  }

  private RowSource computeRows(Frame frame, List<@Nullable Object[]> rows) {
    return frame.getExecution().postponesErrors()
        ? RowWindow.mapUntilError(rows, part -> computeBatch(frame, part))
        : RowSource.defer(computeBatch(frame, rows));
  }

  private Promise<RowSource> computeBatch(Frame frame, List<@Nullable Object[]> rows) {
    return frame
        .<@Nullable Object[]>evaluateRows(rows, row -> frame.evaluateAll(expressions, row))
        .map(frame::holdComputedBatch);
  }

  @Override
  public PlanDescription describe() {
    return input.describeMeasured();
  }
}
