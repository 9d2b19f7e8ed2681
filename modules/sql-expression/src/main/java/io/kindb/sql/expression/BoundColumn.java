package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The value at {@code index} of the row. */
public record BoundColumn(int index, SqlType type, int typeModifier) implements BoundExpression {
  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    return row[index];
  }
}
