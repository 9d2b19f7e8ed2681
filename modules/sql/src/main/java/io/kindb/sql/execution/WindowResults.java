package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import io.kindb.sql.ast.WindowFrame;
import io.kindb.sql.expression.Accumulator;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a {@link Window} over its sorted entries, one partition at a time, in short steps. */
final class WindowResults implements RowSource {
  /** A running aggregate can have a result of the size of its input for each row. */
  private static final long MAX_BATCH_RESULT_BYTES = 256 << 10;

  /** The work, in characters, of reading or aggregating one entry. */
  private static final int WORK_PER_STEP = 256;

  private final Frame frame;
  private final Window window;
  private final WindowFrame<Long> windowFrame;
  private final RowOrder partitionOrder;
  private final Iterator<@Nullable Object[]> entries;
  private @Nullable Object @Nullable [] nextEntry;
  private WindowPartition partition;
  private boolean isPartitionComplete;
  private int position;

  /** Holds the rows from {@link #aggregatedStart} to {@link #aggregatedEnd}, in its own memory. */
  private @Nullable Accumulator accumulator;

  private @Nullable Frame accumulatorMemory;
  private int aggregatedStart;
  private int aggregatedEnd;
  private @Nullable Object aggregateResult;
  private boolean hasAggregateResult;
  private long batchResultBytes;

  WindowResults(
      Frame frame,
      Window window,
      WindowFrame<Long> windowFrame,
      Iterator<@Nullable Object[]> entries) {
    this.frame = frame;
    this.window = window;
    this.windowFrame = windowFrame;
    this.entries = entries;
    partitionOrder = new RowOrder(window.order().keys().subList(0, window.partitionKeyCount()));
    partition = new WindowPartition(windowFrame);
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
                    : frame.getExecution().recordProgress(0).map(_ -> true))
        .then(
            _ -> {
              frame.holdBatch(this, null, batchResultBytes);
              frame.getExecution().recordWork(batchResultBytes);
              return frame.emitBatch(batch);
            });
  }

  /** Returns false if the statement has used up its turn first. */
  private boolean fillBatch(List<@Nullable Object[]> batch) {
    while (batch.size() < BATCH_SIZE
        && !Batches.isFull(batch)
        && batchResultBytes < MAX_BATCH_RESULT_BYTES
        && (position < partition.getSize() || nextEntry != null)) {
      if (frame.getExecution().isIterationExhausted()) {
        return false;
      }
      frame.getExecution().recordWork(WORK_PER_STEP);
      if (!isPartitionComplete) {
        readEntry();
      } else if (position == partition.getSize()) {
        partition = new WindowPartition(windowFrame);
        isPartitionComplete = false;
        position = 0;
        accumulator = null;
      } else {
        switch (window.function()) {
          case WindowFunction.Positional call ->
              emitRow(batch, partition.computeValue(call.name(), position));
          case WindowFunction.Aggregation(AggregateCall call) -> advanceAggregate(call, batch);
        }
      }
    }
    return true;
  }

  private void readEntry() {
    if (nextEntry != null && partition.acceptsEntry(nextEntry, partitionOrder)) {
      frame.getExecution().recordWork(2 * window.order().estimateComparisonWork(nextEntry));
      partition.addEntry(nextEntry, window.order());
      nextEntry = entries.hasNext() ? entries.next() : null;
    } else {
      isPartitionComplete = true;
    }
  }

  /** Adds one row of the current frame, or emits the result. A new start begins a new aggregate. */
  private void advanceAggregate(AggregateCall call, List<@Nullable Object[]> batch) {
    int start = partition.getFrameStart(position);
    if (accumulator == null || start != aggregatedStart) {
      if (accumulatorMemory != null) {
        accumulatorMemory.close();
      }
      accumulatorMemory = frame.openMemoryScope();
      accumulator = call.createAccumulator(accumulatorMemory);
      aggregatedStart = start;
      aggregatedEnd = start;
      hasAggregateResult = false;
    }
    if (aggregatedEnd < partition.getFrameEnd(position)) {
      @Nullable Object[] inputs = partition.findInputs(aggregatedEnd++);
      if (inputs != null) {
        accumulator.add(inputs);
        hasAggregateResult = false;
      }
      return;
    }
    if (!hasAggregateResult) {
      aggregateResult = accumulator.getResult();
      batchResultBytes += HeapSizes.estimateValueBytes(aggregateResult);
      hasAggregateResult = true;
    }
    emitRow(batch, aggregateResult);
  }

  /** Emits a copy, since the sorter retains its rows. */
  private void emitRow(List<@Nullable Object[]> batch, @Nullable Object value) {
    @Nullable Object[] row = partition.getRow(position++).clone();
    row[window.resultIndex()] = value;
    batch.add(row);
  }
}
