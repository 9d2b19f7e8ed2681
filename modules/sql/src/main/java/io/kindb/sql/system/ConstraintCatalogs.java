package io.kindb.sql.system;

import static io.kindb.sql.system.RelationDefinition.defineCatalog;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INT2VECTOR;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.INTERNAL_CHAR;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.SMALLINT;
import static io.kindb.sql.type.SqlType.SMALLINT_ARRAY;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.ReferentialAction;
import io.kindb.sql.ddl.CatalogConstraint;
import io.kindb.sql.ddl.CatalogConstraint.OfCheck;
import io.kindb.sql.ddl.CatalogConstraint.OfForeignKey;
import io.kindb.sql.ddl.CatalogConstraint.OfKey;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.ddl.CatalogRelation.OfIndex;
import io.kindb.sql.ddl.DefinitionFormatter;
import io.kindb.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the pg_catalog relations that describe indexes and constraints. */
final class ConstraintCatalogs {
  private ConstraintCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineIndexes(),
        defineIndexView(),
        defineConstraints().appendRows(DomainCatalogs.defineConstraints(), _ -> null),
        OperatorClass.defineRelation());
  }

  static List<Integer> listColumnIds(CatalogConstraint constraint) {
    return switch (constraint) {
      case OfKey key -> key.key().index().listKeyColumnIds();
      case OfCheck check -> check.check().columnIds();
      case OfForeignKey foreignKey -> foreignKey.key().childColumnIds();
    };
  }

  private static RelationDefinition<?> defineIndexes() {
    return defineCatalog("pg_index", ConstraintCatalogs::streamIndexes)
        .addColumn("indexrelid", OID, Oids::getRelationOid)
        .addColumn("indrelid", OID, index -> index.table().getOid())
        .addColumn(
            "indnatts",
            SMALLINT,
            index ->
                index.index().listKeyColumnIds().size() + index.index().includedColumnIds().size())
        .addColumn("indnkeyatts", SMALLINT, index -> index.index().listKeyColumnIds().size())
        .addColumn("indisunique", BOOLEAN, index -> index.index().isDeclaredUnique())
        .addColumn("indnullsnotdistinct", BOOLEAN, index -> index.index().hasNullsNotDistinct())
        .addColumn("indisprimary", BOOLEAN, OfIndex::isPrimaryKey)
        .addColumn("indisexclusion", BOOLEAN, index -> index.index().isExclusion())
        .addConstants(BOOLEAN, false, "indisclustered", "indisreplident")
        .addColumn("indimmediate", BOOLEAN, index -> !index.index().isDeferrable())
        .addConstants(BOOLEAN, true, "indisvalid", "indisready", "indislive")
        .addColumn(
            "indkey",
            INT2VECTOR,
            index ->
                AttributeEntry.listNumbers(
                    index.table(),
                    Stream.concat(
                            index.index().listKeyColumnIds().stream(),
                            index.index().includedColumnIds().stream())
                        .toList()))
        .addColumn(
            "indclass",
            SqlType.OIDVECTOR,
            index ->
                IndexSchema.listKeyColumns(index.table(), index.index()).stream()
                    .map(column -> OperatorClass.getDefaultOid(SqlType.of(column.type())))
                    .toList())
        .addColumn(
            "indoption",
            INT2VECTOR,
            index -> Collections.nCopies(index.index().listKeyColumnIds().size(), 0))
        .addColumn("indexprs", TEXT, index -> DefinitionFormatter.findKeyExpressions(index.index()))
        .addColumn("indpred", TEXT, index -> DefinitionFormatter.findPredicate(index.index()));
  }

  private static RelationDefinition<?> defineIndexView() {
    return defineCatalog("pg_indexes", ConstraintCatalogs::streamIndexes)
        .addColumn("schemaname", NAME, index -> index.getNamespace().schemaName())
        .addColumn("tablename", NAME, index -> index.table().name())
        .addColumn("indexname", NAME, OfIndex::getName)
        .addConstants(NAME, null, "tablespace")
        .addColumn("indexdef", TEXT, index -> DefinitionFormatter.formatIndex(index, false));
  }

  private static RelationDefinition<CatalogConstraint> defineConstraints() {
    return defineCatalog("pg_constraint", CatalogConstraint::streamConstraints)
        .addColumn("oid", OID, Oids::getConstraintOid)
        .addColumn("conname", NAME, CatalogConstraint::getName)
        .addComputedColumn(
            "connamespace",
            OID,
            (constraint, context) ->
                Namespace.resolveNamespace(context.getCatalog(), constraint.table().namespace())
                    .getOid())
        .addColumn("contype", INTERNAL_CHAR, ConstraintCatalogs::getTypeCode)
        .addColumn(
            "condeferrable",
            BOOLEAN,
            constraint -> constraint.getTiming() != ForeignKey.Timing.NOT_DEFERRABLE)
        .addColumn(
            "condeferred",
            BOOLEAN,
            constraint -> constraint.getTiming() == ForeignKey.Timing.INITIALLY_DEFERRED)
        .addColumn("convalidated", BOOLEAN, CatalogConstraint::isValidated)
        .addColumn("conrelid", OID, constraint -> constraint.table().getOid())
        .addConstants(OID, 0, "contypid", "conparentid")
        .addColumn("conindid", OID, ConstraintCatalogs::getIndexOid)
        .addColumn(
            "confrelid",
            OID,
            constraint -> constraint instanceof OfForeignKey key ? key.parent().getOid() : 0)
        .addColumn(
            "confupdtype",
            INTERNAL_CHAR,
            constraint ->
                constraint instanceof OfForeignKey key ? getActionCode(key.key().onUpdate()) : " ")
        .addColumn(
            "confdeltype",
            INTERNAL_CHAR,
            constraint ->
                constraint instanceof OfForeignKey key ? getActionCode(key.key().onDelete()) : " ")
        .addColumn(
            "confmatchtype",
            INTERNAL_CHAR,
            constraint -> constraint instanceof OfForeignKey key ? getMatchCode(key.key()) : " ")
        .addConstants(BOOLEAN, true, "conislocal")
        .addConstants(INTEGER, 0, "coninhcount")
        .addColumn("connoinherit", BOOLEAN, constraint -> !(constraint instanceof OfCheck))
        .addColumn(
            "conkey",
            SMALLINT_ARRAY,
            constraint -> AttributeEntry.listNumbers(constraint.table(), listColumnIds(constraint)))
        .addColumn(
            "confkey",
            SMALLINT_ARRAY,
            constraint ->
                constraint instanceof OfForeignKey key
                    ? AttributeEntry.listNumbers(key.parent(), key.key().parentColumnIds())
                    : null)
        .addColumn("confdelsetcols", SMALLINT_ARRAY, ConstraintCatalogs::findNulledColumnNumbers)
        .addColumn(
            "conbin",
            TEXT,
            constraint -> constraint instanceof OfCheck check ? check.check().expression() : null);
  }

  /** Returns null unless ON DELETE SET NULL clears only some of the referencing columns. */
  private static @Nullable List<?> findNulledColumnNumbers(CatalogConstraint constraint) {
    return constraint instanceof OfForeignKey foreignKey && foreignKey.key().setsPartOfKeyNull()
        ? AttributeEntry.listNumbers(constraint.table(), foreignKey.key().nulledColumnIds())
        : null;
  }

  static Stream<OfIndex> streamIndexes(Catalog catalog) {
    return CatalogRelation.streamTables(catalog).flatMap(CatalogRelation::streamIndexes);
  }

  private static String getTypeCode(CatalogConstraint constraint) {
    return switch (constraint) {
      case OfKey(OfIndex key) -> key.isPrimaryKey() ? "p" : key.index().isExclusion() ? "x" : "u";
      case OfCheck _ -> "c";
      case OfForeignKey _ -> "f";
    };
  }

  private static long getIndexOid(CatalogConstraint constraint) {
    return switch (constraint) {
      case OfKey(OfIndex key) -> Oids.getRelationOid(key);
      case OfCheck _ -> 0;
      case OfForeignKey key -> Oids.getIndexOid(key.parent(), key.key().parentIndexId());
    };
  }

  private static String getActionCode(ReferentialAction action) {
    return switch (action) {
      case NO_ACTION -> "a";
      case RESTRICT -> "r";
      case CASCADE -> "c";
      case SET_NULL -> "n";
    };
  }

  private static String getMatchCode(ForeignKey key) {
    return key.matchFull() ? "f" : "s";
  }
}
