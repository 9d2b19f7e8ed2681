package io.kindb.sql.expression;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.EnumType;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import java.util.List;

/** The functions that list the labels of an enum. They read only the type of a null argument. */
final class EnumFunctions {
  private EnumFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.addNullAccepting(
        Signature.of("enum_first", SqlType.ANY_ENUM, SqlType.ANY_ENUM),
        arguments -> requirePositions(arguments).getFirst());
    registry.addNullAccepting(
        Signature.of("enum_last", SqlType.ANY_ENUM, SqlType.ANY_ENUM),
        arguments -> requirePositions(arguments).getLast());
    registry.addNullAccepting(
        Signature.of("enum_range", SqlType.ANY_ARRAY, SqlType.ANY_ENUM),
        EnumFunctions::listPositions);
    registry.addNullAccepting(
        Signature.of("enum_range", SqlType.ANY_ARRAY, SqlType.ANY_ENUM, SqlType.ANY_ENUM),
        EnumFunctions::listRange);
  }

  private static List<Long> listRange(Arguments arguments) {
    long first = arguments.findValue(0) instanceof Long position ? position : Long.MIN_VALUE;
    long last = arguments.findValue(1) instanceof Long position ? position : Long.MAX_VALUE;
    return listPositions(arguments).stream()
        .filter(position -> first <= position && position <= last)
        .toList();
  }

  private static List<Long> requirePositions(Arguments arguments) {
    List<Long> positions = listPositions(arguments);
    if (positions.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "enum %s contains no values".formatted(arguments.getType(0).getSqlName()));
    }
    return positions;
  }

  private static List<Long> listPositions(Arguments arguments) {
    return requireNonNull(arguments.getType(0).findEnumType()).labels().stream()
        .filter(label -> !label.pending())
        .map(EnumType.Label::position)
        .toList();
  }
}
