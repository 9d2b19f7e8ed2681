package io.kindb.sql.expression;

import io.kindb.catalog.IndexExpressions;
import org.jspecify.annotations.Nullable;

/**
 * The expression of a stored generated column. A statement evaluates {@code value} in its own
 * context instead, which counts the work and moves a {@link LongCall} to a worker thread.
 */
public record BoundGeneration(BoundExpression value) implements IndexExpressions.KeyFunction {
  @Override
  public @Nullable Object[] computeKeyValues(@Nullable Object[] rowValues) {
    return new @Nullable Object[] {ImmutableExpressions.evaluate(value, rowValues)};
  }
}
