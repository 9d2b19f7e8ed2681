package io.kindb.sql.system;

import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.RoutineCommand;
import io.kindb.sql.ddl.RoutineResolver;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.expression.BuiltinFunctions;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the functions that values of {@code regproc} and {@code regprocedure} mean. */
final class FunctionReferences {
  /** The only function that pg_type names. Drivers recognize an array type by it. */
  private static final ObjectReference ARRAY_INPUT = new ObjectReference(750, "array_in");

  private static final ObjectReference ARRAY_INPUT_SIGNATURE =
      new ObjectReference(ARRAY_INPUT.oid(), "array_in(cstring,oid,integer)");

  private static final FunctionRegistry BUILT_IN_FUNCTIONS = BuiltinFunctions.createRegistry();

  private FunctionReferences() {}

  static ObjectReference getInputFunction(SqlType type) {
    return type.getInternalName().startsWith("_") ? ARRAY_INPUT : ObjectReference.createUnnamed(0);
  }

  /** Returns null unless exactly one function has the name. */
  static @Nullable ObjectReference findByName(String text, EvaluationContext context) {
    QualifiedName name = Identifiers.parseQualifiedName(text, context.getDatabaseName());
    if (name.name().equals(ARRAY_INPUT.name())) {
      return ARRAY_INPUT;
    }
    List<Routine> routines = listVisibleFunctions(name, context);
    return routines.size() == 1 ? describeName(routines.getFirst(), context) : null;
  }

  static void checkUnambiguous(String text, EvaluationContext context) {
    if (listVisibleFunctions(
                Identifiers.parseQualifiedName(text, context.getDatabaseName()), context)
            .size()
        > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION, "more than one function named \"%s\"".formatted(text));
    }
  }

  static @Nullable ObjectReference findBySignature(String text, EvaluationContext context) {
    if (text.replace(" ", "").equals(ARRAY_INPUT_SIGNATURE.name())) {
      return ARRAY_INPUT_SIGNATURE;
    }
    RoutineCommand.Reference reference = SqlParser.parseFunctionSignature(text);
    if (reference.parameters() == null) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "expected a left parenthesis");
    }
    List<Integer> typeOids =
        reference.parameters().stream()
            .map(
                input ->
                    RoutineTypes.resolveType(
                            input.type(), context::getCatalog, context.getNameScope())
                        .type()
                        .getOid())
            .toList();
    return listVisibleFunctions(reference.name(), context).stream()
        .filter(routine -> routine.listInputTypeOids().equals(typeOids))
        .map(routine -> describeSignature(routine, context))
        .findFirst()
        .orElse(null);
  }

  static @Nullable ObjectReference findNameByOid(long oid, EvaluationContext context) {
    return FunctionCatalogs.findFunction(context.getCatalog(), oid)
        .map(routine -> describeName(routine, context))
        .orElse(oid == ARRAY_INPUT.oid() ? ARRAY_INPUT : null);
  }

  static @Nullable ObjectReference findSignatureByOid(long oid, EvaluationContext context) {
    return FunctionCatalogs.findFunction(context.getCatalog(), oid)
        .map(routine -> describeSignature(routine, context))
        .orElse(oid == ARRAY_INPUT.oid() ? ARRAY_INPUT_SIGNATURE : null);
  }

  /**
   * Returns whether the name and the argument types of {@code routine} find it without a schema.
   */
  static boolean isVisible(Routine routine, EvaluationContext context) {
    return FunctionCatalogs.isBuiltIn(routine)
        || listVisibleFunctions(QualifiedName.of(routine.name()), context).contains(routine);
  }

  /** Omits a function that one with equal argument types in an earlier schema hides. */
  private static List<Routine> listVisibleFunctions(QualifiedName name, EvaluationContext context) {
    var resolver =
        new RoutineResolver(BUILT_IN_FUNCTIONS, context::getCatalog, context.getNameScope());
    // PostgreSQL has other overloads of most built-in functions, so no answer would be its own.
    if (resolver.isBuiltIn(name.name())) {
      throw SqlException.createUnsupported("a reference to the built-in function " + name.name());
    }
    var signatures = new HashSet<List<Integer>>();
    return resolver.listCandidates(name).stream()
        .filter(routine -> signatures.add(routine.listInputTypeOids()))
        .toList();
  }

  private static ObjectReference describeName(Routine routine, EvaluationContext context) {
    boolean needsNoSchema =
        FunctionCatalogs.isBuiltIn(routine)
            || listVisibleFunctions(QualifiedName.of(routine.name()), context)
                .equals(List.of(routine));
    return new ObjectReference(routine.id(), formatName(routine, needsNoSchema));
  }

  private static ObjectReference describeSignature(Routine routine, EvaluationContext context) {
    return new ObjectReference(
        routine.id(),
        routine.listInputTypeOids().stream()
            .map(oid -> RoutineTypes.getType(oid, context::getCatalog).getSqlName())
            .collect(
                Collectors.joining(
                    ",", formatName(routine, isVisible(routine, context)) + "(", ")")));
  }

  private static String formatName(Routine routine, boolean needsNoSchema) {
    return needsNoSchema
        ? Identifiers.quoteIdentifier(routine.name())
        : RoutineDefinitions.formatName(routine.namespace(), routine.name());
  }
}
