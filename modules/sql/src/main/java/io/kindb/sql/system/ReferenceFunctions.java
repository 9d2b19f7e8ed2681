package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.REGCLASS;
import static io.kindb.sql.type.SqlType.REGNAMESPACE;
import static io.kindb.sql.type.SqlType.REGPROC;
import static io.kindb.sql.type.SqlType.REGPROCEDURE;
import static io.kindb.sql.type.SqlType.REGROLE;
import static io.kindb.sql.type.SqlType.REGTYPE;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.ddl.UserTypes;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts names and OIDs to the {@code reg} types, such as {@code regclass}. */
final class ReferenceFunctions {
  /** Finds an object by a key, which is its OID or the text of its name. */
  private interface Lookup<K> {
    @Nullable ObjectReference findObject(K key, EvaluationContext context);
  }

  private ReferenceFunctions() {}

  static void register(FunctionRegistry registry) {
    addType(
        registry,
        REGCLASS,
        "relation",
        SqlState.UNDEFINED_TABLE,
        (text, context) ->
            describeRelation(
                RelationEntry.findByName(
                    context, Identifiers.parseQualifiedName(text, context.getDatabaseName())),
                context),
        (oid, context) -> describeRelation(RelationEntry.findByOid(context, oid), context));
    addType(
        registry,
        REGTYPE,
        "type",
        SqlState.UNDEFINED_OBJECT,
        (text, context) ->
            Optional.ofNullable(
                    UserTypes.findDomain(
                        context::getCatalog, context.getNameScope(), parseTypeName(text)))
                .map(domain -> DomainCatalogs.describeDomain(domain, context))
                .or(() -> PseudoType.findByName(text))
                .orElseGet(() -> describeType(findType(text, context), context)),
        (oid, context) ->
            Optional.ofNullable(
                    describeType(
                        SqlType.findByOid(
                            oid.intValue(), () -> context.getCatalog().listEnumTypes()),
                        context))
                .or(() -> TypeCatalogs.findOtherType(context, oid))
                .orElse(null));
    addListedType(
        registry,
        REGNAMESPACE,
        "schema",
        SqlState.INVALID_SCHEMA_NAME,
        context ->
            Namespace.streamNamespaces(context.getCatalog())
                .map(
                    namespace ->
                        new ObjectReference(
                            namespace.getOid(), Identifiers.quoteIdentifier(namespace.getName()))));
    addListedType(
        registry,
        REGROLE,
        "role",
        SqlState.UNDEFINED_OBJECT,
        context ->
            RoleCatalogs.streamRoles(context)
                .map(
                    role ->
                        new ObjectReference(role.id(), Identifiers.quoteIdentifier(role.name()))));
    addType(
        registry,
        REGPROC,
        "function",
        SqlState.UNDEFINED_FUNCTION,
        FunctionReferences::findByName,
        FunctionReferences::findNameByOid);
    addType(
        registry,
        REGPROCEDURE,
        "function",
        SqlState.UNDEFINED_FUNCTION,
        FunctionReferences::findBySignature,
        FunctionReferences::findSignatureByOid);
  }

  private static void addListedType(
      FunctionRegistry registry,
      SqlType type,
      String noun,
      SqlState undefinedState,
      Function<EvaluationContext, Stream<ObjectReference>> objects) {
    addType(
        registry,
        type,
        noun,
        undefinedState,
        (text, context) ->
            objects
                .apply(context)
                .filter(
                    object ->
                        object
                            .name()
                            .equals(
                                Identifiers.quoteIdentifier(
                                    Identifiers.parseQualifiedName(text).name())))
                .findFirst()
                .orElse(null),
        (oid, context) ->
            objects.apply(context).filter(object -> object.oid() == oid).findFirst().orElse(null));
  }

  /** Adds the casts from text and oid, and {@code to_reg...}, which returns null for no object. */
  private static void addType(
      FunctionRegistry registry,
      SqlType type,
      String noun,
      SqlState undefinedState,
      Lookup<String> byName,
      Lookup<Long> byOid) {
    String name = type.getInternalName();
    BiFunction<Long, EvaluationContext, ObjectReference> resolveOid =
        (oid, context) ->
            Objects.requireNonNullElse(
                byOid.findObject(oid, context), ObjectReference.createUnnamed(oid));
    registry.addStable(
        Signature.of(name, type, OID),
        arguments -> resolveOid.apply(arguments.getLong(0), arguments.getContext()));
    registry.addStable(
        Signature.of("to_" + name, type, TEXT),
        arguments -> byName.findObject(arguments.getText(0), arguments.getContext()));
    registry.addStable(
        Signature.of(name, type, TEXT),
        arguments -> {
          String text = arguments.getText(0);
          if (text.matches("[0-9]+")) {
            return resolveOid.apply(
                (Long) TypeCodec.of(OID).parseText(text, ZoneOffset.UTC), arguments.getContext());
          }
          ObjectReference object = byName.findObject(text, arguments.getContext());
          if (object == null) {
            checkMissingObject(type, text, arguments.getContext());
            throw new SqlException(
                undefinedState, "%s \"%s\" does not exist".formatted(noun, text));
          }
          return object;
        });
  }

  /** Throws if {@code text} found no object for another reason than its absence. */
  private static void checkMissingObject(SqlType type, String text, EvaluationContext context) {
    if (type == REGCLASS) {
      SystemRelations.refuseUnsupportedRelation(Identifiers.parseQualifiedName(text));
    } else if (type == REGTYPE) {
      ModifiedType.resolve(parseTypeName(text), List::of);
    } else if (type == REGPROC) {
      FunctionReferences.checkUnambiguous(text, context);
    }
  }

  private static TypeName parseTypeName(String text) {
    if (!(SqlParser.parseExpression("NULL::" + text) instanceof Cast(Literal _, TypeName name))) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid type name \"%s\"".formatted(text));
    }
    return name;
  }

  private static @Nullable SqlType findType(String text, EvaluationContext context) {
    TypeName name = parseTypeName(text);
    SqlType type =
        SqlType.findByName(
            UserTypes.qualifyName(context::getCatalog, context.getNameScope(), name),
            () -> context.getCatalog().listEnumTypes());
    return type != null && name.array() ? type.findArrayType() : type;
  }

  private static @Nullable ObjectReference describeRelation(
      @Nullable RelationEntry relation, EvaluationContext context) {
    return relation == null
        ? null
        : new ObjectReference(relation.oid(), relation.formatName(context));
  }

  private static @Nullable ObjectReference describeType(
      @Nullable SqlType type, EvaluationContext context) {
    return type == null
        ? null
        : new ObjectReference(
            type.getOid(), type.formatName(context.getNameScope(), context::getCatalog));
  }
}
