package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.NameScope;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.RoutineCommand;
import io.kindb.sql.ast.RoutineCommand.CreateFunction;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.parser.ProcedureParser;
import io.kindb.sql.parser.RoutineText;
import io.kindb.sql.type.PostgresList;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds CREATE, ALTER and DROP FUNCTION. {@link RoutineDependents} then adapts what depends on
 * them.
 */
record FunctionCommands(
    CatalogDraft draft, StoredExpressions expressions, EvaluationContext context) {
  private static final int MAX_PARAMETER_COUNT = 100;

  void applyCommand(RoutineCommand command, RoleCommands roles) {
    var triggers = new TriggerCommands(draft, expressions, createResolver());
    switch (command) {
      case CreateFunction create -> createFunction(create);
      case RoutineCommand.DropFunctions drop ->
          drop.functions().stream()
              .flatMap(function -> Stream.ofNullable(resolveFunction(function, drop.ifExists())))
              .toList()
              .forEach(routine -> draft.removeObject(routine.id()));
      case RoutineCommand.AlterFunction(
              RoutineCommand.Reference function,
              String newName,
              String ownerName) -> {
        Routine routine = requireNonNull(resolveFunction(function, /* ifExists= */ false));
        if (ownerName != null) {
          roles.checkNewOwner(ownerName);
        }
        if (newName != null) {
          Routine renamed = routine.withNames(newName, routine.returnTableName());
          checkNew(renamed, findSameSignature(renamed));
          draft.putObject(renamed);
        }
      }
      case RoutineCommand.CreateTrigger create -> triggers.createTrigger(create);
      case RoutineCommand.DropTrigger drop -> triggers.dropTrigger(drop);
      case RoutineCommand.RenameTrigger rename -> triggers.renameTrigger(rename);
    }
  }

  private RoutineResolver createResolver() {
    return new RoutineResolver(expressions.getFunctions(), draft::getCatalog, draft.getScope());
  }

  private void createFunction(CreateFunction create) {
    Routine created = bindFunction(create, 0);
    Routine existing = findSameSignature(created);
    checkNew(created, create.replaces() ? null : existing);
    if (existing != null) {
      checkReplacement(existing, created);
    }
    if (!"off".equals(context.findSetting("check_function_bodies"))) {
      ProcedureParser.parseBody(created.body(), created.isSql())
          .statements()
          .forEach(sql -> ProcedureParser.parseStatements(sql.text()));
    }
    draft.putObject(bindFunction(create, existing != null ? existing.id() : draft.allocateId()));
  }

  private Routine bindFunction(CreateFunction create, int routineId) {
    RoutineCommand.Options options = create.options();
    if (!options.language().matches("sql|plpgsql")) {
      throw SqlException.createUnsupported("a function in the language " + options.language());
    }
    ProcedureParser.checkLength(options.body());
    NamespaceKey namespace = draft.resolveNewNamespace(create.name());
    List<Routine.Parameter> parameters = bindParameters(create.parameters());
    TypeName returnType = create.returnType();
    Table returnTable =
        returnType == null
            ? null
            : RoutineTypes.findRowTable(returnType, draft::getCatalog, draft.getScope());
    String returnSchemaName =
        returnTable == null || returnTable.namespace().equals(namespace)
            ? null
            : returnTable.namespace().schemaName();
    if (returnSchemaName != null) {
      draft.checkFeature(
          ClusterFeature.TYPES_IN_SCHEMAS,
          "a function that returns the rows of a table in another schema");
    }
    int returnTypeOid =
        returnTable != null ? SqlType.RECORD.getOid() : resolveReturnType(returnType, parameters);
    boolean isSql = options.language().equals("sql");
    if (returnTypeOid == Routine.TRIGGER_TYPE_OID && (isSql || !parameters.isEmpty())) {
      throw createDefinitionError(
          "a trigger function must be in PL/pgSQL, and cannot have declared arguments");
    }
    RoutineText text = RoutineText.scanText(options.body());
    return new Routine(
        routineId,
        namespace,
        create.name().name(),
        parameters,
        returnTypeOid,
        returnTable == null ? "" : returnTable.name(),
        create.returnsSet(),
        isSql,
        Routine.Volatility.valueOf(options.volatility().toUpperCase(Locale.ROOT)),
        options.isStrict(),
        options.isSecurityDefiner(),
        options.settings().entrySet().stream()
            .flatMap(setting -> Stream.of(setting.getKey(), setting.getValue()))
            .toList(),
        options.body(),
        text.hasEffects()
            ? Routine.Access.EFFECTS
            : text.readsTables() ? Routine.Access.READS : Routine.Access.NONE,
        text.calledNames().stream().filter(name -> !createResolver().isBuiltIn(name)).toList(),
        returnSchemaName);
  }

  private List<Routine.Parameter> bindParameters(List<RoutineCommand.Parameter> parameters) {
    if (parameters.size() > MAX_PARAMETER_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_ARGUMENTS,
          "functions cannot have more than %d arguments".formatted(MAX_PARAMETER_COUNT));
    }
    var bound = new ArrayList<Routine.Parameter>();
    for (RoutineCommand.Parameter parameter : parameters) {
      if (RoutineTypes.findRowTable(parameter.type(), draft::getCatalog, draft.getScope()) != null
          || parameter.type().name().matches("record|void|trigger")) {
        throw SqlException.createUnsupported("a parameter of the type " + parameter.type().name());
      }
      int typeOid =
          RoutineTypes.resolveType(parameter.type(), draft::getCatalog, draft.getScope())
              .type()
              .getOid();
      String defaultText = parameter.defaultExpression();
      var next =
          new Routine.Parameter(
              Routine.Mode.valueOf(parameter.mode().toUpperCase(Locale.ROOT)),
              parameter.name(),
              typeOid,
              defaultText == null
                  ? null
                  : expressions.resolveConstants(
                      defaultText, expressions.createParameterProbe(typeOid)));
      checkParameter(next, bound);
      bound.add(next);
    }
    return bound;
  }

  private void checkParameter(Routine.Parameter parameter, List<Routine.Parameter> earlier) {
    if (!parameter.name().isEmpty()
        && earlier.stream()
            .anyMatch(
                other ->
                    other.name().equals(parameter.name())
                        && other.isInput() == parameter.isInput())) {
      throw createDefinitionError(
          "parameter name \"%s\" used more than once".formatted(parameter.name()));
    }
    if (parameter.defaultExpression() == null
        && parameter.isInput()
        && earlier.stream().anyMatch(other -> other.defaultExpression() != null)) {
      throw createDefinitionError(
          "input parameters after one with a default value must also have defaults");
    }
  }

  private int resolveReturnType(@Nullable TypeName name, List<Routine.Parameter> parameters) {
    List<Integer> outputOids =
        parameters.stream()
            .filter(parameter -> parameter.mode() != Routine.Mode.IN)
            .map(Routine.Parameter::typeOid)
            .toList();
    int impliedOid = outputOids.size() == 1 ? outputOids.getFirst() : SqlType.RECORD.getOid();
    int declaredOid =
        name == null
            ? impliedOid
            : name.name().equals("trigger")
                ? Routine.TRIGGER_TYPE_OID
                : RoutineTypes.resolveType(name, draft::getCatalog, draft.getScope())
                    .type()
                    .getOid();
    if (outputOids.isEmpty() ? name == null : declaredOid != impliedOid) {
      throw createDefinitionError(
          "function result type must be specified, and must match the OUT parameters");
    }
    return declaredOid;
  }

  private @Nullable Routine findSameSignature(Routine routine) {
    return createResolver()
        .listCandidates(CatalogRelation.qualifyName(routine.namespace(), routine.name()))
        .stream()
        .filter(other -> other.listInputTypeOids().equals(routine.listInputTypeOids()))
        .findFirst()
        .orElse(null);
  }

  private void checkNew(Routine routine, @Nullable Routine existing) {
    if (createResolver().isBuiltIn(routine.name())) {
      throw SqlException.createUnsupported(
          "a function with the name of the built-in function or type " + routine.name());
    }
    if (existing != null) {
      throw new SqlException(
          SqlState.DUPLICATE_FUNCTION,
          "function \"%s\" already exists with same argument types".formatted(routine.name()));
    }
  }

  private static void checkReplacement(Routine existing, Routine routine) {
    if (existing.returnTypeOid() != routine.returnTypeOid()
        || existing.returnsSet() != routine.returnsSet()
        || !existing.returnTableName().equals(routine.returnTableName())
        || !existing.getReturnNamespace().equals(routine.getReturnNamespace())
        || (existing.listOutputs().size() > 1
            && !existing.listOutputs().equals(routine.listOutputs()))) {
      throw createDefinitionError("cannot change return type of existing function");
    }
    for (int index = 0; index < existing.listInputs().size(); index++) {
      Routine.Parameter old = existing.listInputs().get(index);
      Routine.Parameter parameter = routine.listInputs().get(index);
      if (!old.name().isEmpty() && !old.name().equals(parameter.name())) {
        throw createDefinitionError(
            "cannot change name of input parameter \"%s\"".formatted(old.name()));
      }
      if (old.defaultExpression() != null && parameter.defaultExpression() == null) {
        throw createDefinitionError("cannot remove parameter defaults from existing function");
      }
    }
  }

  @Nullable Routine resolveFunction(RoutineCommand.Reference reference, boolean ifExists) {
    QualifiedName name = reference.name();
    if (PostgresList.FUNCTIONS.containsName(name.name())
        && (name.schema() == null || name.schema().equals(NameScope.SYSTEM_SCHEMA_NAME))) {
      throw SqlException.createUnsupported(
          "DROP or ALTER FUNCTION with the name of a built-in function");
    }
    List<Routine> matches = createResolver().listCandidates(name);
    if (reference.parameters() != null && !matches.isEmpty()) {
      List<Integer> typeOids =
          bindParameters(reference.parameters()).stream()
              .filter(Routine.Parameter::isInput)
              .map(Routine.Parameter::typeOid)
              .toList();
      matches =
          matches.stream().filter(routine -> routine.listInputTypeOids().equals(typeOids)).toList();
    }
    if (matches.isEmpty()) {
      draft.skipMissingObject(
          name,
          ifExists,
          new SqlException(
              SqlState.UNDEFINED_FUNCTION, "function %s does not exist".formatted(name)));
      return null;
    }
    if (matches.stream().map(Routine::listInputTypeOids).distinct().count() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION, "function name \"%s\" is not unique".formatted(name));
    }
    return matches.getFirst();
  }

  private static SqlException createDefinitionError(String message) {
    return new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, message);
  }
}
