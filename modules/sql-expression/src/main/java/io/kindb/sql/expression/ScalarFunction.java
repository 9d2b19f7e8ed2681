package io.kindb.sql.expression;

import org.jspecify.annotations.Nullable;

/**
 * A function or operator that returns one value.
 *
 * @param isStrict true if a null argument yields null without a call of {@code body}
 */
public record ScalarFunction(
    Signature signature, Volatility volatility, boolean isStrict, Body body) {
  /** The implementation of a function. It reports bad input with a {@link SqlException}. */
  public interface Body {
    @Nullable Object invoke(Arguments arguments);
  }
}
