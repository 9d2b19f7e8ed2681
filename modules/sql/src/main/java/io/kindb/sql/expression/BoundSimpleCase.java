package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code CASE subject WHEN ...}, which evaluates the subject once. {@code operands} start with the
 * subject, alternate between a candidate and its result, and end with the ELSE result.
 */
public record BoundSimpleCase(List<BoundExpression> operands) implements BoundExpression {
  @Override
  public SqlType type() {
    return operands.getLast().type();
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    BoundExpression subject = operands.getFirst();
    Object value = subject.evaluate(row, context);
    for (int index = 1; value != null && index + 1 < operands.size(); index += 2) {
      if (ValueOrder.compareNullsLast(
              subject.type(), value, operands.get(index).evaluate(row, context))
          == 0) {
        return operands.get(index + 1).evaluate(row, context);
      }
    }
    return operands.getLast().evaluate(row, context);
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundSimpleCase(newOperands);
  }
}
