package io.kindb.sql.execution;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Skips {@code offset} rows and stops after {@code count}. A null value disables either. */
public record Limit(Operator input, BoundExpression count, BoundExpression offset)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    frame.requireStableOrder();
    return RowSource.defer(frame.evaluateOnce(_ -> openWithBounds(frame, rowLimit)));
  }

  private RowSource openWithBounds(Frame frame, long rowLimit) {
    long skipCount = offset.evaluate(Frame.EMPTY_ROW, frame) instanceof Long value ? value : 0;
    long rowCount = count.evaluate(Frame.EMPTY_ROW, frame) instanceof Long value ? value : NO_LIMIT;
    if (skipCount < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
    }
    if (rowCount < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
    }
    if (rowCount == 0) {
      return RowSource.EMPTY;
    }
    long end = skipCount + Math.min(Math.min(rowCount, rowLimit), NO_LIMIT - skipCount);
    RowSource source = openFirstRows(frame, input, end);
    return skipCount == 0 ? source : skipRows(source, skipCount);
  }

  /** Opens {@code input} so that it locks and calls nothing beyond its first {@code end} rows. */
  public static RowSource openFirstRows(Frame frame, Operator input, long end) {
    LockRows locking = end == NO_LIMIT ? null : LockRows.findOutermost(input);
    if (locking != null) {
      locking.recordPartialRead(frame, input, end);
    }
    return truncateSource(input.openMeasured(frame, end), end);
  }

  /** Returns the first {@code rowCount} rows of {@code source}, and reads no further. */
  static RowSource truncateSource(RowSource source, long rowCount) {
    long[] remaining = {rowCount};
    return () -> {
      if (remaining[0] == 0) {
        return RowSource.EMPTY.readBatch();
      }
      return source.readBatch().map(batch -> batch.subList(0, takeRows(remaining, batch)));
    };
  }

  private static RowSource skipRows(RowSource source, long skipCount) {
    long[] remaining = {skipCount};
    return source.mapBatches(
        batch -> Promise.of(batch.subList(takeRows(remaining, batch), batch.size())));
  }

  /**
   * Subtracts from {@code remaining} as many rows of {@code batch} as it allows, and counts them.
   */
  private static int takeRows(long[] remaining, List<@Nullable Object[]> batch) {
    int rowCount = (int) Math.min(remaining[0], batch.size());
    remaining[0] -= rowCount;
    return rowCount;
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Limit", input);
  }
}
