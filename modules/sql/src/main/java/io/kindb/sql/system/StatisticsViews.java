package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;

import io.kindb.sql.ddl.CatalogRelation;
import java.util.List;

/**
 * Defines the statistics views that clients read as lists of tables and indexes. They lack the
 * counters, so a query for one fails with 0A000.
 */
final class StatisticsViews {
  private StatisticsViews() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineTables("pg_stat_user_tables"), defineTables("pg_statio_all_tables"), defineIndexes());
  }

  private static RelationDefinition<?> defineTables(String name) {
    return RelationDefinition.defineCatalog(name, CatalogRelation::streamTables)
        .addColumn("relid", OID, table -> table.id())
        .addColumn("schemaname", NAME, table -> table.namespace().schemaName())
        .addColumn("relname", NAME, table -> table.name());
  }

  private static RelationDefinition<?> defineIndexes() {
    return RelationDefinition.defineCatalog(
            "pg_stat_user_indexes", ConstraintCatalogs::streamIndexes)
        .addColumn("relid", OID, index -> index.table().id())
        .addColumn("indexrelid", OID, Oids::getRelationOid)
        .addColumn("schemaname", NAME, index -> index.table().namespace().schemaName())
        .addColumn("relname", NAME, index -> index.table().name())
        .addColumn("indexrelname", NAME, CatalogRelation.OfIndex::getName);
  }
}
