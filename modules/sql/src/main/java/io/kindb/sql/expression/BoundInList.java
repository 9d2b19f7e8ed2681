package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code operand IN (candidates)}. The types agree as in a {@link BoundComparison}. */
public record BoundInList(BoundExpression operand, List<BoundExpression> candidates)
    implements BoundExpression {
  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    Object value = operand.evaluate(row, context);
    return ThreeValuedLogic.combine(
        true,
        candidates,
        candidate ->
            ComparisonOperator.EQUAL.apply(
                operand.type(), value, candidate.evaluate(row, context)));
  }

  @Override
  public List<BoundExpression> operands() {
    var operands = new ArrayList<>(candidates);
    operands.addFirst(operand);
    return operands;
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundInList(
        newOperands.getFirst(), List.copyOf(newOperands.subList(1, newOperands.size())));
  }
}
