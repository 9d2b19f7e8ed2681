package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** What a {@link Window} computes for each row. */
public sealed interface WindowFunction {
  SqlType type();

  /** Returns the expressions that are evaluated for each row. */
  List<BoundExpression> listInputs();

  /** The functions that are no aggregates, by their SQL names. */
  enum Name {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE
  }

  /** A function of a row's position in its partition. */
  record Positional(Name name, List<BoundExpression> arguments, SqlType type)
      implements WindowFunction {
    @Override
    public List<BoundExpression> listInputs() {
      return arguments;
    }
  }

  /** An aggregate over the frame. */
  record Aggregation(AggregateCall call) implements WindowFunction {
    @Override
    public SqlType type() {
      return call.aggregate().type();
    }

    @Override
    public List<BoundExpression> listInputs() {
      return Stream.concat(call.inputs().stream(), Stream.of(call.filter())).toList();
    }
  }
}
