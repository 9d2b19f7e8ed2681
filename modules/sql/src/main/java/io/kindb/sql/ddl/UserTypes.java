package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.Domain;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.NamespaceEntry;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What enums and domains have in common. All are in the schema {@code public}. */
public final class UserTypes {
  private UserTypes() {}

  /** {@code catalog} is that of one database. */
  public static @Nullable CatalogObject findType(Catalog catalog, String name) {
    return streamTypes(catalog).filter(type -> type.name().equals(name)).findFirst().orElse(null);
  }

  static Stream<CatalogObject> streamTypes(Catalog catalog) {
    return catalog.objects().stream()
        .filter(object -> object instanceof EnumType || object instanceof Domain);
  }

  /**
   * Returns null unless {@code name} is that of a domain. Requests {@code catalog} only if no
   * built-in type has the name.
   */
  public static @Nullable Domain findDomain(Supplier<Catalog> catalog, TypeName name) {
    checkSchemaExists(catalog, name.qualifiedName());
    Domain domain =
        SqlType.findByInternalName(name.name()) != null
            ? null
            : catalog.get().findObject(Domain.class, name.name()).orElse(null);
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

  static void claimName(CatalogDraft draft, String name) {
    draft.claimTypeName(new QualifiedName(NamespaceKey.PUBLIC_NAME, name));
    if (ModifiedType.isTypeName(name)) {
      throw SqlException.createUnsupported("a type that has the name of the built-in type " + name);
    }
  }

  /**
   * Drops {@code type} and, under {@code cascade}, its {@code columns} and the other objects that
   * use it.
   */
  static void dropType(
      CatalogDraft draft,
      StoredExpressions expressions,
      CatalogObject type,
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
    new DropCommands(draft, cascade).dropTypeDependents(type.name());
  }
}
