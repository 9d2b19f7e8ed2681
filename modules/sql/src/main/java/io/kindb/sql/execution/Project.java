package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;

/** Replaces each row with the values of {@code expressions}. */
public record Project(Operator input, List<BoundExpression> expressions) implements Operator {
  /**
   * Projects {@code input}, unless its rows already start with the values of {@code expressions}.
   */
  public static Operator of(Operator input, List<BoundExpression> expressions) {
    for (int index = 0; index < expressions.size(); index++) {
      if (!(expressions.get(index) instanceof BoundColumn column && column.index() == index)) {
        return new Project(input, List.copyOf(expressions));
      }
    }
    return input;
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    RowSource source = input.open(frame, rowLimit);
    return () ->
        source
            .readBatch()
            .then(batch -> frame.evaluateRows(batch, row -> frame.evaluateAll(expressions, row)));
  }

  @Override
  public PlanDescription describe() {
    return input.describe();
  }
}
