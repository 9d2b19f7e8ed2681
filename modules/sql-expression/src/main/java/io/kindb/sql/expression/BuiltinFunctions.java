package io.kindb.sql.expression;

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
    return registry;
  }
}
