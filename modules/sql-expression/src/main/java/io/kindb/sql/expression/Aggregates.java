package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.ANY;
import static io.kindb.sql.type.SqlType.ANY_ARRAY;
import static io.kindb.sql.type.SqlType.ANY_ELEMENT;
import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.DOUBLE;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.INTERVAL;
import static io.kindb.sql.type.SqlType.NUMERIC;
import static io.kindb.sql.type.SqlType.REAL;
import static io.kindb.sql.type.SqlType.SMALLINT;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.Interval;
import io.kindb.sql.type.Numerics;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The aggregates, with PostgreSQL's result types. Except for count, an empty input yields null. */
final class Aggregates {
  private static final List<SqlType> ORDERED_TYPES =
      List.of(
          SMALLINT,
          INTEGER,
          BIGINT,
          NUMERIC,
          REAL,
          DOUBLE,
          TEXT,
          SqlType.CHAR,
          SqlType.DATE,
          SqlType.TIMESTAMP,
          SqlType.TIMESTAMPTZ,
          INTERVAL,
          SqlType.TIME,
          SqlType.OID,
          SqlType.INET,
          SqlType.ANY_ENUM,
          ANY_ARRAY);

  private Aggregates() {}

  static void register(FunctionRegistry registry) {
    registry.addAggregate(Signature.of("count", BIGINT), _ -> new Count());
    registry.addAggregate(Signature.of("count", BIGINT, ANY), _ -> new Count());
    registerSums(registry);
    OrderedSetAggregates.register(registry);
    for (SqlType type : ORDERED_TYPES) {
      registry.addAggregate(
          Signature.of("min", type, type),
          types -> createExtremum(types.getFirst(), ComparisonOperator.LESS));
      registry.addAggregate(
          Signature.of("max", type, type),
          types -> createExtremum(types.getFirst(), ComparisonOperator.GREATER));
    }
    for (String name : List.of("bool_and", "every")) {
      registry.addAggregate(
          Signature.of(name, BOOLEAN, BOOLEAN),
          _ -> createExtremum(BOOLEAN, ComparisonOperator.LESS));
    }
    registry.addAggregate(
        Signature.of("bool_or", BOOLEAN, BOOLEAN),
        _ -> createExtremum(BOOLEAN, ComparisonOperator.GREATER));
    registry.addAggregate(Signature.of("string_agg", TEXT, TEXT, TEXT), _ -> new Concatenation());
    registry.addAggregate(
        Signature.of("array_agg", ANY_ARRAY, ANY_ELEMENT), _ -> new ArrayCollector());
  }

  private static void registerSums(FunctionRegistry registry) {
    BinaryOperator<Object> addIntegers = (left, right) -> (Long) left + (Long) right;
    BinaryOperator<Object> addNumerics =
        (left, right) -> convertToNumeric(left).add(convertToNumeric(right));
    BinaryOperator<Object> addIntervals = (left, right) -> ((Interval) left).add((Interval) right);
    for (SqlType type : List.of(SMALLINT, INTEGER, BIGINT, NUMERIC)) {
      boolean isNarrow = type == SMALLINT || type == INTEGER;
      BinaryOperator<Object> addition = isNarrow ? addIntegers : addNumerics;
      registry.addAggregate(
          Signature.of("sum", isNarrow ? BIGINT : NUMERIC, type),
          _ ->
              new Reduction(
                  addition,
                  (sum, _) -> isNarrow ? sum : Numerics.checkRange(convertToNumeric(sum))));
      registry.addAggregate(
          Signature.of("avg", NUMERIC, type),
          _ ->
              new Reduction(
                  addition,
                  (sum, count) ->
                      Numerics.divide(convertToNumeric(sum), BigDecimal.valueOf(count))));
    }
    for (SqlType type : List.of(REAL, DOUBLE)) {
      registry.addAggregate(
          Signature.of("sum", type, type),
          _ -> new Reduction(createFloatAddition(type), (sum, _) -> sum));
      registry.addAggregate(
          Signature.of("avg", DOUBLE, type),
          // The sum of an average starts at 0, so it is never -0.
          _ ->
              new Reduction(
                  createFloatAddition(DOUBLE), (sum, count) -> (0.0 + (Double) sum) / count));
    }
    registry.addAggregate(
        Signature.of("sum", INTERVAL, INTERVAL), _ -> new Reduction(addIntervals, (sum, _) -> sum));
    registry.addAggregate(
        Signature.of("avg", INTERVAL, INTERVAL),
        _ ->
            new Reduction(
                addIntervals, (sum, count) -> ((Interval) sum).divide(count.doubleValue())));
  }

  private static BinaryOperator<Object> createFloatAddition(SqlType type) {
    return (left, right) -> ArithmeticOperators.addFloats(type, (Double) left, (Double) right);
  }

  private static BigDecimal convertToNumeric(Object value) {
    return value instanceof Long number ? BigDecimal.valueOf(number) : (BigDecimal) value;
  }

  private static Accumulator createExtremum(SqlType type, ComparisonOperator keepsCurrent) {
    return new Reduction(
        (current, next) ->
            keepsCurrent.acceptsOrder(ValueOrder.compare(type, current, next)) ? current : next,
        (extremum, _) -> extremum);
  }

  private static final class Count implements Accumulator {
    private long count;

    @Override
    public void add(@Nullable Object[] arguments) {
      if (arguments.length == 0 || arguments[0] != null) {
        count++;
      }
    }

    @Override
    public Object getResult() {
      return count;
    }
  }

  /**
   * Combines the non-null inputs pairwise, and finishes with the combination and the input count.
   */
  private static final class Reduction implements Accumulator {
    private final BinaryOperator<Object> combiner;
    private final BiFunction<Object, Long, Object> finisher;
    private @Nullable Object state;
    private long count;

    Reduction(BinaryOperator<Object> combiner, BiFunction<Object, Long, Object> finisher) {
      this.combiner = combiner;
      this.finisher = finisher;
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      Object value = arguments[0];
      if (value != null) {
        state = state == null ? value : combiner.apply(state, value);
        count++;
      }
    }

    @Override
    public @Nullable Object getResult() {
      return state == null ? null : finisher.apply(state, count);
    }

    @Override
    public @Nullable Object getState() {
      return state;
    }
  }

  private static final class Concatenation implements Accumulator {
    private @Nullable StringBuilder output;

    @Override
    public void add(@Nullable Object[] arguments) {
      if (!(arguments[0] instanceof String text)) {
        return;
      }
      if (output == null) {
        output = new StringBuilder();
      } else if (arguments[1] instanceof String delimiter) {
        output.append(delimiter);
      }
      ValueLimits.checkLength((long) output.length() + text.length());
      output.append(text);
    }

    @Override
    public @Nullable Object getResult() {
      return output == null ? null : output.toString();
    }
  }

  private static final class ArrayCollector implements Accumulator {
    private final List<@Nullable Object> elements = new ArrayList<>();

    @Override
    public void add(@Nullable Object[] arguments) {
      ValueLimits.checkElementCount(elements.size() + 1L);
      elements.add(arguments[0]);
    }

    @Override
    public @Nullable Object getResult() {
      return elements.isEmpty() ? null : new ArrayList<>(elements);
    }
  }
}
