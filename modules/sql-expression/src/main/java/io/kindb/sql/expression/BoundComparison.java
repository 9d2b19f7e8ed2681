package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A comparison. The operands have one Java class and one order, so if one is a bare column, the
 * other's value can be encoded as a key of that column. Their types may differ, as {@code integer}
 * and {@code bigint} do.
 */
public record BoundComparison(
    ComparisonOperator operator, BoundExpression left, BoundExpression right)
    implements BoundExpression {
  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    return operator.apply(
        left.type(), left.evaluate(row, context), right.evaluate(row, context), context);
  }

  @Override
  public List<BoundExpression> operands() {
    return List.of(left, right);
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundComparison(operator, newOperands.get(0), newOperands.get(1));
  }
}
