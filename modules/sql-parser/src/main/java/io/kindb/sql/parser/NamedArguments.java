package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts the arguments of a built-in function in the order of its parameters. The binder does so for
 * a stored one.
 */
final class NamedArguments {
  /** {@code [name =>] value}. */
  record Argument(@Nullable String name, Expression value) {}

  /** The functions of KinDB whose parameters have names in PostgreSQL. */
  private static final Map<String, List<String>> PARAMETER_NAMES_BY_FUNCTION =
      Map.of(
          "jsonb_set", List.of("jsonb_in", "path", "replacement", "create_if_missing"),
          "make_date", List.of("year", "month", "day"),
          "pg_terminate_backend", List.of("pid", "timeout"));

  private NamedArguments() {}

  static List<Expression> orderArguments(
      SyntaxNode call, QualifiedName function, List<Argument> arguments) {
    if (arguments.stream().allMatch(argument -> argument.name == null)) {
      return arguments.stream().map(Argument::value).toList();
    }
    for (int index = 0; index < arguments.size(); index++) {
      checkNotation(call, arguments.subList(0, index), arguments.get(index));
    }
    List<String> parameterNames = PARAMETER_NAMES_BY_FUNCTION.get(function.toString());
    if (parameterNames == null) {
      return arguments.stream()
          .map(
              argument ->
                  argument.name == null
                      ? argument.value
                      : new Expression.NamedArgument(argument.name, argument.value))
          .toList();
    }
    if (arguments.size() > parameterNames.size()) {
      throw createUndefinedError(function, parameterNames);
    }
    SortedMap<Integer, Expression> valuesByIndex = new TreeMap<>();
    for (int index = 0; index < arguments.size(); index++) {
      String name = arguments.get(index).name;
      valuesByIndex.put(
          name == null ? index : parameterNames.indexOf(name), arguments.get(index).value);
    }
    if (valuesByIndex.size() != arguments.size()
        || valuesByIndex.firstKey() != 0
        || valuesByIndex.lastKey() != arguments.size() - 1) {
      throw createUndefinedError(function, parameterNames);
    }
    return List.copyOf(valuesByIndex.values());
  }

  private static SqlException createUndefinedError(
      QualifiedName function, List<String> parameterNames) {
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION,
        "function %s does not exist with these arguments; its parameters are %s"
            .formatted(function, String.join(", ", parameterNames)));
  }

  private static void checkNotation(SyntaxNode call, List<Argument> earlier, Argument argument) {
    if (argument.name == null && !earlier.isEmpty() && earlier.getLast().name != null) {
      throw call.createSyntaxError("positional argument cannot follow named argument");
    }
    if (argument.name != null
        && earlier.stream().anyMatch(other -> argument.name.equals(other.name))) {
      throw call.createSyntaxError(
          "argument name \"%s\" used more than once".formatted(argument.name));
    }
  }
}
