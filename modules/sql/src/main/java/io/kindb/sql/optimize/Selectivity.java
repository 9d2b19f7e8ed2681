package io.kindb.sql.optimize;

import io.kindb.catalog.Column;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.execution.KeyPrefix;
import io.kindb.sql.execution.KeyValues;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.statistics.TableStatistics;
import io.kindb.sql.type.SqlType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the fractions of one table's rows that satisfy conditions. A plan serves all values of
 * its parameters, so an estimate is that for a mean value.
 *
 * <p>Without statistics the table is assumed to be huge, and a key or a reference to select far
 * fewer rows than any other column. So a plan follows references, which stay within one tenant.
 */
final class Selectivity {
  static final double FILTER_FRACTION = 0.5;

  private static final double DEFAULT_ROW_COUNT = 1e9;

  /** A table may have grown since its sample. */
  private static final double MIN_ROW_COUNT = 1000;

  private static final double ROWS_PER_REFERENCE = 10;
  private static final double ROWS_PER_IDENTIFIER = 100;
  private static final double ROWS_PER_OTHER_VALUE = 10_000;
  private static final double LATER_COLUMN_FRACTION = 0.1;
  private static final double BOUND_FRACTION = 0.1;

  /** Keeps an index cheaper than a table scan, even if one value has nearly all rows. */
  private static final double MAX_VALUE_FRACTION = 0.3;

  private static final double MIN_FILTER_FRACTION = 0.01;
  private static final double VALUES_PER_ARRAY = 10;

  /** A longer list must not lose against a range, whose size is less certain. */
  private static final double MAX_VALUES_PER_LIST = 20;

  private final OptimizerContext context;
  private final TableSchema table;
  private final @Nullable TableStatistics statistics;

  Selectivity(OptimizerContext context, TableSchema table) {
    this.context = context;
    this.table = table;
    statistics = context.findStatistics(table);
  }

  double getRowCount() {
    return statistics == null ? DEFAULT_ROW_COUNT : Math.max(MIN_ROW_COUNT, statistics.rowCount());
  }

  double estimateValueCount(KeyValues values) {
    return switch (values) {
      case KeyValues.Single _, KeyValues.Null _ -> 1;
      case KeyValues.InList list -> Math.min(MAX_VALUES_PER_LIST, list.values().size());
      case KeyValues.InArray(var array) ->
          array instanceof BoundSlot slot
                  && context.getSlots().getSlot(slot) instanceof Subquery query
              ? context.estimateSubquery(query).rowCount()
              : VALUES_PER_ARRAY;
    };
  }

  double estimateRangeCount(KeyPrefix prefix) {
    return prefix.values().stream()
        .mapToDouble(this::estimateValueCount)
        .reduce(1, (left, right) -> left * right);
  }

  /**
   * Returns the number of rows in one range of {@code prefix} that has {@code boundCount} bounds.
   */
  double estimateRangeRows(KeyPrefix prefix, int boundCount) {
    double fraction = 1;
    for (int index = 0; index < prefix.values().size(); index++) {
      if (prefix.columns().indexOf(prefix.columns().get(index)) < index) {
        continue;
      }
      double next =
          estimateFraction(prefix.columns().get(index), prefix.values().get(index), index == 0);
      // Key columns are correlated: a project determines its workspace.
      fraction =
          Math.min(fraction, next) * Math.max(LATER_COLUMN_FRACTION, Math.max(fraction, next));
    }
    return getRowCount() * fraction * Math.pow(BOUND_FRACTION, boundCount);
  }

  /** As {@link #estimateRangeRows}, for the most common values. It is 0 if none is known. */
  double estimateLargestRangeRows(KeyPrefix prefix, int boundCount) {
    double fraction = prefix.columns().isEmpty() ? 0 : 1;
    for (Column column : prefix.columns()) {
      TableStatistics.Distribution distribution =
          statistics == null ? null : statistics.distributions().get(column.id());
      fraction *= distribution == null ? 0 : distribution.maxValueFraction();
    }
    return getRowCount() * fraction * Math.pow(BOUND_FRACTION, boundCount);
  }

  /**
   * Returns the fraction of rows that satisfy {@code filters}, which {@code restrictions} has
   * analyzed.
   */
  double estimateFilters(Restrictions restrictions, List<BoundExpression> filters) {
    double fraction = 1;
    for (BoundExpression filter : filters) {
      if (context.getSlots().readsOnly(filter, new BitSet())) {
        continue;
      }
      Restrictions.Equality equality = restrictions.findEqualityOf(filter);
      fraction *=
          equality == null
              ? FILTER_FRACTION
              : Math.min(
                  FILTER_FRACTION,
                  estimateValueCount(equality.values())
                      * estimateFraction(
                          equality.column(), equality.values(), /* leadsKey= */ false));
    }
    return Math.max(MIN_FILTER_FRACTION, fraction);
  }

  /** Returns the fraction of rows with one value of {@code column}, which leads a key. */
  double estimateValueFraction(Column column) {
    return estimateFraction(column, /* isNull= */ false, /* leadsKey= */ true);
  }

  private double estimateFraction(Column column, KeyValues values, boolean leadsKey) {
    return estimateFraction(column, values instanceof KeyValues.Null, leadsKey);
  }

  private double estimateFraction(Column column, boolean isNull, boolean leadsKey) {
    TableStatistics.Distribution distribution =
        statistics == null ? null : statistics.distributions().get(column.id());
    if (distribution != null) {
      return Math.clamp(
          isNull ? distribution.nullFraction() : distribution.valueFraction(),
          1 / getRowCount(),
          MAX_VALUE_FRACTION);
    }
    return !leadsKey || isNull || column.type().dataType().hasFewValues()
        ? LATER_COLUMN_FRACTION
        : Math.min(LATER_COLUMN_FRACTION, guessRowsPerValue(column) / getRowCount());
  }

  private double guessRowsPerValue(Column column) {
    if (table.getParentEdges().stream()
        .anyMatch(edge -> edge.getForeignKey().childColumnIds().equals(List.of(column.id())))) {
      return ROWS_PER_REFERENCE;
    }
    SqlType type = SqlType.of(column.type());
    return type == SqlType.BIGINT
            || type == SqlType.UUID
            || column.id() >= table.getTable().columns().size()
            || table.getTable().primaryKeyColumnIds().contains(column.id())
        ? ROWS_PER_IDENTIFIER
        : ROWS_PER_OTHER_VALUE;
  }
}
