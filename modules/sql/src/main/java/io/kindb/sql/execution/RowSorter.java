package io.kindb.sql.execution;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows in short steps, so that no step occupies the event loop for long: it sorts runs as the
 * rows arrive and merges the runs as they are read. The sort is stable. With a small row limit it
 * holds only the first rows of one run.
 */
final class RowSorter {
  private static final int RUN_LENGTH = 2048;
  private static final int MAX_KEPT_ROW_COUNT = 4096;

  private final Frame frame;
  private final RowOrder order;
  private final long rowLimit;
  private final List<List<@Nullable Object[]>> runs = new ArrayList<>();
  private List<@Nullable Object[]> currentRun = new ArrayList<>();
  private @Nullable Object @Nullable [] lastKeptRow;

  RowSorter(Frame frame, RowOrder order, long rowLimit) {
    this.frame = frame;
    this.order = order;
    this.rowLimit = rowLimit;
  }

  void addRow(@Nullable Object[] row) {
    if (lastKeptRow != null && order.compare(row, lastKeptRow) >= 0) {
      return;
    }
    currentRun.add(frame.reserveRow(row));
    boolean discardsRows = rowLimit <= MAX_KEPT_ROW_COUNT;
    if (currentRun.size() < (discardsRows ? Math.max(RUN_LENGTH, 2 * rowLimit) : RUN_LENGTH)) {
      return;
    }
    currentRun.sort(order);
    if (discardsRows) {
      while (currentRun.size() > rowLimit) {
        frame.releaseRow(currentRun.removeLast());
      }
      lastKeptRow = currentRun.getLast();
    } else {
      runs.add(currentRun);
      currentRun = new ArrayList<>();
    }
  }

  /** Ends the input and returns the rows in order. */
  Iterator<@Nullable Object[]> finish() {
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
