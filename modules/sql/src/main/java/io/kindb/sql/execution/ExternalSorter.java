package io.kindb.sql.execution;

import io.kindb.catalog.Row;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort that writes its rows to disk as a sorted run whenever the statement's memory is
 * nearly full.
 */
final class ExternalSorter {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int MAX_MERGED_RUN_COUNT = 256;

  private final Frame frame;
  private final RowOrder order;
  private final long rowLimit;
  private RowSorter sorter;
  private List<SpilledRun> runs = new ArrayList<>(0);

  /** Rows after the first {@code rowLimit} may be dropped. */
  ExternalSorter(Frame frame, RowOrder order, long rowLimit) {
    this.frame = frame;
    this.order = order;
    this.rowLimit = rowLimit;
    sorter = new RowSorter(frame, order, rowLimit);
  }

  Promise<Unit> addRows(List<@Nullable Object[]> rows) {
    StatementExecution execution = frame.getExecution();
    Iterator<@Nullable Object[]> remaining = rows.iterator();
    // The handle of a row to lock is compared by identity.
    boolean canSpill =
        rows.isEmpty() || Stream.of(rows.getFirst()).noneMatch(Row.class::isInstance);
    return Promise.repeatWhile(
        () -> {
          while (remaining.hasNext()) {
            if (execution.isIterationExhausted()) {
              return execution.recordProgress(0).map(_ -> true);
            }
            @Nullable Object[] row = remaining.next();
            if (canSpill && execution.needsSpill(sorter.getReservedBytes(), row)) {
              return spillRun()
                  .map(
                      _ -> {
                        sorter.addRow(row);
                        return true;
                      });
            }
            sorter.addRow(row);
          }
          return Promise.of(false);
        });
  }

  /** Ends the input, and returns the rows in order. */
  RowSource finishRows() {
    return runs.isEmpty()
        ? frame.createSource(sorter.finish())
        : RowSource.defer(
            spillRun()
                .then(_ -> Promise.repeatWhile(this::mergeRuns))
                .map(_ -> new RunMerger(frame, order, runs)));
  }

  private Promise<Unit> spillRun() {
    return appendRun(frame.createSource(sorter.finish()))
        .map(
            unit -> {
              sorter.releaseMemory();
              sorter = new RowSorter(frame, order, rowLimit);
              return unit;
            });
  }

  private Promise<Unit> appendRun(RowSource rows) {
    return SpilledRun.writeRun(
            frame,
            Limit.truncateSource(rows, rowLimit).mergeBatches(frame, RowWindow.MAX_ROW_COUNT),
            BLOCK_BYTES,
            _ -> {})
        .map(
            run -> {
              runs.add(run);
              return Unit.VALUE;
            });
  }

  /** Merges groups of adjacent runs, unless one merge can read them all. Yields whether it did. */
  private Promise<Boolean> mergeRuns() {
    long blockBytes = runs.stream().mapToLong(SpilledRun::getMaxBlockBytes).reduce(1, Math::max);
    int groupSize = Math.clamp(frame.getMaxMergedBytes() / blockBytes, 2, MAX_MERGED_RUN_COUNT);
    if (runs.size() <= groupSize) {
      return Promise.of(false);
    }
    List<List<SpilledRun>> groups = Batches.splitIntoChunks(runs, groupSize);
    runs = new ArrayList<>();
    return Batches.forEachSerially(groups, group -> appendRun(new RunMerger(frame, order, group)))
        .map(_ -> true);
  }
}
