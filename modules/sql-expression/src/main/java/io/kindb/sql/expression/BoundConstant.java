package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A literal, or the folded result of an immutable expression over literals. */
public record BoundConstant(@Nullable Object value, SqlType type, int typeModifier)
    implements BoundExpression {
  public static final BoundConstant TRUE = new BoundConstant(true, SqlType.BOOLEAN);
  public static final BoundConstant FALSE = new BoundConstant(false, SqlType.BOOLEAN);

  public BoundConstant(@Nullable Object value, SqlType type) {
    this(value, type, -1);
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    return value;
  }
}
