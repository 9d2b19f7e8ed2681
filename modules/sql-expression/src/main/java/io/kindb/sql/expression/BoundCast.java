package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A conversion to {@code type} and {@code typeModifier}. The other components determine {@code
 * conversion}, so it has no part in equality.
 */
public record BoundCast(
    BoundExpression operand, SqlType type, int typeModifier, Conversion conversion)
    implements BoundExpression {
  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    Object value = operand.evaluate(row, context);
    ValueLimits.recordOperand(this, operand, value, context);
    Object result = value == null ? null : conversion.convert(value, context);
    if (result instanceof String text
        && text.length() > (value instanceof String input ? input.length() : 0)) {
      ValueLimits.recordValue(result, context);
    }
    return result;
  }

  @Override
  public List<BoundExpression> operands() {
    return List.of(operand);
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundCast(newOperands.getFirst(), type, typeModifier, conversion);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof BoundCast cast
        && operand.equals(cast.operand)
        && type == cast.type
        && typeModifier == cast.typeModifier;
  }

  @Override
  public int hashCode() {
    return Objects.hash(operand, type, typeModifier);
  }
}
