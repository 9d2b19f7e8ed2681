package io.kindb.sql.expression;

import org.jspecify.annotations.Nullable;

/** Converts a non-null value to another type. */
public interface Conversion {
  @Nullable Object convert(Object value, EvaluationContext context);
}
