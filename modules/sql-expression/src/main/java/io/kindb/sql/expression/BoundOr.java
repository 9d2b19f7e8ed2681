package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A disjunction under three-valued logic. */
public record BoundOr(List<BoundExpression> operands) implements BoundExpression {
  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    ValueLimits.recordOperands(operands.size(), context);
    return ThreeValuedLogic.combine(true, operands, operand -> operand.evaluate(row, context));
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundOr(newOperands);
  }
}
