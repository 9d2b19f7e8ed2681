package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.time.ZoneId;
import java.util.List;

/** A resolved aggregate call. {@code count(*)} has no arguments. */
public record BoundAggregate(
    AggregateFunction function, List<BoundExpression> arguments, SqlType type) {
  public Accumulator createAccumulator(ZoneId zone) {
    return function.factory().apply(arguments.stream().map(BoundExpression::type).toList(), zone);
  }
}
