package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;

import io.kindb.catalog.Catalog;
import io.kindb.runtime.Promise;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Defines the statistics views that clients read as lists of tables and indexes. They lack all
 * counters but {@code idx_scan}, so a query for one fails with 0A000.
 */
final class StatisticsViews {
  /** {@code scanCount} is null for a primary key, and if a node did not report its count. */
  private record IndexUsage(CatalogRelation.OfIndex index, @Nullable Long scanCount) {}

  private StatisticsViews() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineTables("pg_stat_user_tables"), defineTables("pg_statio_all_tables"), defineIndexes());
  }

  private static RelationDefinition<?> defineTables(String name) {
    return RelationDefinition.defineCatalog(name, CatalogRelation::streamTables)
        .addColumn("relid", OID, table -> table.getOid())
        .addColumn("schemaname", NAME, table -> table.namespace().schemaName())
        .addColumn("relname", NAME, table -> table.name());
  }

  private static RelationDefinition<?> defineIndexes() {
    return new RelationDefinition<>(
            Namespace.PG_CATALOG, "pg_stat_user_indexes", StatisticsViews::listIndexUsage)
        .allowMonitors()
        .addColumn("relid", OID, row -> row.index.table().getOid())
        .addColumn("indexrelid", OID, row -> Oids.getRelationOid(row.index))
        .addColumn("schemaname", NAME, row -> row.index.table().namespace().schemaName())
        .addColumn("relname", NAME, row -> row.index.table().name())
        .addColumn("indexrelname", NAME, row -> row.index.getName())
        .addColumn("idx_scan", SqlType.BIGINT, IndexUsage::scanCount);
  }

  private static Promise<List<IndexUsage>> listIndexUsage(
      SystemSources sources, EvaluationContext context) {
    Catalog catalog = context.getCatalog();
    return sources
        .activity()
        .countIndexScans()
        .map(
            scans ->
                ConstraintCatalogs.streamIndexes(catalog)
                    .map(
                        index -> {
                          int indexId = index.index().id();
                          boolean isCounted = scans.isComplete() && indexId != index.table().id();
                          return new IndexUsage(
                              index,
                              isCounted ? scans.countsByIndexId().getOrDefault(indexId, 0L) : null);
                        })
                    .toList());
  }
}
