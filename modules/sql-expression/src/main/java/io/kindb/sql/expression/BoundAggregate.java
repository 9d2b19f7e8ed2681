package io.kindb.sql.expression;

import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import java.util.List;

/** A resolved aggregate call. {@code count(*)} has no arguments. */
public record BoundAggregate(
    AggregateFunction function, List<BoundExpression> arguments, SqlType type) {
  public Accumulator createAccumulator(OutputStyle style) {
    return function.factory().apply(arguments.stream().map(BoundExpression::type).toList(), style);
  }

  /** Returns whether the result holds all inputs, in their order. */
  public boolean collectsInputs() {
    return function.signature().name().endsWith("_agg");
  }
}
