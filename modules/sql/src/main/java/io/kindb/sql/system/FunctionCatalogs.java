package io.kindb.sql.system;

import static io.kindb.sql.system.RelationDefinition.defineCatalog;
import static io.kindb.sql.type.SqlType.INTERNAL_CHAR;
import static io.kindb.sql.type.SqlType.INTERNAL_CHAR_ARRAY;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.OIDVECTOR;
import static io.kindb.sql.type.SqlType.OID_ARRAY;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Routine;
import io.kindb.sql.expression.Arguments;
import io.kindb.sql.expression.BuiltinFunctions;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defines the pg_catalog relations of functions and casts. ActiveRecord compares a column without
 * regard to case only if they show that {@code lower} accepts its type.
 */
final class FunctionCatalogs {
  private record CastRow(SqlType source, SqlType target, CastContext context) {}

  private record FunctionRow(Routine routine, long namespaceOid) {}

  private static final long SQL_LANGUAGE_OID = 14;
  private static final long PLPGSQL_LANGUAGE_OID = 13_100;
  private static final List<Routine> BUILT_IN_FUNCTIONS = describeBuiltInFunctions();

  private FunctionCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineFunctions(),
        defineCasts(),
        defineCatalog("pg_language", _ -> Stream.of(SQL_LANGUAGE_OID, PLPGSQL_LANGUAGE_OID))
            .addColumn("oid", OID, oid -> oid)
            .addColumn("lanname", NAME, oid -> oid == SQL_LANGUAGE_OID ? "sql" : "plpgsql"),
        InformationSchema.addUserObjectName(
                InformationSchema.defineView(
                    "routines", catalog -> catalog.streamObjects(Routine.class)),
                "routine",
                Routine::namespace,
                Routine::name)
            .addConstants(SqlType.VARCHAR, "FUNCTION", "routine_type")
            .addColumn("routine_definition", SqlType.VARCHAR, Routine::body)
            .addColumn(
                "external_language",
                SqlType.VARCHAR,
                routine -> routine.isSql() ? "SQL" : "PLPGSQL"));
  }

  static void register(FunctionRegistry registry) {
    registry.addStable(
        Signature.of("pg_function_is_visible", SqlType.BOOLEAN, OID),
        arguments ->
            findFunction(arguments)
                .map(routine -> FunctionReferences.isVisible(routine, arguments.getContext()))
                .orElse(null));
    addProperty(registry, "pg_get_function_result", RoutineDefinitions::formatResult);
    addProperty(
        registry,
        "pg_get_function_arguments",
        (catalog, routine) -> RoutineDefinitions.formatArguments(catalog, routine, true));
    addProperty(
        registry,
        "pg_get_function_identity_arguments",
        (catalog, routine) -> RoutineDefinitions.formatArguments(catalog, routine, false));
    addProperty(
        registry,
        "pg_get_functiondef",
        (catalog, routine) ->
            isBuiltIn(routine) ? null : RoutineDefinitions.formatFunction(catalog, routine));
  }

  private static void addProperty(
      FunctionRegistry registry,
      String name,
      BiFunction<Catalog, Routine, @Nullable String> property) {
    registry.addStable(
        Signature.of(name, TEXT, OID),
        arguments ->
            findFunction(arguments)
                .map(routine -> property.apply(arguments.getContext().getCatalog(), routine))
                .orElse(null));
  }

  private static Optional<Routine> findFunction(Arguments arguments) {
    return findFunction(arguments.getContext().getCatalog(), arguments.getLong(0));
  }

  static Optional<Routine> findFunction(Catalog catalog, long oid) {
    return streamFunctions(catalog).filter(routine -> routine.id() == oid).findFirst();
  }

  private static Stream<Routine> streamFunctions(Catalog catalog) {
    return Stream.concat(BUILT_IN_FUNCTIONS.stream(), catalog.streamObjects(Routine.class));
  }

  static boolean isBuiltIn(Routine routine) {
    return routine.namespace().schemaName().equals(NameScope.SYSTEM_SCHEMA_NAME);
  }

  private static List<Routine> describeBuiltInFunctions() {
    var routines = new ArrayList<Routine>();
    for (Signature signature : BuiltinFunctions.createRegistry().listScalarSignatures()) {
      if (Character.isLetter(signature.name().charAt(0))) {
        routines.add(
            new Routine(
                (int) Oids.FIRST_FUNCTION + routines.size(),
                new NamespaceKey(0, NameScope.SYSTEM_SCHEMA_NAME),
                signature.name(),
                signature.parameterTypes().stream()
                    .map(type -> new Routine.Parameter(Routine.Mode.IN, "", type.getOid(), null))
                    .toList(),
                signature.returnType().getOid(),
                "",
                false,
                false,
                Routine.Volatility.STABLE,
                false,
                false,
                List.of(),
                "",
                Routine.Access.NONE,
                List.of(),
                /* returnSchemaName= */ null));
      }
    }
    return List.copyOf(routines);
  }

  private static RelationDefinition<?> defineFunctions() {
    return defineCatalog(
            "pg_proc",
            catalog ->
                streamFunctions(catalog)
                    .map(
                        routine ->
                            new FunctionRow(
                                routine,
                                (isBuiltIn(routine)
                                        ? Namespace.PG_CATALOG
                                        : Namespace.resolveNamespace(catalog, routine.namespace()))
                                    .oid())))
        .addColumn("oid", OID, row -> row.routine.id())
        .addColumn("proname", NAME, row -> row.routine.name())
        .addColumn("pronamespace", OID, FunctionRow::namespaceOid)
        .addConstants(OID, Oids.ROLE, "proowner")
        .addColumn(
            "prolang",
            OID,
            row ->
                isBuiltIn(row.routine)
                    ? 0
                    : row.routine.isSql() ? SQL_LANGUAGE_OID : PLPGSQL_LANGUAGE_OID)
        .addConstants(INTERNAL_CHAR, "f", "prokind")
        .addColumn("prosecdef", SqlType.BOOLEAN, row -> row.routine.isSecurityDefiner())
        .addColumn(
            "proisstrict",
            SqlType.BOOLEAN,
            row -> isBuiltIn(row.routine) ? null : row.routine.isStrict())
        .addColumn("proretset", SqlType.BOOLEAN, row -> row.routine.returnsSet())
        .addColumn(
            "provolatile",
            INTERNAL_CHAR,
            row ->
                isBuiltIn(row.routine)
                    ? null
                    : row.routine.volatility().name().substring(0, 1).toLowerCase(Locale.ROOT))
        .addColumn("pronargs", SqlType.SMALLINT, row -> row.routine.listInputs().size())
        .addColumn("prorettype", OID, row -> row.routine.returnTypeOid())
        .addColumn("proargtypes", OIDVECTOR, row -> row.routine.listInputTypeOids())
        .addColumn(
            "proallargtypes",
            OID_ARRAY,
            row -> listIf(!row.routine.listOutputs().isEmpty(), row, Routine.Parameter::typeOid))
        .addColumn(
            "proargmodes",
            INTERNAL_CHAR_ARRAY,
            row ->
                listIf(
                    !row.routine.listOutputs().isEmpty(),
                    row,
                    parameter ->
                        parameter.mode() == Routine.Mode.INOUT
                            ? "b"
                            : parameter.mode().name().substring(0, 1).toLowerCase(Locale.ROOT)))
        .addColumn(
            "proargnames",
            TEXT_ARRAY,
            row ->
                listIf(
                    row.routine.parameters().stream()
                        .anyMatch(parameter -> !parameter.name().isEmpty()),
                    row,
                    Routine.Parameter::name))
        .addColumn("prosrc", TEXT, row -> row.routine.body());
  }

  private static @Nullable List<Object> listIf(
      boolean condition, FunctionRow row, Function<Routine.Parameter, Object> property) {
    return condition ? row.routine.parameters().stream().map(property).toList() : null;
  }

  private static RelationDefinition<?> defineCasts() {
    return defineCatalog("pg_cast", _ -> streamScalarTypes().flatMap(FunctionCatalogs::streamCasts))
        .addColumn("castsource", OID, cast -> cast.source().getOid())
        .addColumn("casttarget", OID, cast -> cast.target().getOid())
        .addColumn(
            "castcontext",
            INTERNAL_CHAR,
            cast ->
                switch (cast.context()) {
                  case IMPLICIT -> "i";
                  case ASSIGNMENT -> "a";
                  case EXPLICIT -> "e";
                });
  }

  /** As in PostgreSQL, omits the casts that only print or parse a value's text. */
  private static Stream<CastRow> streamCasts(SqlType source) {
    return streamScalarTypes()
        .filter(target -> target != source && isString(target) == isString(source))
        .flatMap(
            target ->
                Stream.ofNullable(TypeCoercer.findCastContext(source, target))
                    .map(context -> new CastRow(source, target, context)));
  }

  private static Stream<SqlType> streamScalarTypes() {
    return SqlType.streamTypes(List.of())
        .filter(
            type ->
                !type.isArray()
                    && type != SqlType.UNKNOWN
                    && type.getCategory() != TypeCategory.PSEUDO);
  }

  private static boolean isString(SqlType type) {
    return type.getCategory() == TypeCategory.STRING;
  }
}
