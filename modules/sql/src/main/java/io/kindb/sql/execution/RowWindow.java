package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The number of rows that an operator processes together. A large window saves round trips, and a
 * small one memory, so an adaptive window doubles while its output is small, and halves otherwise.
 */
final class RowWindow {
  interface BatchMapper {
    Promise<RowSource> mapBatch(List<@Nullable Object[]> rows);
  }

  static final int MAX_ROW_COUNT = 1024;

  static final long TARGET_BYTES = 1 << 20;

  private final boolean adaptive;
  private final int initialRowCount;
  private int rowCount;
  private long yieldedBytes;

  RowWindow(int initialRowCount, boolean adaptive) {
    this.adaptive = adaptive;
    this.initialRowCount = initialRowCount;
    rowCount = initialRowCount;
  }

  /**
   * Makes a window that is not adaptive grow while the candidates of its rows are small, up to the
   * ranges that a join may read at once.
   */
  RowSource measureCandidates(RowSource candidates) {
    return candidates.mapRows(this::measureRow);
  }

  /**
   * Concatenates the sources that {@code processor} opens for successive windows of {@code rows}.
   */
  RowSource processRows(
      List<@Nullable Object[]> rows, Function<List<@Nullable Object[]>, RowSource> processor) {
    int[] position = {0};
    return new ConcatenatedSource(
        () -> {
          int start = position[0];
          if (start == rows.size()) {
            return Promise.of(Optional.empty());
          }
          adjustRowCount();
          position[0] = Math.min(rows.size(), start + rowCount);
          RowSource output = processor.apply(rows.subList(start, position[0]));
          return Promise.of(Optional.of(adaptive ? output.mapRows(this::measureRow) : output));
        });
  }

  /**
   * Returns {@code source}, in batches of one row if the calls of {@code expressions} require that.
   */
  static RowSource splitForCalls(Frame frame, List<BoundExpression> expressions, RowSource source) {
    return frame.requiresSingleRows(expressions) ? splitBatches(source, 1) : source;
  }

  /**
   * Returns the input of a write, in batches of one row if the plan {@link RoutineUse#ordersRows}.
   */
  static RowSource splitForWrites(Frame frame, RowSource source) {
    return frame.getExecution().ordersRows() ? splitBatches(source, 1) : source;
  }

  /** Returns {@code source} in batches of at most {@code maxRowCount} rows. */
  static RowSource splitBatches(RowSource source, int maxRowCount) {
    var window = new RowWindow(maxRowCount, false);
    return source.flatMapBatches(
        batch -> window.processRows(batch, rows -> RowSource.ofBatch(Promise.of(rows))));
  }

  static RowSource mapEachRow(List<@Nullable Object[]> batch, BatchMapper mapper) {
    return new RowWindow(1, false)
        .processRows(batch, rows -> RowSource.defer(mapper.mapBatch(rows)));
  }

  /** Yields the results before the row that raises a data exception, and fails only after them. */
  static RowSource mapUntilError(List<@Nullable Object[]> batch, BatchMapper mapper) {
    Promise<RowSource> rows =
        Promise.start(() -> mapper.mapBatch(batch))
            .recover(
                failure ->
                    Filter.isDataException(failure)
                        ? Promise.of(mapEachRow(batch, mapper))
                        : Promise.failed(failure));
    var sources = List.of(rows.map(Optional::of)).iterator();
    return new ConcatenatedSource(
        () -> sources.hasNext() ? sources.next() : Promise.of(Optional.empty()));
  }

  private @Nullable Object[] measureRow(@Nullable Object[] row) {
    yieldedBytes += HeapSizes.estimateRowBytes(row);
    return row;
  }

  private void adjustRowCount() {
    if (yieldedBytes > 0) {
      long nextCount = yieldedBytes < TARGET_BYTES ? 2L * rowCount : rowCount / 2;
      rowCount =
          adaptive
              ? Math.clamp(nextCount, 1, MAX_ROW_COUNT)
              : Math.clamp(nextCount, initialRowCount, IndexScan.MAX_JOIN_CURSOR_COUNT);
      yieldedBytes = 0;
    }
  }
}
