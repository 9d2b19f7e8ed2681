package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The functions, operators and aggregates that do not depend on the catalog. */
public final class BuiltinFunctions {
  private BuiltinFunctions() {}

  /** Returns a new registry that holds the built-in functions and may be extended. */
  public static FunctionRegistry createRegistry() {
    var registry = new FunctionRegistry();
    ArithmeticOperators.register(registry);
    MathFunctions.register(registry);
    StringFunctions.register(registry);
    LikePatterns.register(registry);
    RegexFunctions.register(registry);
    BinaryFunctions.register(registry);
    HashFunctions.register(registry);
    UuidFunctions.register(registry);
    InetFunctions.register(registry);
    TextSearchFunctions.register(registry);
    TrigramFunctions.register(registry);
    FormatFunction.register(registry);
    NumberTemplate.register(registry);
    TimestampTemplate.register(registry);
    TimestampTemplateParser.register(registry);
    registry.addStable(
        Signature.of("unaccent", SqlType.TEXT, SqlType.TEXT), AccentRemoval::removeAccents);
    AgeFunction.register(registry);
    DateTimeFunctions.register(registry);
    DateTimeFields.register(registry);
    TimeFunctions.register(registry);
    ArrayFunctions.register(registry);
    EnumFunctions.register(registry);
    JsonAccessors.register(registry);
    JsonConstructors.register(registry);
    JsonFunctions.register(registry);
    SessionFunctions.register(registry);
    Aggregates.register(registry);
    registerNullCount(registry, "num_nulls", Objects::isNull);
    registerNullCount(registry, "num_nonnulls", Objects::nonNull);
    return registry;
  }

  private static void registerNullCount(
      FunctionRegistry registry, String name, Predicate<@Nullable Object> filter) {
    registry.addImmutableNullAccepting(
        Signature.ofVariadic(name, SqlType.INTEGER, SqlType.ANY),
        arguments -> arguments.getValues().stream().filter(filter).count());
  }
}
