package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A searched CASE. {@code operands} alternate between a condition and its result, and end with the
 * ELSE result.
 */
public record BoundCase(List<BoundExpression> operands) implements BoundExpression {
  @Override
  public SqlType type() {
    return operands.getLast().type();
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    for (int index = 0; index + 1 < operands.size(); index += 2) {
      if (operands.get(index).isSatisfied(row, context)) {
        return operands.get(index + 1).evaluate(row, context);
      }
    }
    return operands.getLast().evaluate(row, context);
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundCase(newOperands);
  }
}
