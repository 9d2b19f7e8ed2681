package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.Row;
import io.kindb.sql.expression.BoundCast;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundParameter;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.ShortRead;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The operators of a {@link ShortRead}, which run without a frame: a key lookup or a limited scan
 * of one partition, by constants and parameters, of which only columns are returned. One event loop
 * owns each instance.
 */
public final class ShortReadPlan {
  private static final long MAX_KEY_BYTES = 1 << 10;

  /** A statement whose rows did not suit a short read does not try again for this many runs. */
  private static final int SUSPENDED_RUN_COUNT = 16;

  private final TableSource source;
  private final @Nullable IndexScan scan;
  private final BoundExpression[] prefix;
  private final @Nullable BoundExpression limit;
  private final int[] columnIds;
  private int suspendedRunCount;

  private ShortReadPlan(
      TableSource source,
      @Nullable IndexScan scan,
      KeyPrefix key,
      @Nullable BoundExpression limit,
      int[] columnIds) {
    this.source = source;
    this.scan = scan;
    prefix =
        key.values().stream()
            .map(values -> ((KeyValues.Single) values).value())
            .toArray(BoundExpression[]::new);
    this.limit = limit;
    this.columnIds = columnIds;
  }

  /** Returns null unless the first {@code columnCount} columns of {@code root} are a short read. */
  public static @Nullable ShortReadPlan analyzePlan(Operator root, int columnCount) {
    return analyzeOperator(root, IntStream.range(0, columnCount).toArray(), null);
  }

  /** {@code columnIndexes} and {@code limit} are what the operators above {@code operator} take. */
  private static @Nullable ShortReadPlan analyzeOperator(
      Operator operator, int[] columnIndexes, @Nullable BoundExpression limit) {
    return switch (operator) {
      case Project project when project.copiesColumns() ->
          analyzeOperator(
              project.input(),
              IntStream.of(columnIndexes)
                  .map(index -> ((BoundColumn) project.expressions().get(index)).index())
                  .toArray(),
              limit);
      case Limit(Operator input, BoundExpression count, BoundConstant offset)
          when limit == null && isOperand(count) && offset.value() == null ->
          analyzeOperator(input, columnIndexes, count);
      case KeyLookup lookup when isReadable(lookup.source(), lookup.key()) ->
          new ShortReadPlan(lookup.source(), null, lookup.key(), limit, columnIndexes);
      case IndexScan scan when isShortScan(scan) && (limit != null || scan.hasUniquePrefix()) ->
          new ShortReadPlan(scan.source(), scan, scan.prefix(), limit, columnIndexes);
      default -> null;
    };
  }

  /** Returns null if a value is NULL or large, or if the limit is not small and positive. */
  public @Nullable ScanRange createRange(@Nullable Object[] parameters) {
    if (suspendedRunCount > 0) {
      suspendedRunCount--;
      return null;
    }
    Object rowCount =
        limit == null ? Long.valueOf(ShortRead.MAX_ROW_COUNT) : evaluateOperand(limit, parameters);
    if (!(rowCount instanceof Long count) || count < 1 || count > ShortRead.MAX_ROW_COUNT) {
      return null;
    }
    @Nullable Object[] prefixValues = new Object[prefix.length];
    for (int index = 0; index < prefix.length; index++) {
      prefixValues[index] = evaluateOperand(prefix[index], parameters);
      if (prefixValues[index] == null) {
        return null;
      }
    }
    if (scan == null) {
      return new ScanRange(
          source.table(), null, prefixValues, null, null, ScanRange.Order.UNORDERED, 1);
    }
    ScanRange.Bound lower = evaluateBound(scan.lowerBound(), parameters);
    ScanRange.Bound upper = evaluateBound(scan.upperBound(), parameters);
    return (lower == null && scan.lowerBound() != null)
            || (upper == null && scan.upperBound() != null)
        ? null
        : new ScanRange(
            source.table(),
            scan.index(),
            prefixValues,
            lower,
            upper,
            scan.order(),
            count.intValue());
  }

  public List<@Nullable Object[]> projectRows(List<Row> rows) {
    var projectedRows = new ArrayList<@Nullable Object[]>(rows.size());
    for (int position = 0; position < rows.size(); position++) {
      @Nullable Object[] values = new Object[columnIds.length];
      for (int index = 0; index < values.length; index++) {
        values[index] = rows.get(position).values()[columnIds[index]];
      }
      projectedRows.add(values);
    }
    return projectedRows;
  }

  /** Keeps a statement from reading its rows twice in most of its runs. */
  public void suspend() {
    suspendedRunCount = SUSPENDED_RUN_COUNT;
  }

  private static boolean isShortScan(IndexScan scan) {
    return isReadable(scan.source(), scan.prefix())
        && !scan.spansPartitions()
        && (scan.lowerBound() == null || isOperand(scan.lowerBound().value()))
        && (scan.upperBound() == null || isOperand(scan.upperBound().value()));
  }

  private static boolean isReadable(TableSource source, KeyPrefix key) {
    return !source.includesHandle()
        && key.values().stream()
            .allMatch(
                values -> values instanceof KeyValues.Single single && isOperand(single.value()));
  }

  /** A cast qualifies only if it changes no value. */
  private static boolean isOperand(BoundExpression expression) {
    return switch (expression) {
      case BoundParameter _, BoundConstant _ -> true;
      case BoundCast cast ->
          cast.typeModifier() < 0
              && isWidening(cast.operand().type(), cast.type())
              && isOperand(cast.operand());
      default -> false;
    };
  }

  private static boolean isWidening(SqlType source, SqlType target) {
    return (target == SqlType.BIGINT && (source == SqlType.INTEGER || source == SqlType.SMALLINT))
        || (target == SqlType.TEXT && source == SqlType.VARCHAR);
  }

  private static ScanRange.@Nullable Bound evaluateBound(
      IndexScan.@Nullable Bound bound, @Nullable Object[] parameters) {
    return bound == null
        ? null
        : bound.createRangeBound(evaluateOperand(bound.value(), parameters));
  }

  /** Also returns null for a large value. */
  private static @Nullable Object evaluateOperand(
      BoundExpression operand, @Nullable Object[] parameters) {
    Object value =
        switch (operand) {
          case BoundParameter parameter -> parameters[parameter.index()];
          case BoundConstant constant -> constant.value();
          default -> evaluateOperand(((BoundCast) operand).operand(), parameters);
        };
    return HeapSizes.estimateValueBytes(value) > MAX_KEY_BYTES ? null : value;
  }
}
