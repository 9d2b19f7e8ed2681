package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.ANY_ARRAY;
import static io.kindb.sql.type.SqlType.ANY_ELEMENT;
import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.INTERVAL;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;
import static io.kindb.sql.type.SqlType.TIMESTAMP;
import static io.kindb.sql.type.SqlType.TIMESTAMPTZ;

import io.kindb.catalog.Interval;
import io.kindb.sql.type.DateTimes;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.sql.type.TypeErrors;
import io.kindb.sql.type.ValueOrder;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions and operators on arrays, {@code greatest} and {@code least}, and the series. */
final class ArrayFunctions {
  /** If either array has at most this many elements, a hash set costs more than it saves. */
  private static final int MAX_LINEAR_SEARCH_SIZE = 8;

  private ArrayFunctions() {}

  static void register(FunctionRegistry registry) {
    registerBounds(registry);
    registerConcatenation(registry);
    registerSearch(registry);
    registerReplacement(registry);
    registerSeries(registry);
    registry.addNullAccepting(
        Signature.of("array_to_string", TEXT, ANY_ARRAY, TEXT, TEXT),
        arguments ->
            arguments.findValue(0) == null || arguments.findValue(1) == null
                ? null
                : joinElements(arguments));
    registry.addStable(
        Signature.of("array_to_string", TEXT, ANY_ARRAY, TEXT), ArrayFunctions::joinElements);
    registry.addImmutableNullAccepting(
        Signature.of("string_to_array", TEXT_ARRAY, TEXT, TEXT), ArrayFunctions::splitText);
    registry.addImmutableNullAccepting(
        Signature.ofVariadic("greatest", ANY_ELEMENT, ANY_ELEMENT),
        arguments -> findExtremum(arguments, ComparisonOperator.GREATER));
    registry.addImmutableNullAccepting(
        Signature.ofVariadic("least", ANY_ELEMENT, ANY_ELEMENT),
        arguments -> findExtremum(arguments, ComparisonOperator.LESS));
  }

  private static void registerBounds(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("cardinality", INTEGER, ANY_ARRAY),
        arguments -> (long) arguments.getArray(0).size());
    registry.addImmutable(
        Signature.of("array_ndims", INTEGER, ANY_ARRAY),
        arguments -> arguments.getArray(0).isEmpty() ? null : (Object) 1L);
    addDimensionFunction(
        registry, "array_length", arguments -> (long) arguments.getArray(0).size());
    addDimensionFunction(
        registry, "array_lower", arguments -> (long) arguments.getType(0).getLowerBound());
    addDimensionFunction(
        registry,
        "array_upper",
        arguments -> arguments.getArray(0).size() - 1L + arguments.getType(0).getLowerBound());
  }

  private static void addDimensionFunction(
      FunctionRegistry registry, String name, ScalarFunction.Body body) {
    registry.addImmutable(
        Signature.of(name, INTEGER, ANY_ARRAY, INTEGER),
        arguments ->
            (arguments.getLong(1) != 1 || arguments.getArray(0).isEmpty())
                ? null
                : body.invoke(arguments));
  }

  private static void registerConcatenation(FunctionRegistry registry) {
    BiConsumer<String, List<SqlType>> addOverloads =
        (functionName, parameterTypes) -> {
          for (String name : List.of("||", functionName)) {
            registry.addImmutableNullAccepting(
                new Signature(name, ANY_ARRAY, parameterTypes, false), ArrayFunctions::concatenate);
          }
        };
    addOverloads.accept("array_cat", List.of(ANY_ARRAY, ANY_ARRAY));
    addOverloads.accept("array_append", List.of(ANY_ARRAY, ANY_ELEMENT));
    addOverloads.accept("array_prepend", List.of(ANY_ELEMENT, ANY_ARRAY));
  }

  private static void registerSearch(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("@>", BOOLEAN, ANY_ARRAY, ANY_ARRAY),
        arguments -> !hasCandidate(arguments, 1, 0, false));
    registry.addImmutable(
        Signature.of("<@", BOOLEAN, ANY_ARRAY, ANY_ARRAY),
        arguments -> !hasCandidate(arguments, 0, 1, false));
    registry.addImmutable(
        Signature.of("&&", BOOLEAN, ANY_ARRAY, ANY_ARRAY),
        arguments -> hasCandidate(arguments, 0, 1, true));
    registry.addImmutableNullAccepting(
        Signature.of("array_position", INTEGER, ANY_ARRAY, ANY_ELEMENT),
        arguments -> {
          int index =
              arguments.findValue(0) instanceof List<?> elements
                  ? elements.stream()
                      .map(element -> equalsSecondArgument(arguments, element))
                      .toList()
                      .indexOf(true)
                  : -1;
          return index < 0 ? null : (Object) ((long) index + arguments.getType(0).getLowerBound());
        });
    registry.addImmutableNullAccepting(
        Signature.of("array_remove", ANY_ARRAY, ANY_ARRAY, ANY_ELEMENT),
        arguments ->
            arguments.findValue(0) instanceof List<?> elements
                ? elements.stream()
                    .filter(element -> !equalsSecondArgument(arguments, element))
                    .toList()
                : null);
  }

  private static void registerReplacement(FunctionRegistry registry) {
    registry.addImmutableNullAccepting(
        Signature.of("array_replace", ANY_ARRAY, ANY_ARRAY, ANY_ELEMENT, ANY_ELEMENT),
        arguments ->
            arguments.findValue(0) instanceof List<?> elements
                ? elements.stream()
                    .<@Nullable Object>map(
                        element ->
                            equalsSecondArgument(arguments, element)
                                ? arguments.findValue(2)
                                : element)
                    .toList()
                : null);
  }

  private static void registerSeries(FunctionRegistry registry) {
    registry.addSetFunction(
        Signature.of("unnest", ANY_ELEMENT, ANY_ARRAY),
        arguments -> arguments.getArray(0).iterator());
    registry.addSetFunction(
        Signature.of("generate_subscripts", INTEGER, ANY_ARRAY, INTEGER),
        arguments -> generateSubscripts(arguments, false));
    registry.addSetFunction(
        Signature.of("generate_subscripts", INTEGER, ANY_ARRAY, INTEGER, BOOLEAN),
        arguments -> generateSubscripts(arguments, arguments.getBoolean(2)));
    for (SqlType type : List.of(INTEGER, BIGINT)) {
      registry.addSetFunction(
          Signature.of("generate_series", type, type, type),
          arguments -> generateIntegers(arguments, 1));
      registry.addSetFunction(
          Signature.of("generate_series", type, type, type, type),
          arguments -> generateIntegers(arguments, arguments.getLong(2)));
    }
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.addSetFunction(
          Signature.of("generate_series", type, type, type, INTERVAL),
          arguments -> {
            Interval step = arguments.getInterval(2);
            ZoneId zone = DateTimeFunctions.getZone(arguments, 0);
            return generateSeries(
                arguments,
                step.computeSpanMicros().signum(),
                timestamp -> DateTimes.addInterval(timestamp, step, zone));
          });
    }
  }

  private static Iterator<?> generateSubscripts(Arguments arguments, boolean reverse) {
    int count = arguments.getLong(1) == 1 ? arguments.getArray(0).size() : 0;
    int lowerBound = arguments.getType(0).getLowerBound();
    return LongStream.range(0, count)
        .map(offset -> lowerBound + (reverse ? count - 1 - offset : offset))
        .iterator();
  }

  private static Iterator<?> generateIntegers(Arguments arguments, long step) {
    return generateSeries(
        arguments,
        Long.signum(step),
        value -> (value + step > value) == (step > 0) ? (Long) (value + step) : null);
  }

  /** Yields the first argument and its successors until one passes the second, or is null. */
  private static Iterator<?> generateSeries(
      Arguments arguments, int direction, Function<Long, @Nullable Long> computeSuccessor) {
    if (direction == 0) {
      throw TypeErrors.createInvalidParameter("step size cannot equal zero");
    }
    long end = arguments.getLong(1);
    return Stream.iterate(
            arguments.getLong(0),
            value -> value != null && Long.compare(value, end) != direction,
            computeSuccessor::apply)
        .iterator();
  }

  private static @Nullable Object concatenate(Arguments arguments) {
    var elements = new ArrayList<@Nullable Object>();
    boolean areAllNullArrays = true;
    for (int index = 0; index < arguments.getCount(); index++) {
      if (!arguments.getType(index).isArray()) {
        elements.add(arguments.findValue(index));
      } else if (arguments.findValue(index) != null) {
        elements.addAll(arguments.getArray(index));
      } else {
        continue;
      }
      areAllNullArrays = false;
    }
    ValueLimits.checkElementCount(elements.size());
    return areAllNullArrays ? null : elements;
  }

  /**
   * Returns whether an element of one argument has {@code membership} in another. Null is a member
   * of nothing.
   */
  private static boolean hasCandidate(
      Arguments arguments, int candidatesIndex, int containerIndex, boolean membership) {
    SqlType type = arguments.getType(0).getElementType();
    List<?> candidates = arguments.getArray(candidatesIndex);
    List<?> container = arguments.getArray(containerIndex);
    Collection<Object> keys =
        Math.min(candidates.size(), container.size()) <= MAX_LINEAR_SEARCH_SIZE
            ? new ArrayList<>(container.size())
            : new HashSet<>();
    for (Object element : container) {
      if (element != null) {
        keys.add(ValueOrder.createHashKey(type, element));
      }
    }
    for (Object element : candidates) {
      if ((element != null && keys.contains(ValueOrder.createHashKey(type, element)))
          == membership) {
        return true;
      }
    }
    return false;
  }

  private static boolean equalsSecondArgument(Arguments arguments, @Nullable Object element) {
    return ValueOrder.compareNullsLast(arguments.getType(1), element, arguments.findValue(1)) == 0;
  }

  private static String joinElements(Arguments arguments) {
    TypeCodec codec = arguments.getOutputStyle().getCodec(arguments.getType(0).getElementType());
    String nullText = arguments.getCount() > 2 ? (String) arguments.findValue(2) : null;
    return Strings.join(
        arguments.getText(1),
        arguments.getArray(0).stream()
            .map(
                element ->
                    element == null ? nullText : codec.formatText(element, arguments.getTimeZone()))
            .filter(Objects::nonNull)
            .toList());
  }

  private static @Nullable Object splitText(Arguments arguments) {
    if (!(arguments.findValue(0) instanceof String text)) {
      return null;
    }
    if (arguments.findValue(1) instanceof String delimiter && !text.isEmpty()) {
      return Strings.split(text, delimiter, arguments.getContext());
    }
    ValueLimits.checkElementCount(text.length());
    ValueLimits.reserveElements(text.length(), arguments.getContext());
    return text.codePoints().mapToObj(Character::toString).toList();
  }

  private static @Nullable Object findExtremum(
      Arguments arguments, ComparisonOperator replacesCurrent) {
    Object extremum = null;
    for (Object value : arguments.getValues()) {
      if (value != null
          && (extremum == null
              || replacesCurrent.acceptsOrder(
                  ValueOrder.compare(arguments.getType(0), value, extremum)))) {
        extremum = value;
      }
    }
    return extremum;
  }
}
