package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The parameter {@code $(index + 1)}. */
public record BoundParameter(int index, SqlType type) implements BoundExpression {
  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    return context.getParameter(index);
  }
}
