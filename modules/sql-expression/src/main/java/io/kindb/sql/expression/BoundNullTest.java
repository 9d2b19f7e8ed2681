package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code operand IS NULL}, or {@code IS NOT NULL} if {@code negated}. */
public record BoundNullTest(BoundExpression operand, boolean negated) implements BoundExpression {
  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    return (operand.evaluate(row, context) == null) != negated;
  }

  @Override
  public List<BoundExpression> operands() {
    return List.of(operand);
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundNullTest(newOperands.getFirst(), negated);
  }
}
