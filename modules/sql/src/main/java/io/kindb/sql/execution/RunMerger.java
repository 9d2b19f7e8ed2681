package io.kindb.sql.execution;

import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs, with one block of each in memory. Equal rows keep the order of their runs.
 */
final class RunMerger implements RowSource {
  private record Cursor(int runIndex, RowSource source, Deque<@Nullable Object[]> rows) {}

  private final Frame frame;
  private final RowOrder order;
  private final PriorityQueue<Cursor> readyCursors;
  private final List<Cursor> emptyCursors = new ArrayList<>();

  RunMerger(Frame frame, RowOrder order, List<SpilledRun> runs) {
    this.frame = frame;
    this.order = order;
    readyCursors =
        new PriorityQueue<>(
            Comparator.<Cursor, @Nullable Object[]>comparing(
                    cursor -> cursor.rows.getFirst(), order)
                .thenComparingInt(Cursor::runIndex));
    runs.forEach(
        run ->
            emptyCursors.add(
                new Cursor(
                    emptyCursors.size(),
                    run.openBlocks(0, Integer.MAX_VALUE),
                    new ArrayDeque<>())));
    frame.holdBatch(this, null, runs.stream().mapToLong(SpilledRun::getMaxBlockBytes).sum());
  }

  @Override
  public Promise<List<@Nullable Object[]>> readBatch() {
    return Parallel.forEach(
            emptyCursors,
            cursor ->
                cursor
                    .source
                    .readBatch()
                    .map(rows -> cursor.rows.addAll(rows) && readyCursors.add(cursor)))
        .then(_ -> frame.emitBatch(takeRows()));
  }

  private List<@Nullable Object[]> takeRows() {
    emptyCursors.clear();
    var batch = new ArrayList<@Nullable Object[]>();
    while (emptyCursors.isEmpty()
        && !readyCursors.isEmpty()
        && batch.size() < BATCH_SIZE
        && (batch.isEmpty() || !frame.getExecution().isIterationExhausted())) {
      Cursor cursor = readyCursors.remove();
      batch.add(cursor.rows.removeFirst());
      frame
          .getExecution()
          .recordWork(
              RowSorter.COMPARISONS_PER_ROW * order.estimateComparisonWork(batch.getLast()));
      (cursor.rows.isEmpty() ? emptyCursors : readyCursors).add(cursor);
    }
    if (batch.isEmpty()) {
      frame.holdBatch(this, null, 0);
    }
    return batch;
  }
}
