package io.kindb.sql.system;

import static io.kindb.sql.system.RelationDefinition.defineCatalog;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.INTERNAL_CHAR;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.REGPROC;
import static io.kindb.sql.type.SqlType.SMALLINT;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.UNKNOWN;

import io.kindb.catalog.EnumType;
import io.kindb.catalog.UserType;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the pg_catalog relations that describe types. */
final class TypeCatalogs {
  private record LabelRow(EnumType type, EnumType.Label label, int number) {}

  private TypeCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineTypes()
            .appendRows(PseudoType.defineTypes(), PseudoType::representative)
            .appendRows(
                DomainCatalogs.defineTypes(),
                domain ->
                    new RelationDefinition.CombinedRow<>(SqlType.of(domain.baseType()), null)),
        defineLabels(),
        DomainCatalogs.defineDomainView());
  }

  /** Finds a row of pg_type that is no {@link SqlType}. */
  static Optional<ObjectReference> findOtherType(EvaluationContext context, long oid) {
    return PseudoType.findByOid(oid)
        .or(
            () ->
                DomainCatalogs.findDomain(context, oid)
                    .map(domain -> DomainCatalogs.describeDomain(domain, context)));
  }

  private static int getArrayOid(SqlType type) {
    SqlType arrayType =
        type == SqlType.RECORD ? PseudoType.RECORD_ARRAY.representative() : type.findArrayType();
    return arrayType == null ? 0 : arrayType.getOid();
  }

  static Namespace getNamespace(SqlType type, EvaluationContext context) {
    EnumType definition = type.findEnumType();
    return definition == null
        ? Namespace.PG_CATALOG
        : Namespace.resolveNamespace(context.getCatalog(), definition.getNamespace());
  }

  /** Returns null for an unknown {@code oid}. */
  static @Nullable Boolean isVisible(EvaluationContext context, long oid) {
    SqlType type = SqlType.findByOid((int) oid, () -> context.getCatalog().listEnumTypes());
    UserType definition =
        type != null ? type.findEnumType() : DomainCatalogs.findDomain(context, oid).orElse(null);
    if (definition != null) {
      return context.getNameScope().isVisible(definition, context::getCatalog);
    }
    return (type != null || PseudoType.findByOid(oid).isPresent()) ? true : null;
  }

  private static RelationDefinition<SqlType> defineTypes() {
    return defineCatalog("pg_type", catalog -> SqlType.streamTypes(catalog.listEnumTypes()))
        .addColumn("oid", OID, SqlType::getOid)
        .addColumn("typname", NAME, SqlType::getInternalName)
        .addComputedColumn(
            "typnamespace", OID, (type, context) -> getNamespace(type, context).getOid())
        .addConstants(OID, Oids.ROLE, "typowner")
        .addColumn("typlen", SMALLINT, SqlType::getLength)
        .addColumn("typtype", INTERNAL_CHAR, TypeCatalogs::getKindCode)
        .addColumn(
            "typcategory", INTERNAL_CHAR, type -> String.valueOf(type.getCategory().getCode()))
        .addColumn("typispreferred", BOOLEAN, SqlType::isPreferred)
        .addConstants(BOOLEAN, true, "typisdefined")
        .addConstants(INTERNAL_CHAR, ",", "typdelim")
        .addConstants(OID, 0, "typrelid", "typbasetype")
        .addColumn("typelem", OID, type -> type.isArray() ? type.getElementType().getOid() : 0)
        .addColumn("typarray", OID, TypeCatalogs::getArrayOid)
        .addColumn("typinput", REGPROC, FunctionReferences::getInputFunction)
        .addConstants(INTERNAL_CHAR, "p", "typstorage")
        .addConstants(BOOLEAN, false, "typnotnull")
        .addConstants(INTEGER, -1, "typtypmod")
        .addConstants(INTEGER, 0, "typndims")
        .addColumn("typcollation", OID, Oids::getCollationOid)
        .addConstants(TEXT, null, "typdefault", "typdefaultbin");
  }

  private static RelationDefinition<?> defineLabels() {
    return defineCatalog(
            "pg_enum",
            catalog -> catalog.listEnumTypes().stream().flatMap(TypeCatalogs::streamLabels))
        .addColumn("oid", OID, row -> row.label().id())
        .addColumn("enumtypid", OID, row -> row.type().id())
        .addColumn("enumsortorder", SqlType.REAL, row -> (double) row.number())
        .addColumn("enumlabel", NAME, row -> row.label().text());
  }

  private static Stream<LabelRow> streamLabels(EnumType type) {
    List<EnumType.Label> labels = type.labels().stream().filter(label -> !label.pending()).toList();
    return IntStream.range(0, labels.size())
        .mapToObj(index -> new LabelRow(type, labels.get(index), index + 1));
  }

  private static String getKindCode(SqlType type) {
    return switch (type.getCategory()) {
      case PSEUDO, UNKNOWN -> "p";
      case ENUM -> "e";
      default -> "b";
    };
  }
}
