package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that are given as expressions. */
public record Values(List<List<BoundExpression>> rows) implements Operator {
  /** The input of a SELECT that has no FROM clause. */
  public static final Values ONE_EMPTY_ROW = new Values(List.of(List.of()));

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    // Each input row holds its expressions, so that the subqueries of a batch run concurrently.
    Iterator<@Nullable Object[]> inputRows = rows.stream().map(row -> row.toArray()).iterator();
    return frame
        .createSource(inputRows)
        .mapBatches(batch -> frame.evaluateRows(batch, row -> evaluateRow(frame, row)));
  }

  private static @Nullable Object[] evaluateRow(Frame frame, @Nullable Object[] expressions) {
    @Nullable Object[] values = new Object[expressions.length];
    Arrays.setAll(
        values, index -> ((BoundExpression) expressions[index]).evaluate(Frame.EMPTY_ROW, frame));
    return values;
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(rows.size() == 1 ? "Result" : "Values Scan");
  }
}
