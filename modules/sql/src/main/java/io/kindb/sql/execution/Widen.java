package io.kindb.sql.execution;

import org.jspecify.annotations.Nullable;

/** Moves the columns of each row to {@code range} of a row that has {@code columnCount} columns. */
public record Widen(Operator input, ColumnRange range, int columnCount) implements Operator {
  public static Operator of(Operator input, ColumnRange range, int columnCount) {
    return range.end() - range.start() == columnCount
        ? input
        : new Widen(input, range, columnCount);
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return widenRows(input.openMeasured(frame, rowLimit));
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return widenRows(input.openMeasuredExpecting(frame, expectedRowCount));
  }

  RowSource widenRows(RowSource source) {
    @Nullable Object[] nullRow = new Object[columnCount];
    return RowWindow.splitBatches(source, Math.ceilDiv(Batches.MAX_VALUE_COUNT, columnCount))
        .mapRows(row -> range.mergeRow(nullRow, row, 0));
  }

  @Override
  public PlanDescription describe() {
    return input.describeMeasured();
  }
}
