package io.kindb.sql.execution;

import io.kindb.catalog.Column;
import io.kindb.catalog.IndexSchema;
import io.kindb.integrity.RowCursor;
import io.kindb.integrity.ScanRange;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ComparisonOperator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Scans a range of an index, or of the primary key if {@code index} is null. The bounds apply to
 * the column that follows the prefix.
 */
public record IndexScan(
    TableSource source,
    @Nullable IndexSchema index,
    KeyPrefix prefix,
    @Nullable Bound lowerBound,
    @Nullable Bound upperBound,
    ScanRange.Order order)
    implements AccessPath {
  /** One end of the range. */
  public record Bound(Column column, ComparisonOperator operator, BoundExpression value) {
    /** Returns null if the value is NULL. */
    ScanRange.@Nullable Bound evaluate(Frame frame, @Nullable Object[] row) {
      Object boundValue = value.evaluate(row, frame);
      return boundValue == null ? null : new ScanRange.Bound(boundValue, operator.acceptsOrder(0));
    }
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return RowSource.defer(frame.evaluateOnce(row -> openForRow(frame, row, rowLimit)));
  }

  @Override
  public Promise<List<RowSource>> openForRows(Frame frame, List<@Nullable Object[]> outerRows) {
    return frame.evaluateRows(outerRows, row -> openForRow(frame, row, NO_LIMIT).prefetch());
  }

  private RowSource openForRow(Frame frame, @Nullable Object[] row, long rowLimit) {
    List<@Nullable Object[]> prefixes = prefix.evaluatePrefixes(frame, row);
    ScanRange.Bound lower = lowerBound == null ? null : lowerBound.evaluate(frame, row);
    ScanRange.Bound upper = upperBound == null ? null : upperBound.evaluate(frame, row);
    if ((lower == null && lowerBound != null) || (upper == null && upperBound != null)) {
      return RowSource.EMPTY;
    }
    int expectedRowCount = (int) Math.min(rowLimit, ScanRange.ALL_ROWS);
    Function<@Nullable Object[], RowSource> opener =
        values ->
            openRange(
                frame,
                new ScanRange(
                    source.table(), index, values, lower, upper, order, expectedRowCount));
    if (prefixes.size() == 1) {
      return opener.apply(prefixes.getFirst());
    }
    return ConcatenatedSource.of(
        frame.splitForConcurrency(prefixes),
        chunk ->
            ConcatenatedSource.of(
                chunk.stream().map(opener).map(RowSource::prefetch).toList(), Function.identity()));
  }

  private RowSource openRange(Frame frame, ScanRange range) {
    RowCursor cursor = frame.getRowAccess().scanRows(range);
    return () -> cursor.fetchRows().then(rows -> frame.emitBatch(source.convertRows(rows)));
  }

  @Override
  public PlanDescription describe() {
    List<String> conditions = prefix.describeConditions();
    Stream.of(lowerBound, upperBound)
        .filter(Objects::nonNull)
        .forEach(
            bound -> conditions.add(bound.column.name() + " " + bound.operator.getSymbol() + " ?"));
    String tableName = source.table().getTable().name();
    if (conditions.isEmpty() && order == ScanRange.Order.UNORDERED) {
      return PlanDescription.of("Seq Scan on " + tableName);
    }
    String method = order == ScanRange.Order.DESCENDING ? "Index Scan Backward" : "Index Scan";
    return new PlanDescription(
        method + " using " + getIndexName() + " on " + tableName,
        conditions.isEmpty()
            ? List.of()
            : List.of("Index Cond: " + String.join(" AND ", conditions)),
        List.of());
  }

  /** A reverse index that has no name of its own takes that of its foreign key. */
  private String getIndexName() {
    if (index == null) {
      return source.table().getTable().primaryKeyName();
    }
    return source.table().getParentEdges().stream()
        .filter(edge -> edge.getReverseIndex().equals(index) && index.getIndex().name().isEmpty())
        .map(edge -> edge.getForeignKey().name())
        .findFirst()
        .orElse(index.getIndex().name());
  }
}
