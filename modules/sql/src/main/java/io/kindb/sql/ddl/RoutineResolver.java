package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.CallResolver;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.PostgresList;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored function that a call means. The catalog is requested only for a name that is not
 * built in.
 */
public record RoutineResolver(
    FunctionRegistry functions, Supplier<Catalog> catalog, NameScope scope) {
  /** The calls that the binder treats as syntax. */
  private static final Set<String> KEYWORD_NAMES =
      Set.of("coalesce", "greatest", "least", "nullif", "grouping");

  /** A function with the converted arguments of a call, by the index of their input parameter. */
  public record Match(Routine routine, Map<Integer, BoundExpression> arguments) {}

  /**
   * Returns whether {@code name} is that of a function of KinDB or PostgreSQL, which no stored
   * function can have.
   */
  public boolean isBuiltIn(String name) {
    return KEYWORD_NAMES.contains(name)
        || functions.hasFunction(name)
        || PostgresList.FUNCTIONS.containsName(name)
        || ModifiedType.isTypeName(name);
  }

  /**
   * Returns whether {@code node} of a stored text calls {@code routine} or one of its overloads.
   */
  static boolean isStoredCall(Expression node, Routine routine) {
    return node instanceof Expression.FunctionCall call
        && call.name().name().equals(routine.name())
        && routine.namespace().schemaName().equals(call.name().schema());
  }

  /** Returns the functions that {@code name} can mean, in the order of the search path. */
  public List<Routine> listCandidates(QualifiedName name) {
    return isBuiltIn(name.name())
        ? List.of()
        : (name.schema() == null ? scope.searchPath() : List.of(name.schema()))
            .stream()
                .flatMap(
                    schemaName ->
                        catalog
                            .get()
                            .streamObjects(Routine.class)
                            .filter(
                                routine ->
                                    routine.name().equals(name.name())
                                        && routine.namespace().schemaName().equals(schemaName)))
                .toList();
  }

  /** Returns null if no stored function has the name of {@code call}. */
  public @Nullable Match findCall(Expression.FunctionCall call, ExpressionBinder binder) {
    List<Routine> candidates = listCandidates(call.name());
    if (candidates.isEmpty()) {
      String schemaName = call.name().schema();
      if (schemaName != null
          && !CatalogDraft.SYSTEM_SCHEMAS.contains(schemaName)
          && !catalog.get().hasNamespace(scope.getNamespace(schemaName))) {
        throw new SqlException(
            SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(schemaName));
      }
      return null;
    }
    List<BoundExpression> arguments =
        binder.bindAll(
            call.arguments().stream()
                .map(
                    argument ->
                        argument instanceof Expression.NamedArgument named
                            ? named.value()
                            : argument)
                .toList());
    var routinesBySignature = new LinkedHashMap<Signature, List<Routine>>();
    for (Routine routine : candidates) {
      List<Routine.Parameter> inputs = routine.listInputs();
      List<Integer> inputIndexes = findInputIndexes(inputs, call.arguments());
      if (inputIndexes != null) {
        List<SqlType> types =
            inputIndexes.stream()
                .map(inputs::get)
                .map(input -> RoutineTypes.getType(input.typeOid(), catalog))
                .toList();
        List<Routine> routines =
            routinesBySignature.computeIfAbsent(
                new Signature(call.name().toString(), SqlType.VOID, types, false),
                _ -> new ArrayList<>());
        // A schema hides the later ones.
        if (routines.isEmpty() || routines.getFirst().namespace().equals(routine.namespace())) {
          routines.add(routine);
        }
      }
    }
    Signature signature =
        CallResolver.chooseOverload(
            call.name().toString(),
            routinesBySignature.entrySet().stream()
                .flatMap(
                    entry -> Collections.nCopies(entry.getValue().size(), entry.getKey()).stream())
                .toList(),
            arguments.stream().map(BoundExpression::type).toList());
    Routine routine = requireNonNull(routinesBySignature.get(signature)).getFirst();
    List<Integer> inputIndexes =
        requireNonNull(findInputIndexes(routine.listInputs(), call.arguments()));
    var converted = new HashMap<Integer, BoundExpression>();
    for (int index = 0; index < arguments.size(); index++) {
      converted.put(
          inputIndexes.get(index),
          binder
              .getCoercer()
              .coerce(
                  arguments.get(index),
                  signature.parameterTypes().get(index),
                  CastContext.IMPLICIT));
    }
    return new Match(routine, converted);
  }

  /** Returns the type of the function's value, or of each of its rows. */
  public SqlType getResultType(Routine routine) {
    return RoutineTypes.getResultType(routine, catalog.get(), scope);
  }

  /** Returns the input of each argument, or null unless all other inputs have defaults. */
  private static @Nullable List<Integer> findInputIndexes(
      List<Routine.Parameter> inputs, List<Expression> arguments) {
    List<String> names = inputs.stream().map(Routine.Parameter::name).toList();
    var indexes = new ArrayList<Integer>();
    for (Expression argument : arguments) {
      int index =
          argument instanceof Expression.NamedArgument named
              ? names.indexOf(named.name())
              : indexes.size();
      if (index < 0 || index >= inputs.size() || indexes.contains(index)) {
        return null;
      }
      indexes.add(index);
    }
    return IntStream.range(0, inputs.size())
            .allMatch(
                index -> indexes.contains(index) || inputs.get(index).defaultExpression() != null)
        ? indexes
        : null;
  }
}
