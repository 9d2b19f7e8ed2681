package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import io.kindb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among the overloads of a function or operator, by the rules in the "Type Conversion"
 * chapter of PostgreSQL's manual. Each step keeps the best candidates of the step before.
 */
final class OverloadResolver {
  private final List<SqlType> argumentTypes;
  private List<Signature> candidates;

  private OverloadResolver(List<Signature> overloads, List<SqlType> argumentTypes) {
    this.argumentTypes = argumentTypes;
    candidates =
        overloads.stream().filter(signature -> acceptsTypes(signature, argumentTypes)).toList();
  }

  /** Returns the best overloads: none if no overload applies, several if the call is ambiguous. */
  static List<Signature> findBestOverloads(
      List<Signature> overloads, List<SqlType> argumentTypes, boolean isOperator) {
    var resolver =
        new OverloadResolver(
            overloads, argumentTypes.stream().map(SqlType::getDeclaredType).toList());
    if (isOperator) {
      List<SqlType> assumedTypes = resolver.assumeKnownType();
      resolver.keepIfAny(signature -> signature.parameterTypes().equals(assumedTypes));
    }
    resolver.keepMostMatches((argument, parameter) -> argument == parameter);
    resolver.keepMostMatches(
        (argument, parameter) ->
            argument == parameter
                || (parameter.isPreferred() && parameter.getCategory() == argument.getCategory()));
    for (int index = 0; index < argumentTypes.size(); index++) {
      if (argumentTypes.get(index) == SqlType.UNKNOWN) {
        resolver.chooseCategory(index);
      }
    }
    List<SqlType> assumedTypes = resolver.assumeKnownType();
    resolver.keepIfAny(signature -> acceptsTypes(signature, assumedTypes));
    return resolver.candidates;
  }

  /** Returns the type that {@code anyelement} stands for in a call, or null if there is none. */
  static @Nullable SqlType findElementType(Signature signature, List<SqlType> argumentTypes) {
    var elementTypes = new ArrayList<SqlType>();
    for (int index = 0; index < argumentTypes.size(); index++) {
      SqlType argument = argumentTypes.get(index);
      if (signature.getParameterType(index) == SqlType.ANY_ELEMENT
          || signature.getParameterType(index) == SqlType.ANY_ENUM) {
        elementTypes.add(argument);
      } else if (signature.getParameterType(index) == SqlType.ANY_ARRAY && argument.isArray()) {
        elementTypes.add(argument.getElementType());
      }
    }
    SqlType type = TypeCoercer.findCommonType(elementTypes);
    return type != null
            && type.getKind() != TypeKind.ENUM
            && signature.parameterTypes().contains(SqlType.ANY_ENUM)
        ? null
        : type;
  }

  static boolean acceptsTypes(Signature signature, List<SqlType> types) {
    return signature.acceptsArgumentCount(types.size())
        && IntStream.range(0, types.size())
            .allMatch(index -> acceptsType(signature.getParameterType(index), types.get(index)))
        && findElementType(signature, types) != null;
  }

  private static boolean acceptsType(SqlType parameter, SqlType argument) {
    return switch (parameter.getKind()) {
      case ANY, ANY_ELEMENT -> true;
      case ANY_ENUM -> argument.getKind() == TypeKind.ENUM || argument == SqlType.UNKNOWN;
      case RECORD -> argument.isRow();
      case ANY_NON_ARRAY -> !argument.isArray();
      case ANY_ARRAY -> argument.isArray() || argument == SqlType.UNKNOWN;
      default -> Casts.isImplicit(argument, parameter);
    };
  }

  /** If all known arguments have one type, assumes that the unknown ones have it too. */
  private List<SqlType> assumeKnownType() {
    List<SqlType> knownTypes =
        argumentTypes.stream().filter(type -> type != SqlType.UNKNOWN).distinct().toList();
    return knownTypes.size() == 1
        ? Collections.nCopies(argumentTypes.size(), knownTypes.getFirst())
        : argumentTypes;
  }

  private void keepMostMatches(BiPredicate<SqlType, SqlType> matchesParameter) {
    ToLongFunction<Signature> countMatches =
        signature ->
            IntStream.range(0, argumentTypes.size())
                .filter(
                    index ->
                        matchesParameter.test(
                            argumentTypes.get(index), signature.getParameterType(index)))
                .count();
    long maxCount = candidates.stream().mapToLong(countMatches).max().orElse(0);
    keepIfAny(signature -> countMatches.applyAsLong(signature) == maxCount);
  }

  /** An unknown argument favors the string category, and then a category's preferred type. */
  private void chooseCategory(int index) {
    keepIfAny(signature -> signature.getParameterType(index).getCategory() == TypeCategory.STRING);
    if (candidates.stream()
            .map(signature -> signature.getParameterType(index).getCategory())
            .distinct()
            .count()
        == 1) {
      keepIfAny(signature -> signature.getParameterType(index).isPreferred());
    }
  }

  private void keepIfAny(Predicate<Signature> predicate) {
    List<Signature> matching = candidates.stream().filter(predicate).toList();
    if (!matching.isEmpty()) {
      candidates = matching;
    }
  }
}
