package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.UserType;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves the types of the parameters, results and variables of functions. */
public final class RoutineTypes {
  private RoutineTypes() {}

  public static SqlType getType(int typeOid, Supplier<Catalog> catalog) {
    return SqlType.fromOid(typeOid, () -> catalog.get().listEnumTypes());
  }

  public static ModifiedType resolveType(
      TypeName name, Supplier<Catalog> catalog, NameScope scope) {
    if (UserTypes.findDomain(catalog, scope, name) != null) {
      throw SqlException.createUnsupported("the domain " + name.name() + " in a function");
    }
    ModifiedType type =
        ModifiedType.resolve(
            UserTypes.qualifyName(catalog, scope, name), () -> catalog.get().listEnumTypes());
    if (type.type().getCategory() == TypeCategory.PSEUDO
        && type.type() != SqlType.VOID
        && type.type() != SqlType.RECORD) {
      throw SqlException.createUnsupported("the type " + name.name() + " in a function");
    }
    return type;
  }

  /** Returns the table whose row type {@code name} is, or null. */
  public static @Nullable Table findRowTable(
      TypeName name, Supplier<Catalog> catalog, NameScope scope) {
    if (name.qualifiedName() == null && ModifiedType.isTypeName(name.name())) {
      return null;
    }
    // An enum or a domain hides the tables of later schemas.
    Object type =
        scope.<Object>findObject(
            name.qualifiedName() == null ? null : name.getSchemaName(),
            namespace -> {
              UserType userType = catalog.get().findUserType(namespace, name.getLocalName());
              return userType != null
                  ? userType
                  : findTable(
                      catalog.get(),
                      scope,
                      CatalogRelation.qualifyName(namespace, name.getLocalName()));
            });
    Table table = type instanceof Table found ? found : null;
    if (table != null && name.array()) {
      throw SqlException.createUnsupported("an array of the row type " + name.name());
    }
    return table;
  }

  public static Table resolveTable(Catalog catalog, NameScope scope, QualifiedName name) {
    Table table = findTable(catalog, scope, name);
    if (table == null) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
    }
    return table;
  }

  /** Returns the table whose rows {@code routine} returns. */
  public static Table resolveReturnTable(Routine routine, Catalog catalog, NameScope scope) {
    return resolveTable(
        catalog,
        scope,
        CatalogRelation.qualifyName(routine.getReturnNamespace(), routine.returnTableName()));
  }

  public static @Nullable Table findTable(Catalog catalog, NameScope scope, QualifiedName name) {
    return CatalogRelation.findRelation(catalog, scope, name)
            instanceof CatalogRelation.OfTable(Table table)
        ? table
        : null;
  }

  public static SqlType createRowType(Table table) {
    return SqlType.ofRow(
        table.columns().stream()
            .filter(Column::isVisible)
            .map(column -> new SqlType.Field(column.name(), SqlType.of(column.type())))
            .toList());
  }

  /** Returns whether each call declares the fields of the function's rows. */
  public static boolean returnsAnyRecord(Routine routine) {
    return routine.returnTypeOid() == SqlType.RECORD.getOid()
        && routine.returnTableName().isEmpty()
        && routine.listOutputs().isEmpty();
  }

  /** Returns the type of the function's value, or of each of its rows. */
  static SqlType getResultType(Routine routine, Catalog catalog, NameScope scope) {
    if (routine.returnTypeOid() == Routine.TRIGGER_TYPE_OID) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers");
    }
    if (!routine.returnTableName().isEmpty()) {
      return createRowType(resolveReturnTable(routine, catalog, scope));
    }
    List<Routine.Parameter> outputs = routine.listOutputs();
    if (outputs.size() > 1) {
      return SqlType.ofRow(
          IntStream.range(0, outputs.size())
              .mapToObj(
                  index ->
                      new SqlType.Field(
                          outputs.get(index).name().isEmpty()
                              ? "column" + (index + 1)
                              : outputs.get(index).name(),
                          getType(outputs.get(index).typeOid(), () -> catalog)))
              .toList());
    }
    if (returnsAnyRecord(routine)) {
      throw SqlException.createUnsupported(
          "a call of a function that returns record without a column definition list");
    }
    return getType(routine.returnTypeOid(), () -> catalog);
  }

  /** Returns the name with the types of the input parameters, as errors give it. */
  public static String formatSignature(Routine routine, Catalog catalog) {
    return routine.listInputTypeOids().stream()
        .map(oid -> getType(oid, () -> catalog).getSqlName())
        .collect(Collectors.joining(",", Identifiers.quoteIdentifier(routine.name()) + "(", ")"));
  }
}
