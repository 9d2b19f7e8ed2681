package io.kindb.sql.system;

import io.kindb.catalog.Table;
import io.kindb.runtime.Promise;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Defines {@code pg_relation_size} and the related functions. */
final class SizeFunctions {
  private SizeFunctions() {}

  static @Nullable ClusterFunction findByName(String name, SystemSources sources) {
    return switch (name) {
      case "pg_relation_size", "pg_table_size" ->
          defineFunction(sources, /* includesOwn= */ true, /* includesIndexes= */ false);
      case "pg_indexes_size" ->
          defineFunction(sources, /* includesOwn= */ false, /* includesIndexes= */ true);
      case "pg_total_relation_size" ->
          defineFunction(sources, /* includesOwn= */ true, /* includesIndexes= */ true);
      default -> null;
    };
  }

  private static ClusterFunction defineFunction(
      SystemSources sources, boolean includesOwn, boolean includesIndexes) {
    return new ClusterFunction(
        List.of(SqlType.REGCLASS),
        SqlType.BIGINT,
        (arguments, context) -> {
          long oid = ((ObjectReference) arguments.getFirst()).oid();
          Optional<Table> table =
              CatalogRelation.streamTables(context.getCatalog())
                  .filter(
                      found ->
                          found.getOid() == oid
                              || found.indexes().stream().anyMatch(index -> index.id() == oid))
                  .findAny();
          if (table.isEmpty()) {
            return Promise.of(
                RelationEntry.streamEntries(context.getCatalog())
                    .filter(entry -> entry.oid() == oid)
                    .findAny()
                    .map(_ -> 0L));
          }
          boolean isTable = table.get().getOid() == oid;
          long ownId = isTable ? table.get().id() : oid;
          IntPredicate isCounted =
              relationId -> relationId == ownId ? includesOwn : includesIndexes && isTable;
          return sources
              .sizeEstimator()
              .apply(table.get().id())
              .map(
                  sizes ->
                      Optional.of(
                          sizes.entrySet().stream()
                              .filter(size -> isCounted.test(size.getKey()))
                              .mapToLong(Map.Entry::getValue)
                              .sum()));
        });
  }
}
