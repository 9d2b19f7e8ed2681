package io.kindb.sql.expression;

import io.kindb.catalog.Interval;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates with WITHIN GROUP. Their last argument is the value, and arrives in sorted order.
 */
public final class OrderedSetAggregates {
  public static final List<String> NAMES = List.of("percentile_cont", "percentile_disc", "mode");

  private OrderedSetAggregates() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(SqlType.DOUBLE, SqlType.INTERVAL)) {
      registry.addAggregate(
          Signature.of("percentile_cont", type, SqlType.DOUBLE, type),
          _ -> new Percentile(OrderedSetAggregates::interpolateValue));
    }
    registry.addAggregate(
        Signature.of("percentile_disc", SqlType.ANY_ELEMENT, SqlType.DOUBLE, SqlType.ANY_ELEMENT),
        _ ->
            new Percentile(
                (values, fraction) ->
                    values.get(Math.max(0, (int) Math.ceil(fraction * values.size()) - 1))));
    registry.addAggregate(
        Signature.of("mode", SqlType.ANY_ELEMENT, SqlType.ANY_ELEMENT),
        types -> new Mode(types.getFirst()));
  }

  private static Object interpolateValue(List<Object> values, double fraction) {
    double position = fraction * (values.size() - 1);
    double weight = position - Math.floor(position);
    Object low = values.get((int) position);
    if (weight == 0) {
      return low;
    }
    Object high = values.get((int) position + 1);
    if (low instanceof Interval start) {
      return ((Interval) high).add(start.negate()).multiply(weight).add(start);
    }
    return (Double) low + weight * ((Double) high - (Double) low);
  }

  private static final class Percentile implements Accumulator {
    private final BiFunction<List<Object>, Double, Object> selector;
    private final List<Object> values = new ArrayList<>();
    private @Nullable Double fraction;

    Percentile(BiFunction<List<Object>, Double, Object> selector) {
      this.selector = selector;
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      fraction = (Double) arguments[0];
      if (fraction != null && !(fraction >= 0 && fraction <= 1)) {
        throw new SqlException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "percentile value " + fraction + " is not between 0 and 1");
      }
      if (arguments[1] != null) {
        values.add(arguments[1]);
      }
    }

    @Override
    public @Nullable Object getResult() {
      return fraction == null || values.isEmpty() ? null : selector.apply(values, fraction);
    }
  }

  /** The first of the longest runs of equal values. */
  private static final class Mode implements Accumulator {
    private final SqlType type;
    private @Nullable Object runValue;
    private long runLength;
    private @Nullable Object bestValue;
    private long bestLength;

    Mode(SqlType type) {
      this.type = type;
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      Object value = arguments[0];
      if (value == null) {
        return;
      }
      if (runValue == null || ValueOrder.compare(type, runValue, value) != 0) {
        runValue = value;
        runLength = 0;
      }
      if (++runLength > bestLength) {
        bestValue = runValue;
        bestLength = runLength;
      }
    }

    @Override
    public @Nullable Object getResult() {
      return bestValue;
    }
  }
}
