package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first non-null operand. Later operands are not evaluated. */
public record BoundCoalesce(List<BoundExpression> operands) implements BoundExpression {
  @Override
  public SqlType type() {
    return operands.getFirst().type();
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    for (BoundExpression operand : operands) {
      Object value = operand.evaluate(row, context);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundCoalesce(newOperands);
  }
}
