package io.kindb.sql.execution;

import io.kindb.catalog.Column;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.ScanRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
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
  /** The most ranges that a join reads concurrently, for all its outer rows together. */
  static final int MAX_JOIN_CURSOR_COUNT = 256;

  /** A comparison of a column with a value, such as one end of the range. */
  public record Bound(Column column, ComparisonOperator operator, BoundExpression value) {
    /** Returns null if the value is NULL. */
    ScanRange.@Nullable Bound evaluate(Frame frame, @Nullable Object[] row) {
      Object boundValue = value.evaluate(row, frame);
      return boundValue == null ? null : new ScanRange.Bound(boundValue, operator.acceptsOrder(0));
    }

    /**
     * Returns the bound as a condition that a partition evaluates, or null if the value is NULL.
     */
    RowProjection.@Nullable Condition encodeCondition(Frame frame, @Nullable Object[] row) {
      Object boundValue = value.evaluate(row, frame);
      if (boundValue == null) {
        return null;
      }
      var key = new ByteWriter(16);
      ValueCodec.writeKey(key, column.type().dataType(), boundValue);
      return new RowProjection.Condition(
          column.id(),
          key.toByteArray(),
          operator.acceptsOrder(-1),
          operator.acceptsOrder(0),
          operator.acceptsOrder(1));
    }

    String describe() {
      return column.name() + " " + operator.getSymbol() + " ?";
    }
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return RowSource.defer(frame.evaluateOnce(row -> openForRow(frame, row, rowLimit)));
  }

  @Override
  public Promise<List<RowSource>> openForRows(
      Frame frame, List<@Nullable Object[]> outerRows, long expectedRowCount) {
    // An anti join abandons the cursors of its previous rows.
    frame.releaseBatches(this);
    int cursorCount = Math.ceilDiv(MAX_JOIN_CURSOR_COUNT, outerRows.size());
    Function<ScanRange, RowSource> opener =
        looksUpUniqueValue() ? createSharingOpener(frame) : range -> openRange(frame, range);
    return frame.openSources(
        outerRows, row -> openRanges(frame, row, expectedRowCount, cursorCount, opener));
  }

  /** Applies {@code mapper}, which may stop reading early, to the rows of each range. */
  RowSource openRuns(Frame frame, long expectedRowCount, UnaryOperator<RowSource> mapper) {
    return RowSource.defer(
        frame.evaluateOnce(
            row ->
                openRanges(
                    frame,
                    row,
                    expectedRowCount,
                    range -> {
                      RowCursor cursor = frame.getRowReads().scanRows(range);
                      RowSource run = mapper.apply(source.readCursor(frame, this, cursor));
                      return () ->
                          run.readBatch()
                              .map(
                                  batch -> {
                                    if (batch.isEmpty()) {
                                      frame.holdBatch(cursor, this, 0);
                                    }
                                    return batch;
                                  });
                    })));
  }

  /** Returns whether each range has at most one row. */
  public boolean hasUniquePrefix() {
    return index != null
        && index.isUnique()
        && !index.getIndex().isDeferrable()
        && prefix.values().size() >= index.getKeyColumns().size()
        && !prefix.values().contains(new KeyValues.Null());
  }

  /** Returns whether each range asks all partitions. */
  public boolean spansPartitions() {
    if (index != null && index.isOrdered()) {
      return false;
    }
    return prefix.values().isEmpty()
        || prefix.values().getFirst() instanceof KeyValues.Null
        || (index != null && index.isLocal());
  }

  private boolean looksUpUniqueValue() {
    return hasUniquePrefix()
        && !prefix.hasMultipleValues()
        && lowerBound == null
        && upperBound == null;
  }

  /** Returns an opener that reads each UNIQUE value once, however many outer rows have it. */
  private Function<ScanRange, RowSource> createSharingOpener(Frame frame) {
    var rowsByPrefix = new HashMap<List<@Nullable Object>, Promise<List<@Nullable Object[]>>>();
    return range ->
        RowSource.ofBatch(
            rowsByPrefix
                .computeIfAbsent(Arrays.asList(range.prefixValues()), _ -> readRange(frame, range))
                .map(ArrayList::new));
  }

  private Promise<List<@Nullable Object[]>> readRange(Frame frame, ScanRange range) {
    var rows = new ArrayList<@Nullable Object[]>(1);
    return openRange(frame, range)
        .forEachRow(rows::add)
        .map(
            _ -> {
              frame.holdBatch(range, this, HeapSizes.estimateBatchBytes(rows));
              return rows;
            });
  }

  private RowSource openForRow(Frame frame, @Nullable Object[] row, long rowLimit) {
    return openRanges(frame, row, rowLimit, range -> openRange(frame, range));
  }

  /**
   * Returns the rows of the ranges that this scan has for {@code row}, each read by {@code opener}.
   */
  RowSource openRanges(
      Frame frame, @Nullable Object[] row, long rowLimit, Function<ScanRange, RowSource> opener) {
    return openRanges(frame, row, rowLimit, Integer.MAX_VALUE, opener);
  }

  private RowSource openRanges(
      Frame frame,
      @Nullable Object[] row,
      long rowLimit,
      int maxCursorCount,
      Function<ScanRange, RowSource> opener) {
    if (index != null) {
      frame.getSession().getActivity().recordIndexScan(index.getIndex().id());
    }
    int cursorCount = Math.min(maxCursorCount, frame.getConcurrentRowCount());
    List<@Nullable Object[]> prefixes = prefix.evaluatePrefixes(frame, row);
    ScanRange.Bound lower = lowerBound == null ? null : lowerBound.evaluate(frame, row);
    ScanRange.Bound upper = upperBound == null ? null : upperBound.evaluate(frame, row);
    if ((lower == null && lowerBound != null) || (upper == null && upperBound != null)) {
      return RowSource.EMPTY;
    }
    int rowCount = (int) Math.min(rowLimit, ScanRange.ALL_ROWS);
    ScanRange.Order scanOrder =
        order == ScanRange.Order.UNORDERED && frame.isStableOrderRequired()
            ? ScanRange.Order.ASCENDING
            : order;
    List<@Nullable Object[]> firstValues =
        lower == null || upper == null ? null : listFirstValues(frame, lower, upper);
    if (firstValues == null) {
      RowSource rows =
          openPrefixes(
              cursorCount,
              prefixes,
              values ->
                  openWithKeyMemory(
                      frame,
                      new ScanRange(
                          source.table(), index, values, lower, upper, scanOrder, rowCount),
                      opener));
      return frame.holdUntilEnd(rows, this, frame.getOperandBytes());
    }
    if (index == null && source.table().getPrimaryKeyCodec().getColumnCount() == 1) {
      return KeyLookup.openKeys(frame, this, source, firstValues, rowCount);
    }
    return openPrefixes(
        cursorCount,
        firstValues,
        values ->
            opener.apply(
                new ScanRange(source.table(), index, values, null, null, order, rowCount)));
  }

  /**
   * A range of the first column spans all partitions. If it holds fewer integers than there are
   * partitions, returns those in scan order, each of which is in one partition; otherwise null.
   */
  private @Nullable List<@Nullable Object[]> listFirstValues(
      Frame frame, ScanRange.Bound lower, ScanRange.Bound upper) {
    if (!prefix.values().isEmpty()
        || (index != null && (index.isLocal() || index.isOrdered()))
        || !(lower.value() instanceof Long low && upper.value() instanceof Long high)
        || Long.compareUnsigned(high - low, frame.getRowAccess().getSchema().getPartitionCount())
            >= 0
        || high < low) {
      return null;
    }
    List<@Nullable Object[]> values =
        LongStream.rangeClosed(low, high)
            .filter(
                value ->
                    (lower.inclusive() || value != low) && (upper.inclusive() || value != high))
            .mapToObj(value -> new Object[] {value})
            .toList();
    return order == ScanRange.Order.DESCENDING ? values.reversed() : values;
  }

  private static RowSource openPrefixes(
      int cursorCount,
      List<@Nullable Object[]> prefixes,
      Function<@Nullable Object[], RowSource> opener) {
    if (prefixes.size() == 1) {
      return opener.apply(prefixes.getFirst());
    }
    return ConcatenatedSource.of(
        Batches.splitIntoChunks(prefixes, cursorCount),
        chunk ->
            ConcatenatedSource.of(
                chunk.stream().map(opener).map(RowSource::prefetch).toList(), Function.identity()));
  }

  /** The request to each partition carries both ends of {@code range}, which may be long. */
  private RowSource openWithKeyMemory(
      Frame frame, ScanRange range, Function<ScanRange, RowSource> opener) {
    long keyBytes =
        2 * HeapSizes.estimateRowBytes(range.prefixValues())
            + estimateBytes(range.lowerBound())
            + estimateBytes(range.upperBound());
    if (keyBytes < HeldBatches.MIN_COUNTED_BYTES) {
      return opener.apply(range);
    }
    int requestCount = spansPartitions() ? frame.getRowAccess().getSchema().getPartitionCount() : 1;
    return frame.holdUntilEnd(
        ConcatenatedSource.of(List.of(range), opener), this, keyBytes * (1 + 2L * requestCount));
  }

  private static long estimateBytes(ScanRange.@Nullable Bound bound) {
    return bound == null ? 0 : HeapSizes.estimateValueBytes(bound.value());
  }

  RowSource openRange(Frame frame, ScanRange range) {
    return source.readCursor(frame, this, frame.getRowReads().scanRows(range));
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, expectedRowCount);
  }

  @Override
  public PlanDescription describe() {
    List<String> conditions = prefix.describeConditions();
    Stream.of(lowerBound, upperBound)
        .filter(Objects::nonNull)
        .forEach(bound -> conditions.add(bound.describe()));
    String tableName = source.table().getTable().name();
    if (index == null && conditions.isEmpty() && order == ScanRange.Order.UNORDERED) {
      return PlanDescription.of("Seq Scan on " + tableName);
    }
    String method = order == ScanRange.Order.DESCENDING ? "Index Scan Backward" : "Index Scan";
    var details = new ArrayList<String>();
    if (!conditions.isEmpty()) {
      details.add("Index Cond: " + String.join(" AND ", conditions));
    }
    if (spansPartitions()) {
      details.add("Partitions: all");
    }
    return new PlanDescription(
            method + " using " + getIndexName() + " on " + tableName, details, List.of())
        .withConditions(prefix.listArrays());
  }

  private String getIndexName() {
    return index == null
        ? source.table().getTable().primaryKeyName()
        : source.table().getIndexName(index);
  }
}
