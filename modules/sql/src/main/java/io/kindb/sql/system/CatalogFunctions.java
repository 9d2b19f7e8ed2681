package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.OIDVECTOR;
import static io.kindb.sql.type.SqlType.REGCLASS;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.Role;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ddl.CatalogConstraint;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.ddl.ChangedExpressions;
import io.kindb.sql.ddl.DefinitionFormatter;
import io.kindb.sql.ddl.DumpMarkers;
import io.kindb.sql.ddl.TableColumn;
import io.kindb.sql.expression.Arguments;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions that describe catalog objects. Most return NULL for an unknown OID. */
public final class CatalogFunctions {
  private static final CatalogIndex<CatalogConstraint> CONSTRAINTS_BY_OID =
      new CatalogIndex<>(
          CatalogConstraint::streamConstraints,
          constraint -> (long) Oids.getConstraintOid(constraint));

  private CatalogFunctions() {}

  public static void register(FunctionRegistry registry) {
    ReferenceFunctions.register(registry);
    ExpandedArrays.register(registry);
    PublicationCatalogs.register(registry);
    RoleCatalogs.register(registry);
    FunctionCatalogs.register(registry);
    TriggerCatalogs.register(registry);
    ViewCatalogs.register(registry);
    CommentCatalogs.register(registry);
    registerDefinitions(registry);
    registerProperties(registry);
    registerAbsentFeatures(registry);
    registerSizes(registry);
  }

  private static void registerDefinitions(FunctionRegistry registry) {
    registry.addNullAccepting(
        Signature.of("format_type", TEXT, OID, INTEGER), CatalogFunctions::formatType);
    registry.addStable(
        Signature.of("oidvectortypes", TEXT, OIDVECTOR),
        arguments ->
            ((List<?>) arguments.getValue(0))
                .stream()
                    .map(oid -> formatType(arguments.getContext(), (Long) oid))
                    .collect(Collectors.joining(", ")));
    registry.addImmutable(
        Signature.of("pg_get_expr", TEXT, TEXT, OID), arguments -> arguments.getText(0));
    registry.addImmutable(
        Signature.of("pg_get_expr", TEXT, TEXT, OID, BOOLEAN), arguments -> arguments.getText(0));
    registry.addStable(
        Signature.of("pg_get_constraintdef", TEXT, OID),
        arguments -> formatConstraint(arguments, false));
    registry.addStable(
        Signature.of("pg_get_constraintdef", TEXT, OID, BOOLEAN),
        arguments -> formatConstraint(arguments, arguments.getBoolean(1)));
    registry.addStable(
        Signature.of("pg_get_indexdef", TEXT, OID), arguments -> formatIndex(arguments, 0, false));
    registry.addStable(
        Signature.of("pg_get_indexdef", TEXT, OID, INTEGER, BOOLEAN),
        arguments -> formatIndex(arguments, arguments.getInt(1), arguments.getBoolean(2)));
    registry.addStable(
        Signature.of("pg_get_serial_sequence", TEXT, TEXT, TEXT),
        CatalogFunctions::findOwnedSequence);
  }

  private static void registerProperties(FunctionRegistry registry) {
    registry.addStable(
        Signature.of("pg_get_userbyid", NAME, OID),
        arguments ->
            RoleCatalogs.streamRoles(arguments.getContext())
                .filter(role -> role.id() == arguments.getLong(0))
                .map(Role::name)
                .findAny()
                .orElse("unknown (OID=%d)".formatted(arguments.getLong(0))));
    registry.addStable(
        Signature.of("pg_table_is_visible", BOOLEAN, OID), CatalogFunctions::isRelationVisible);
    registry.addStable(
        Signature.of("pg_type_is_visible", BOOLEAN, OID),
        arguments -> TypeCatalogs.isVisible(arguments.getContext(), arguments.getLong(0)));
    registry.addStable(
        Signature.of("pg_collation_is_visible", BOOLEAN, OID),
        arguments -> arguments.getLong(0) == Oids.DEFAULT_COLLATION ? true : null);

    registry.addImmutable(
        Signature.of("pg_encoding_to_char", NAME, INTEGER),
        arguments -> arguments.getInt(0) == ServerCatalogs.UTF8_ENCODING ? "UTF8" : "");
  }

  /** Clients call these for partitioned tables and others, which cannot exist. */
  private static void registerAbsentFeatures(FunctionRegistry registry) {
    for (Signature signature :
        List.of(
            Signature.of("pg_get_partkeydef", TEXT, OID),
            Signature.of("pg_get_statisticsobjdef_columns", TEXT, OID))) {
      registry.addImmutable(signature, _ -> null);
    }
    registry.addImmutable(Signature.of("pg_is_other_temp_schema", BOOLEAN, OID), _ -> false);

    registry.addSetFunction(
        Signature.of("pg_partition_ancestors", REGCLASS, REGCLASS),
        _ -> Collections.emptyIterator());
  }

  /** No node knows a whole table's size, so it is NULL. */
  private static void registerSizes(FunctionRegistry registry) {
    registry.addImmutable(Signature.of("pg_table_size", BIGINT, REGCLASS), _ -> null);
    registry.addImmutable(
        Signature.of("pg_size_pretty", TEXT, BIGINT),
        arguments -> formatSize(arguments.getLong(0)));
  }

  /** Uses the smallest unit in which the rounded size is below 10,240. */
  private static String formatSize(long sizeBytes) {
    List<String> units = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    double size = Math.abs((double) sizeBytes);
    int unitIndex = 0;
    while (Math.round(size) >= 10 * 1024 && unitIndex < units.size() - 1) {
      size /= 1024;
      unitIndex++;
    }
    return Long.signum(sizeBytes) * Math.round(size) + " " + units.get(unitIndex);
  }

  private static @Nullable String formatType(Arguments arguments) {
    if (arguments.findValue(0) == null) {
      return null;
    }
    SqlType type = findType(arguments);
    return type == null || arguments.findValue(1) == null
        ? formatType(arguments.getContext(), arguments.getLong(0))
        : new ModifiedType(type, arguments.getInt(1))
            .formatDeclaration(
                arguments.getContext().getNameScope(), arguments.getContext()::getCatalog);
  }

  private static String formatType(EvaluationContext context, long oid) {
    SqlType type = SqlType.findByOid((int) oid, () -> context.getCatalog().listEnumTypes());
    return type != null
        ? type.formatName(context.getNameScope(), context::getCatalog)
        : TypeCatalogs.findOtherType(context, oid).map(ObjectReference::name).orElse("???");
  }

  private static @Nullable String formatConstraint(Arguments arguments, boolean pretty) {
    return CONSTRAINTS_BY_OID.findObjects(arguments.getContext(), arguments.getLong(0)).stream()
        .findFirst()
        .map(
            constraint ->
                DefinitionFormatter.formatConstraint(constraint, pretty)
                    + formatDumpSuffix(arguments, constraint))
        .or(
            () ->
                DomainCatalogs.findCheckDefinition(
                    arguments.getContext(), arguments.getLong(0), pretty))
        .orElse(null);
  }

  /** The rows may violate a CHECK of release 0.2.0 until it is validated again. */
  private static String formatDumpSuffix(Arguments arguments, CatalogConstraint constraint) {
    return constraint instanceof CatalogConstraint.OfCheck check
            && DumpMarkers.isDumping(arguments.getContext())
            && ChangedExpressions.affectsCheck(check.table(), check.check())
        ? (check.check().validated() ? " NOT VALID" : "") + DumpMarkers.CHANGED_EXPRESSION
        : "";
  }

  /** Returns the index's definition or, if {@code columnNumber} is not 0, that part of its key. */
  private static @Nullable String formatIndex(
      Arguments arguments, int columnNumber, boolean pretty) {
    RelationEntry relation = findRelation(arguments);
    if (relation == null || !(relation.userRelation() instanceof CatalogRelation.OfIndex index)) {
      return null;
    }
    if (columnNumber == 0) {
      boolean isMarked =
          DumpMarkers.isDumping(arguments.getContext())
              && ChangedExpressions.affectsIndex(index.index().expressions());
      return DefinitionFormatter.formatIndex(index, pretty)
          + (isMarked ? DumpMarkers.CHANGED_EXPRESSION : "");
    }
    var parts = new ArrayList<>(DefinitionFormatter.listKeyParts(index));
    index
        .index()
        .includedColumnIds()
        .forEach(
            id -> parts.add(Identifiers.quoteIdentifier(index.table().columns().get(id).name())));
    return columnNumber > 0 && columnNumber <= parts.size() ? parts.get(columnNumber - 1) : "";
  }

  private static @Nullable String findOwnedSequence(Arguments arguments) {
    Catalog catalog = arguments.getContext().getCatalog();
    QualifiedName tableName = Identifiers.parseQualifiedName(arguments.getText(0));
    if (!(CatalogRelation.findRelation(catalog, arguments.getContext().getNameScope(), tableName)
        instanceof CatalogRelation.OfTable(Table table))) {
      throw CatalogRelation.createUndefinedError(tableName);
    }
    Column column = table.findColumn(arguments.getText(1));
    if (column == null) {
      throw TableColumn.createUndefinedError(table, arguments.getText(1));
    }
    RelationEntry sequence =
        RelationEntry.findByOid(
            arguments.getContext(), Oids.getSequenceOid(catalog, column.sequenceId()));
    return sequence == null ? null : sequence.formatQualifiedName();
  }

  private static @Nullable Boolean isRelationVisible(Arguments arguments) {
    RelationEntry relation = findRelation(arguments);
    return relation == null ? null : relation.isVisible(arguments.getContext());
  }

  private static @Nullable SqlType findType(Arguments arguments) {
    return SqlType.findByOid(
        arguments.getInt(0), () -> arguments.getContext().getCatalog().listEnumTypes());
  }

  private static @Nullable RelationEntry findRelation(Arguments arguments) {
    return RelationEntry.findByOid(arguments.getContext(), arguments.getLong(0));
  }
}
