package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A value that the executor supplies, such as a subquery's result or an outer query's column. */
public record BoundSlot(int index, SqlType type, int typeModifier) implements BoundExpression {
  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    return context.getSlot(index);
  }
}
