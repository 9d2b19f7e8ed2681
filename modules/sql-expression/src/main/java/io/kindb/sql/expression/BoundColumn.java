package io.kindb.sql.expression;

import io.kindb.catalog.Column;
import io.kindb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The value at {@code index} of the row. */
public record BoundColumn(int index, SqlType type, int typeModifier) implements BoundExpression {
  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    return row[index];
  }

  /** Returns {@code column} in a row that holds its table from {@code offset} on. */
  public static BoundColumn of(Column column, int offset) {
    return new BoundColumn(
        offset + column.id(), SqlType.of(column.type()), column.type().modifier());
  }

  /** As {@link #of}, with the equality of the column's stored keys. */
  public static BoundColumn ofKey(Column column, int offset) {
    return new BoundColumn(
        offset + column.id(), SqlType.of(column.type()).getKeyType(), column.type().modifier());
  }
}
