package io.kindb.sql.expression;

/** The functions, operators and aggregates that do not depend on the catalog. */
public final class BuiltinFunctions {
  private BuiltinFunctions() {}

  /** Returns a new registry that holds the built-in functions and may be extended. */
  public static FunctionRegistry createRegistry() {
    var registry = new FunctionRegistry();
    ArithmeticOperators.register(registry);
    Aggregates.register(registry);
    return registry;
  }
}
