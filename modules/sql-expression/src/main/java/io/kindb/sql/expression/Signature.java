package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.List;

/**
 * One overload of a function or operator. An operator's {@code name} is its symbol.
 *
 * @param isVariadic true if the last parameter repeats one or more times
 */
public record Signature(
    String name, SqlType returnType, List<SqlType> parameterTypes, boolean isVariadic) {
  public static Signature of(String name, SqlType returnType, SqlType... parameterTypes) {
    return new Signature(name, returnType, List.of(parameterTypes), false);
  }

  public static Signature ofVariadic(String name, SqlType returnType, SqlType... parameterTypes) {
    return new Signature(name, returnType, List.of(parameterTypes), true);
  }

  boolean acceptsArgumentCount(int argumentCount) {
    return isVariadic
        ? argumentCount >= parameterTypes.size()
        : argumentCount == parameterTypes.size();
  }

  SqlType getParameterType(int argumentIndex) {
    return parameterTypes.get(Math.min(argumentIndex, parameterTypes.size() - 1));
  }
}
