package io.kindb.sql.expression;

import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The functions, operators and aggregates by name. It is filled at startup and only read
 * afterwards, so event loops can share it.
 *
 * <p>A cast to a {@code reg} type calls the function that has the type's name, such as {@code
 * regclass(text)} or {@code regclass(oid)}.
 */
public final class FunctionRegistry {

  private final Map<String, List<ScalarFunction>> scalarFunctions = new HashMap<>();
  private final Map<String, List<AggregateFunction>> aggregates = new HashMap<>();
  private final Map<String, List<SetFunction>> setFunctions = new HashMap<>();

  public void add(ScalarFunction function) {
    addOverload(scalarFunctions, function.signature(), function);
  }

  /** Adds a strict, immutable function. */
  public void addImmutable(Signature signature, ScalarFunction.Body body) {
    add(new ScalarFunction(signature, Volatility.IMMUTABLE, true, body));
  }

  /** Adds a strict function that reads the evaluation context. */
  public void addStable(Signature signature, ScalarFunction.Body body) {
    add(new ScalarFunction(signature, Volatility.STABLE, true, body));
  }

  /** Adds a strict function that reads the time zone only for a {@code timestamptz} argument. */
  void addTemporal(Signature signature, ScalarFunction.Body body) {
    boolean isZoned = signature.parameterTypes().contains(SqlType.TIMESTAMPTZ);
    add(
        new ScalarFunction(
            signature, isZoned ? Volatility.STABLE : Volatility.IMMUTABLE, true, body));
  }

  /** Adds a strict function that is evaluated anew for each row. */
  public void addVolatile(Signature signature, ScalarFunction.Body body) {
    add(new ScalarFunction(signature, Volatility.VOLATILE, true, body));
  }

  /** Adds a function that receives null arguments and may read the evaluation context. */
  public void addNullAccepting(Signature signature, ScalarFunction.Body body) {
    add(new ScalarFunction(signature, Volatility.STABLE, false, body));
  }

  /** Adds an immutable function that receives null arguments. */
  void addImmutableNullAccepting(Signature signature, ScalarFunction.Body body) {
    add(new ScalarFunction(signature, Volatility.IMMUTABLE, false, body));
  }

  public void addAggregate(Signature signature, Function<List<SqlType>, Accumulator> factory) {
    addFormattingAggregate(signature, (types, _) -> factory.apply(types));
  }

  /** Adds an aggregate that prints its inputs in the session's style. */
  void addFormattingAggregate(
      Signature signature, BiFunction<List<SqlType>, OutputStyle, Accumulator> factory) {
    addOverload(aggregates, signature, new AggregateFunction(signature, factory));
  }

  public void addSetFunction(Signature signature, Function<Arguments, Iterator<?>> body) {
    addOverload(setFunctions, signature, new SetFunction(signature, body));
  }

  /** Returns the overloads of all scalar functions and operators, ordered by name. */
  public List<Signature> listScalarSignatures() {
    return new TreeMap<>(scalarFunctions)
        .values().stream().flatMap(List::stream).map(ScalarFunction::signature).toList();
  }

  public boolean hasFunction(String name) {
    return scalarFunctions.containsKey(name) || isAggregate(name) || isSetFunction(name);
  }

  public boolean isAggregate(String name) {
    return aggregates.containsKey(name);
  }

  public boolean isVolatile(String name) {
    return getScalarFunctions(name).stream()
        .anyMatch(function -> function.volatility() == Volatility.VOLATILE);
  }

  public boolean isSetFunction(String name) {
    return setFunctions.containsKey(name);
  }

  List<ScalarFunction> getScalarFunctions(String name) {
    return scalarFunctions.getOrDefault(name, List.of());
  }

  List<AggregateFunction> getAggregates(String name) {
    return aggregates.getOrDefault(name, List.of());
  }

  List<SetFunction> getSetFunctions(String name) {
    return setFunctions.getOrDefault(name, List.of());
  }

  private static <T> void addOverload(
      Map<String, List<T>> overloads, Signature signature, T function) {
    overloads.computeIfAbsent(signature.name(), _ -> new ArrayList<>()).add(function);
  }
}
