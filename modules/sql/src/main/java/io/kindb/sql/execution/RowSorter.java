package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows in short steps, so that no step occupies the event loop for long: it sorts runs as the
 * rows arrive and merges the runs as they are read. The sort is stable. With a small row limit it
 * holds only the first rows of one run. If the keys are slow to compare, it inserts each row into a
 * tree instead.
 */
final class RowSorter {
  private static final int RUN_LENGTH = 2048;
  static final int COMPARISONS_PER_ROW = Integer.numberOfTrailingZeros(RUN_LENGTH);
  private static final int MAX_KEPT_ROW_COUNT = 4096;

  private final Frame frame;
  private final RowOrder order;
  private final long rowLimit;
  private final List<List<@Nullable Object[]>> runs = new ArrayList<>();
  private List<@Nullable Object[]> currentRun = new ArrayList<>();
  private final @Nullable TreeSet<NumberedRow> tree;
  private long rowCount;
  private long reservedBytes;
  private @Nullable Object @Nullable [] lastKeptRow;

  private record NumberedRow(@Nullable Object[] values, long number) {}

  RowSorter(Frame frame, RowOrder order, long rowLimit) {
    this.frame = frame;
    this.order = order;
    this.rowLimit = rowLimit;
    boolean hasSlowKey =
        order.keys().stream()
            .map(key -> key.type().getScalarType())
            .anyMatch(type -> type == SqlType.JSONB || type.isRow());
    tree =
        hasSlowKey
            ? new TreeSet<>(
                Comparator.comparing(NumberedRow::values, order)
                    .thenComparingLong(NumberedRow::number))
            : null;
  }

  /** Adds all rows of {@code source}. */
  Promise<Unit> addRows(RowSource source) {
    return source.forEachBatch(
        batch -> frame.forEachIndex(batch.size(), index -> addRow(batch.get(index))));
  }

  void addRow(@Nullable Object[] row) {
    frame.getExecution().recordWork(COMPARISONS_PER_ROW * order.estimateComparisonWork(row));
    if (tree != null) {
      insertRow(tree, row);
      return;
    }
    if (lastKeptRow != null && order.compare(row, lastKeptRow) >= 0) {
      return;
    }
    currentRun.add(reserveRow(row));
    boolean discardsRows = rowLimit <= MAX_KEPT_ROW_COUNT;
    if (currentRun.size() < (discardsRows ? 2 * rowLimit : RUN_LENGTH)) {
      return;
    }
    currentRun.sort(order);
    if (discardsRows) {
      while (currentRun.size() > Math.max(1, rowLimit)) {
        releaseRow(currentRun.removeLast());
      }
      lastKeptRow = currentRun.getLast();
    } else {
      runs.add(currentRun);
      currentRun = new ArrayList<>();
    }
  }

  private void insertRow(NavigableSet<NumberedRow> rows, @Nullable Object[] row) {
    if (rows.size() >= rowLimit) {
      if (rows.isEmpty() || order.compare(row, rows.last().values) >= 0) {
        return;
      }
      releaseRow(rows.removeLast().values);
    }
    rows.add(new NumberedRow(reserveRow(row), rowCount++));
  }

  private @Nullable Object[] reserveRow(@Nullable Object[] row) {
    long byteCount = HeapSizes.estimateRowBytes(row);
    frame.reserveMemory(byteCount);
    reservedBytes += byteCount;
    return row;
  }

  private void releaseRow(@Nullable Object[] row) {
    long byteCount = HeapSizes.estimateRowBytes(row);
    frame.releaseMemory(byteCount);
    reservedBytes -= byteCount;
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Declares that this sorter is no longer referenced. */
  void releaseMemory() {
    frame.releaseMemory(reservedBytes);
    reservedBytes = 0;
  }

  /** Ends the input and returns the rows in order. */
  Iterator<@Nullable Object[]> finish() {
    if (tree != null) {
      return tree.stream().map(NumberedRow::values).iterator();
    }
    currentRun.sort(order);
    if (runs.isEmpty()) {
      return currentRun.iterator();
    }
    runs.add(currentRun);
    return new Merger();
  }

  private final class Merger implements Iterator<@Nullable Object[]> {
    private final int[] positions = new int[runs.size()];
    private final PriorityQueue<Integer> runIndexes =
        new PriorityQueue<>(
            Comparator.comparing(this::peekRow, order).thenComparing(Comparator.naturalOrder()));

    Merger() {
      IntStream.range(0, runs.size()).forEach(this::enqueueRun);
    }

    @Override
    public boolean hasNext() {
      return !runIndexes.isEmpty();
    }

    @Override
    public @Nullable Object[] next() {
      int runIndex = runIndexes.remove();
      @Nullable Object[] row = peekRow(runIndex);
      positions[runIndex]++;
      enqueueRun(runIndex);
      return row;
    }

    private @Nullable Object[] peekRow(int runIndex) {
      return runs.get(runIndex).get(positions[runIndex]);
    }

    private void enqueueRun(int runIndex) {
      if (positions[runIndex] < runs.get(runIndex).size()) {
        runIndexes.add(runIndex);
      }
    }
  }
}
