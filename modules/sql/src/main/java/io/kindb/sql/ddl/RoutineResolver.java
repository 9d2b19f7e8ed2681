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
import java.util.LinkedHashMap;
import java.util.List;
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

  /** A function with the converted arguments of a call, which omit those that have defaults. */
  public record Match(Routine routine, List<BoundExpression> arguments, SqlType resultType) {}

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
    List<BoundExpression> arguments = binder.bindAll(call.arguments());
    var routinesBySignature = new LinkedHashMap<Signature, List<Routine>>();
    for (Routine routine : candidates) {
      List<Routine.Parameter> inputs = routine.listInputs();
      if (inputs.size() == arguments.size()
          || (inputs.size() > arguments.size()
              && inputs.get(arguments.size()).defaultExpression() != null)) {
        List<SqlType> types =
            inputs.subList(0, arguments.size()).stream()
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
    return new Match(
        routine,
        IntStream.range(0, arguments.size())
            .mapToObj(
                index ->
                    binder
                        .getCoercer()
                        .coerce(
                            arguments.get(index),
                            signature.parameterTypes().get(index),
                            CastContext.IMPLICIT))
            .toList(),
        RoutineTypes.getResultType(routine, catalog.get(), scope));
  }
}
