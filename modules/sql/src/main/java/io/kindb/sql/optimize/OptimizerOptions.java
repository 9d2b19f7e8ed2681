package io.kindb.sql.optimize;

import io.kindb.catalog.TableSchema;
import io.kindb.sql.statistics.TableStatistics;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rewrites that the optimizer may apply, and its source of statistics, which may yield null.
 */
public record OptimizerOptions(
    Set<Rewrite> rewrites, Function<TableSchema, @Nullable TableStatistics> statistics) {
  /** A transformation that changes no result. Only tests turn one off. */
  public enum Rewrite {
    SIMPLIFIED_CONDITIONS,
    SORTED_GROUPS,
    CATALOG_LOOKUPS,
    SEMI_JOINS,
    OUTER_JOIN_REDUCTION,
    IMPLIED_CONDITIONS,
    PARAMETERIZED_JOINS,
    INDEX_UNIONS,
    PREFIX_RANGES,
    MIXED_DIRECTIONS,
    RUN_LIMITS,
    PARTIAL_SUMS,
    WRITES_BY_KEY
  }
}
