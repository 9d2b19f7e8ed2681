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

import io.kindb.sql.expression.BuiltinFunctions;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Defines the pg_catalog relations of the built-in scalar functions and casts. ActiveRecord
 * compares a column without regard to case only if they show that {@code lower} accepts its type.
 */
final class FunctionCatalogs {
  private record CastRow(SqlType source, SqlType target, CastContext context) {}

  private static final List<Signature> SIGNATURES =
      BuiltinFunctions.createRegistry().listScalarSignatures().stream()
          .filter(signature -> Character.isLetter(signature.name().charAt(0)))
          .toList();

  private FunctionCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(defineFunctions(), defineCasts());
  }

  static void register(FunctionRegistry registry) {
    addProperty(registry, "pg_function_is_visible", SqlType.BOOLEAN, _ -> true);
    addProperty(
        registry, "pg_get_function_result", TEXT, signature -> signature.returnType().getSqlName());
    addProperty(
        registry,
        "pg_get_function_arguments",
        TEXT,
        signature ->
            signature.parameterTypes().stream()
                .map(SqlType::getSqlName)
                .collect(Collectors.joining(", ")));
  }

  private static void addProperty(
      FunctionRegistry registry, String name, SqlType type, Function<Signature, Object> property) {
    registry.addImmutable(
        Signature.of(name, type, OID),
        arguments -> {
          long index = arguments.getLong(0) - Oids.FIRST_FUNCTION;
          return index >= 0 && index < SIGNATURES.size()
              ? property.apply(SIGNATURES.get((int) index))
              : null;
        });
  }

  private static RelationDefinition<?> defineFunctions() {
    return defineCatalog("pg_proc", _ -> IntStream.range(0, SIGNATURES.size()).boxed())
        .addColumn("oid", OID, index -> Oids.FIRST_FUNCTION + index)
        .addColumn("proname", NAME, index -> SIGNATURES.get(index).name())
        .addConstants(OID, Namespace.PG_CATALOG.oid(), "pronamespace")
        .addConstants(OID, 0, "prolang")
        .addConstants(INTERNAL_CHAR, "f", "prokind")
        .addColumn("prorettype", OID, index -> SIGNATURES.get(index).returnType().getOid())
        .addColumn(
            "proargtypes",
            OIDVECTOR,
            index -> SIGNATURES.get(index).parameterTypes().stream().map(SqlType::getOid).toList())
        .addConstants(OID_ARRAY, null, "proallargtypes")
        .addConstants(INTERNAL_CHAR_ARRAY, null, "proargmodes")
        .addConstants(TEXT_ARRAY, null, "proargnames")
        .addConstants(TEXT, "", "prosrc");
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
