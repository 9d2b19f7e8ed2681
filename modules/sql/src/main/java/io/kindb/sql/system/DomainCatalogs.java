package io.kindb.sql.system;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Domain;
import io.kindb.sql.ddl.DefinitionFormatter;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import java.util.Optional;
import java.util.stream.Stream;

/** Defines the rows that describe domains. */
final class DomainCatalogs {
  private record CheckRow(Domain domain, Domain.Check check) {}

  private DomainCatalogs() {}

  /** The other columns are those of the base type. */
  static RelationDefinition<Domain> defineTypes() {
    return RelationDefinition.defineCatalog("pg_type", DomainCatalogs::streamDomains)
        .addColumn("oid", SqlType.OID, Domain::id)
        .addColumn("typname", SqlType.NAME, Domain::name)
        .addComputedColumn("typnamespace", SqlType.OID, DomainCatalogs::getNamespaceOid)
        .addConstants(SqlType.INTERNAL_CHAR, "d", "typtype")
        .addConstants(SqlType.BOOLEAN, false, "typispreferred")
        .addConstants(SqlType.OID, 0, "typelem", "typarray")
        .addConstants(SqlType.REGPROC, ObjectReference.createUnnamed(0), "typinput")
        .addColumn("typbasetype", SqlType.OID, domain -> SqlType.of(domain.baseType()).getOid())
        .addColumn("typtypmod", SqlType.INTEGER, domain -> domain.baseType().modifier())
        .addColumn("typnotnull", SqlType.BOOLEAN, Domain::notNull)
        .addColumn("typdefault", SqlType.TEXT, Domain::defaultExpression)
        .addColumn("typdefaultbin", SqlType.TEXT, Domain::defaultExpression);
  }

  static RelationDefinition<?> defineConstraints() {
    return RelationDefinition.defineCatalog("pg_constraint", DomainCatalogs::streamChecks)
        .addColumn("oid", SqlType.OID, row -> row.check.id())
        .addColumn("conname", SqlType.NAME, row -> row.check.name())
        .addComputedColumn(
            "connamespace", SqlType.OID, (row, context) -> getNamespaceOid(row.domain, context))
        .addConstants(SqlType.INTERNAL_CHAR, "c", "contype")
        .addConstants(SqlType.BOOLEAN, false, "condeferrable", "condeferred", "connoinherit")
        .addColumn("convalidated", SqlType.BOOLEAN, row -> !row.check.notValid())
        .addConstants(SqlType.BOOLEAN, true, "conislocal")
        .addConstants(SqlType.OID, 0, "conrelid", "conparentid", "conindid", "confrelid")
        .addColumn("contypid", SqlType.OID, row -> row.domain.id())
        .addConstants(SqlType.INTERNAL_CHAR, " ", "confupdtype", "confdeltype", "confmatchtype")
        .addConstants(SqlType.INTEGER, 0, "coninhcount")
        .addColumn("conbin", SqlType.TEXT, row -> row.check.expression());
  }

  static RelationDefinition<?> defineDomainView() {
    return InformationSchema.addUserObjectName(
            InformationSchema.defineView("domains", DomainCatalogs::streamDomains),
            "domain",
            Domain::getNamespace,
            Domain::name)
        .addColumn(
            "data_type", SqlType.VARCHAR, domain -> SqlType.of(domain.baseType()).getSqlName())
        .addColumn("domain_default", SqlType.VARCHAR, Domain::defaultExpression)
        .addColumn(
            "udt_name", SqlType.NAME, domain -> SqlType.of(domain.baseType()).getInternalName());
  }

  private static long getNamespaceOid(Domain domain, EvaluationContext context) {
    return Namespace.resolveNamespace(context.getCatalog(), domain.getNamespace()).oid();
  }

  static ObjectReference describeDomain(Domain domain, EvaluationContext context) {
    return new ObjectReference(
        domain.id(),
        SqlType.formatName(domain, !context.getNameScope().isVisible(domain, context::getCatalog)));
  }

  static Optional<Domain> findDomain(EvaluationContext context, long oid) {
    return streamDomains(context.getCatalog()).filter(domain -> domain.id() == oid).findFirst();
  }

  static Optional<String> findCheckDefinition(EvaluationContext context, long oid, boolean pretty) {
    return streamChecks(context.getCatalog())
        .filter(row -> row.check.id() == oid)
        .findFirst()
        .map(
            row ->
                "CHECK "
                    + DefinitionFormatter.formatCondition(row.check.expression(), pretty)
                    + (row.check.notValid() ? " NOT VALID" : ""));
  }

  private static Stream<Domain> streamDomains(Catalog catalog) {
    return catalog.streamObjects(Domain.class);
  }

  private static Stream<CheckRow> streamChecks(Catalog catalog) {
    return streamDomains(catalog)
        .flatMap(domain -> domain.checks().stream().map(check -> new CheckRow(domain, check)));
  }
}
