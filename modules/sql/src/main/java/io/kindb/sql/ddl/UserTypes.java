package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.Domain;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.NamespaceEntry;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.UserType;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What enums and domains have in common. A statement's type names pass {@link #qualifyName}. After
 * that, and in stored text, a name without a schema is that of a built-in type or of one in {@code
 * public}.
 */
public final class UserTypes {
  private UserTypes() {}

  public static @Nullable UserType findType(Catalog catalog, NameScope scope, QualifiedName name) {
    return scope.findObject(
        name.schema(), namespace -> catalog.findUserType(namespace, name.name()));
  }

  /**
   * Returns the type that {@code name}, or its element type, refers to. {@code catalog} is that of
   * one database.
   */
  public static @Nullable UserType findType(Catalog catalog, NameScope scope, TypeName name) {
    return scope.findObject(
        name.qualifiedName() == null ? null : name.getSchemaName(),
        namespace -> {
          UserType type = catalog.findUserType(namespace, name.getLocalName());
          return type == null
                  && name.getLocalName().startsWith("_")
                  && catalog.findUserType(namespace, name.getLocalName().substring(1))
                      instanceof EnumType element
              ? element
              : type;
        });
  }

  /**
   * Returns {@code name} with the schema in which {@code scope} finds it, unless that is {@code
   * public}. Requests {@code catalog} only if no built-in type has the name.
   */
  public static TypeName qualifyName(Supplier<Catalog> catalog, NameScope scope, TypeName name) {
    if (name.qualifiedName() != null
        || ModifiedType.isTypeName(name.name())
        || scope.equals(scope.getStoredScope())) {
      return name;
    }
    UserType type = findType(catalog.get(), scope, name);
    if (type == null && findType(catalog.get(), scope.getStoredScope(), name) != null) {
      // The path lacks public, so the name must not find its type.
      return new TypeName(
          name.name(),
          new QualifiedName(NameScope.SYSTEM_SCHEMA_NAME, name.name()),
          name.modifiers(),
          name.array());
    }
    return type == null || type.userSchemaName() == null
        ? name
        : TypeName.createQualified(
            type.getNamespace().schemaName(), name.name(), name.modifiers(), name.array());
  }

  /** Applies {@link #qualifyName} to the casts of a statement's {@code expression}. */
  static Expression qualifyCasts(CatalogDraft draft, Expression expression) {
    return mapCasts(expression, name -> qualifyName(draft::getCatalog, draft.getScope(), name));
  }

  /**
   * Returns the stored {@code expression} in a form that a statement can have under any search
   * path.
   */
  static Expression qualifyStoredCasts(Expression expression) {
    return mapCasts(
        expression,
        name ->
            ModifiedType.isTypeName(name.name())
                ? name
                : TypeName.createQualified(
                    name.getSchemaName(), name.getLocalName(), name.modifiers(), name.array()));
  }

  /** As {@link #qualifyStoredCasts(Expression)}, for a stored {@code text}. */
  public static String qualifyStoredCasts(String text) {
    Expression expression = SqlParser.parseExpression(text);
    Expression qualified = qualifyStoredCasts(expression);
    return qualified.equals(expression) ? text : SqlFormatter.formatExpression(qualified);
  }

  private static Expression mapCasts(Expression expression, UnaryOperator<TypeName> mapping) {
    UnaryOperator<Expression> substitution =
        node -> {
          if (!(node instanceof Expression.Cast cast)) {
            return node;
          }
          TypeName name = mapping.apply(cast.type());
          if (name.getSchemaName().equals(NameScope.SYSTEM_SCHEMA_NAME)) {
            // The parser would drop that schema.
            throw new SqlException(
                SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist".formatted(name.name()));
          }
          return new Expression.Cast(cast.operand(), name);
        };
    return StoredExpressions.streamNodes(expression)
            .anyMatch(
                node ->
                    node instanceof Expression.Cast cast
                        && !mapping.apply(cast.type()).equals(cast.type()))
        ? SqlParser.parseExpression(SqlFormatter.formatExpression(expression, substitution))
        : expression;
  }

  static Stream<CatalogObject> streamTypes(Catalog catalog) {
    return catalog.objects().stream().filter(UserType.class::isInstance);
  }

  /**
   * Returns null unless {@code name} is that of a domain. Requests {@code catalog} only if no
   * built-in type has the name.
   */
  public static @Nullable Domain findDomain(
      Supplier<Catalog> catalog, NameScope scope, TypeName name) {
    checkSchemaExists(catalog, name.qualifiedName());
    Domain domain =
        SqlType.findByInternalName(name.name()) == null
                && findType(catalog.get(), scope, name) instanceof Domain found
            ? found
            : null;
    if (domain != null && name.array()) {
      throw SqlException.createUnsupported("an array of a domain");
    }
    if (domain != null && !name.modifiers().isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "type modifier is not allowed for type \"%s\"".formatted(name.name()));
    }
    return domain;
  }

  private static void checkSchemaExists(Supplier<Catalog> catalog, @Nullable QualifiedName name) {
    if (name != null
        && name.hasUserSchema()
        && catalog
            .get()
            .findObject(NamespaceEntry.class, Objects.requireNonNull(name.schema()))
            .isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(name.schema()));
    }
  }

  static void claimName(CatalogDraft draft, NamespaceKey namespace, String name) {
    draft.claimTypeName(CatalogRelation.qualifyName(namespace, name));
    if (!namespace.isPublic()) {
      draft.checkFeature(ClusterFeature.TYPES_IN_SCHEMAS, "a type outside the schema public");
    } else if (ModifiedType.isTypeName(name)) {
      throw SqlException.createUnsupported("a type that has the name of the built-in type " + name);
    }
  }

  /** Finds the target of ALTER or DROP. A built-in type hides a user's. */
  static @Nullable UserType findTarget(CatalogDraft draft, QualifiedName name) {
    return isBuiltIn(name) ? null : findType(draft.getCatalog(), draft.getScope(), name);
  }

  static boolean isBuiltIn(QualifiedName name) {
    return !name.hasUserSchema() && ModifiedType.isTypeName(name.name());
  }

  /**
   * Drops {@code type} and, under {@code cascade}, its {@code columns} and the other objects that
   * use it.
   */
  static void dropType(
      CatalogDraft draft,
      StoredExpressions expressions,
      UserType type,
      List<TableColumn> columns,
      boolean cascade) {
    draft.removeObject(type.id());
    new DropCommands(draft, cascade)
        .reportDependentColumns("type " + Identifiers.quoteIdentifier(type.name()), columns);
    columns.stream()
        .collect(
            Collectors.groupingBy(
                TableColumn::table,
                LinkedHashMap::new,
                Collectors.mapping(
                    dependent ->
                        (AlterAction)
                            new AlterAction.DropColumn(dependent.column().name(), true, true),
                    Collectors.toList())))
        .forEach(
            (table, actions) ->
                new TableCommands(draft, expressions)
                    .alterTable(
                        new DdlCommand.AlterTable(
                            CatalogRelation.qualifyName(table.namespace(), table.name()),
                            false,
                            actions)));
    new DropCommands(draft, cascade).dropTypeDependents(type);
  }
}
