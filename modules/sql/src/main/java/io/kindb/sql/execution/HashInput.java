package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import java.util.List;

/**
 * The right side of a hash join, which is read into a {@link JoinTable} when the first left row
 * arrives. Without keys, every row is a candidate: a nested loop.
 *
 * @param columns the columns that {@code input} fills
 */
public record HashInput(
    Operator input,
    ColumnRange columns,
    List<BoundExpression> leftKeys,
    List<BoundExpression> rightKeys)
    implements Join.Input {
  @Override
  public Join.Matcher open(Frame frame) {
    return new JoinTable(frame, this);
  }

  @Override
  public String getMethodName() {
    return leftKeys.isEmpty() ? "Nested Loop" : "Hash";
  }

  @Override
  public PlanDescription describe() {
    return input.describeMeasured();
  }
}
