package io.kindb.sql.expression;

/** What the result of a function depends on, besides its arguments. */
public enum Volatility {
  /** Nothing. A call over constants is evaluated once, when it is bound. */
  IMMUTABLE,
  /** The {@link EvaluationContext}, but only state that is fixed for the statement. */
  STABLE,
  /** Anything. */
  VOLATILE
}
