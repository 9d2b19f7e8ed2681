package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.Accumulator;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes one window function, and stores its value at {@code resultIndex} of each row.
 *
 * @param sortExpressions the PARTITION BY expressions, then the ORDER BY expressions
 * @param order an order of the values of {@code sortExpressions}
 */
public record Window(
    Operator input,
    WindowFunction function,
    List<BoundExpression> sortExpressions,
    int partitionKeyCount,
    RowOrder order,
    int resultIndex,
    RetainedColumns retained)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    frame.requireStableOrder();
    var sorter = new RowSorter(frame, order, NO_LIMIT);
    return RowSource.defer(
        sorter
            .addRows(
                input
                    .openMeasured(frame, NO_LIMIT)
                    .mapBatches(batch -> frame.evaluateRows(batch, row -> createEntry(frame, row))))
            .map(_ -> new ResultSource(frame, this, sorter.finish())));
  }

  /** Returns the sort values, followed by the extended row and the aggregate's inputs. */
  private @Nullable Object[] createEntry(Frame frame, @Nullable Object[] row) {
    int keyCount = sortExpressions.size();
    @Nullable Object[] entry = Arrays.copyOf(frame.evaluateAll(sortExpressions, row), keyCount + 2);
    entry[keyCount] = retained.copyRow(row);
    if (function instanceof WindowFunction.Aggregation(AggregateCall call)) {
      entry[keyCount + 1] = call.evaluateInputs(frame, row);
    }
    return entry;
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("WindowAgg", input);
  }

  /** Computes the function for one group of peers at a time. */
  private static final class ResultSource implements RowSource {
    /** A running aggregate can have a result of the size of its input for each row. */
    private static final long MAX_BATCH_RESULT_BYTES = 256 << 10;

    private final Frame frame;
    private final Window window;
    private final RowOrder partitionOrder;
    private final Iterator<@Nullable Object[]> entries;
    private final Deque<@Nullable Object[]> peers = new ArrayDeque<>();
    private @Nullable Object @Nullable [] nextEntry;
    private @Nullable Object @Nullable [] previousEntry;
    private @Nullable Accumulator accumulator;
    private @Nullable Object aggregateResult;
    private boolean hasAllPeers;
    private long rowNumber;
    private long rank;
    private long denseRank;
    private long batchResultBytes;

    ResultSource(Frame frame, Window window, Iterator<@Nullable Object[]> entries) {
      this.frame = frame;
      this.window = window;
      this.entries = entries;
      partitionOrder = new RowOrder(window.order.keys().subList(0, window.partitionKeyCount));
      nextEntry = entries.hasNext() ? entries.next() : null;
    }

    @Override
    public Promise<List<@Nullable Object[]>> readBatch() {
      var batch = new ArrayList<@Nullable Object[]>();
      batchResultBytes = 0;
      return Promise.repeatWhile(
              () ->
                  fillBatch(batch)
                      ? Promise.of(false)
                      : frame.getExecution().recordProgress(BATCH_SIZE).map(_ -> true))
          .then(
              _ -> {
                frame.holdBatch(this, null, batchResultBytes);
                frame.getExecution().recordWork(batchResultBytes);
                return frame.emitBatch(batch);
              });
    }

    /** Returns false if it has stopped within a large group of peers. */
    private boolean fillBatch(List<@Nullable Object[]> batch) {
      while (batch.size() < BATCH_SIZE
          && !Batches.isFull(batch)
          && batchResultBytes < MAX_BATCH_RESULT_BYTES
          && (!peers.isEmpty() || nextEntry != null)) {
        if (peers.isEmpty()) {
          startPeers(requireNonNull(nextEntry));
        }
        if (!hasAllPeers && !readPeers()) {
          return false;
        }
        batch.add(computeNextRow());
      }
      return true;
    }

    /** Returns a copy, since the sorter retains its rows. */
    private @Nullable Object[] computeNextRow() {

      @Nullable Object[] row = peers.remove().clone();
      rowNumber++;
      row[window.resultIndex] =
          switch (window.function) {
            case WindowFunction.Ranking.ROW_NUMBER -> rowNumber;
            case WindowFunction.Ranking.RANK -> rank;
            case WindowFunction.Ranking.DENSE_RANK -> denseRank;
            case WindowFunction.Aggregation _ -> aggregateResult;
          };
      return row;
    }

    private void startPeers(@Nullable Object[] firstEntry) {
      if (previousEntry == null || partitionOrder.compare(previousEntry, firstEntry) != 0) {
        startPartition();
      }
      previousEntry = firstEntry;
      rank = rowNumber + 1;
      denseRank++;
      hasAllPeers = false;
    }

    /** Reads up to one batch of the current group, and returns whether the group is complete. */
    private boolean readPeers() {
      int keyCount = window.sortExpressions.size();
      for (int count = 0;
          nextEntry != null && window.order.compare(requireNonNull(previousEntry), nextEntry) == 0;
          count++) {
        if (count == BATCH_SIZE || (count > 0 && frame.getExecution().isIterationExhausted())) {
          return false;
        }
        peers.add((@Nullable Object[]) nextEntry[keyCount]);
        if (accumulator != null && nextEntry[keyCount + 1] instanceof Object[] inputs) {
          accumulator.add(inputs);
        }
        nextEntry = entries.hasNext() ? entries.next() : null;
      }
      aggregateResult = accumulator == null ? null : accumulator.getResult();
      batchResultBytes += HeapSizes.estimateValueBytes(aggregateResult);
      hasAllPeers = true;
      return true;
    }

    private void startPartition() {
      rowNumber = 0;
      denseRank = 0;
      if (window.function instanceof WindowFunction.Aggregation(AggregateCall call)) {
        accumulator = call.createAccumulator(frame);
      }
    }
  }
}
