package io.kindb.transaction.undo;

import io.kindb.kvclient.Gateway;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.function.LongConsumer;

/**
 * Reads the rows of one level of tables, or else the references, and undoes them in batches. See
 * journal/design/undo-pacing.md.
 */
final class UndoPass {
  private static final int MIN_BATCH_COUNT = 2_048;
  private static final int MAX_BATCH_COUNT = 16_384;

  /** A batch costs two log entries in each of its partitions, however few rows they have. */
  private static final int CHANGES_PER_PARTITION = 4;

  /** A batch is also full at this size for each of the changes that it may have. */
  private static final int BYTES_PER_CHANGE = 128;

  /** The write buffers must have this size for each change of a batch above the minimum. */
  private static final int WRITE_BUFFER_BYTES_PER_CHANGE = 8 << 10;

  /** Bounds the added time of an undo whose batches are slow. */
  private static final long MAX_PAUSE_MILLIS = 50;

  /** Changes that are committed together, in units that cannot be divided. */
  private final class Batch {
    final List<List<UndoItem>> units = new ArrayList<>();
    private int itemCount;
    private long byteCount;

    void addUnit(List<UndoItem> unit) {
      units.add(unit);
      itemCount += unit.size();
      unit.forEach(item -> byteCount += item.change().computeSizeBytes());
    }

    boolean isFull() {
      return itemCount >= fullBatchCount || byteCount >= (long) BYTES_PER_CHANGE * fullBatchCount;
    }
  }

  private final Gateway gateway;
  private final PageReader reader;
  private final BatchRunner runner;
  private final UndecidedChanges undecidedChanges;
  private final LongConsumer memoryCheck;
  private final DeferredRows deferredRows;
  private final int fullBatchCount;

  /** Completes when the last batch so far has been read. */
  private Promise<?> lastRead = Promise.done();

  /**
   * @param memoryCheck reserves the heap of the undo with that of this pass, or throws
   * @param tableIds empty for the references
   */
  UndoPass(
      Gateway gateway,
      DeleteSource source,
      BatchRunner runner,
      UndecidedChanges undecidedChanges,
      LongConsumer memoryCheck,
      SortedSet<Integer> tableIds) {
    this.gateway = gateway;
    this.runner = runner;
    this.undecidedChanges = undecidedChanges;
    this.memoryCheck = memoryCheck;
    deferredRows = new DeferredRows(gateway.getLatestSchema(), tableIds);
    long bufferBytes =
        MemoryClass.WRITE_BUFFERS.computeShareBytes(gateway.cluster().getMinMemoryBudgetBytes());
    fullBatchCount =
        Math.clamp(
            Math.min(
                (long) CHANGES_PER_PARTITION * gateway.getLatestSchema().getPartitionCount(),
                bufferBytes / WRITE_BUFFER_BYTES_PER_CHANGE),
            MIN_BATCH_COUNT,
            MAX_BATCH_COUNT);
    reader =
        new PageReader(
            source,
            tableIds,
            PageReader.DEFAULT_MAX_PARTITION_COUNT * fullBatchCount / MIN_BATCH_COUNT);
  }

  /**
   * The commit of a large batch waits for the slowest of thousands of partitions, so the next one
   * is prepared meanwhile. Rows that depend on each other are deferred, and then run in order.
   */
  Promise<Unit> undoChanges() {
    return Parallel.forEach(
            Collections.nCopies(isPipelined() ? 2 : 1, Unit.VALUE), _ -> undoBatches())
        .then(
            _ ->
                deferredRows.getHeapBytes() == 0
                    ? Promise.done()
                    : gateway
                        .loop()
                        .executeBlocking(deferredRows::sortUnits)
                        .then(this::undoInOrder));
  }

  private boolean isPipelined() {
    return fullBatchCount > MIN_BATCH_COUNT;
  }

  private Promise<Unit> undoBatches() {
    return Promise.repeatWhile(
            () -> {
              Promise<Batch> batch = lastRead.then(_ -> readBatch());
              lastRead = batch;
              return batch.then(this::undoBatch);
            })
        .recover(
            failure -> {
              // The other sequence of batches ends at its next read.
              lastRead = Promise.failed(failure);
              return Promise.failed(failure);
            });
  }

  /**
   * Yields false for an empty batch. While this loop has clients, a pause of half its duration
   * follows a full batch.
   */
  private Promise<Boolean> undoBatch(Batch batch) {
    if (batch.units.isEmpty()) {
      return Promise.of(false);
    }
    EventLoop loop = gateway.loop();
    long startMillis = loop.getMonotonicMillis();
    return runner
        .undoUnits(batch.units)
        .then(
            _ ->
                batch.isFull() && loop.getScheduler().getLongReads().isContended()
                    ? loop.sleep(
                        Math.min((loop.getMonotonicMillis() - startMillis) / 2, MAX_PAUSE_MILLIS))
                    : Promise.done())
        .map(_ -> true);
  }

  private Promise<Unit> undoInOrder(List<List<UndoItem>> units) {
    Iterator<List<UndoItem>> remainingUnits = units.iterator();
    return Promise.repeatWhile(
        () -> {
          var batch = new Batch();
          while (remainingUnits.hasNext() && !batch.isFull()) {
            batch.addUnit(remainingUnits.next());
          }
          return undoBatch(batch);
        });
  }

  private Promise<Batch> readBatch() {
    var batch = new Batch();
    return Promise.repeatWhile(
            () -> {
              // Two references of one row would make concurrent batches conflict.
              while (reader.hasBufferedPage()
                  && (!batch.isFull() || (isPipelined() && reader.isInsideResponse()))) {
                for (UndoItem recorded : reader.removePage()) {
                  UndoItem item = undecidedChanges.resolveItem(recorded);
                  if (item != null && !deferredRows.tryAddItem(item)) {
                    batch.addUnit(List.of(item));
                  }
                }
              }
              memoryCheck.accept(deferredRows.getHeapBytes());
              return batch.isFull() || !reader.hasUnreadPages()
                  ? Promise.of(false)
                  : reader.readRound().map(_ -> true);
            })
        .map(_ -> batch);
  }
}
