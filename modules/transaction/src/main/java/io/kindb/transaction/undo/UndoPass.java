package io.kindb.transaction.undo;

import io.kindb.kvclient.Gateway;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.function.LongConsumer;

/**
 * Reads the rows of one level of tables, or else the references, and undoes them one batch at a
 * time. See journal/design/undo-pacing.md.
 */
final class UndoPass {
  /** A batch costs two log entries in each of its partitions, however few rows they have. */
  private static final int MIN_BATCH_COUNT = 2_048;

  private static final int MIN_BATCH_BYTES = 256 << 10;

  /** Bounds the added time of an undo whose batches are slow. */
  private static final long MAX_PAUSE_MILLIS = 50;

  /** Changes that are committed together, in units that cannot be divided. */
  private static final class Batch {
    final List<List<UndoItem>> units = new ArrayList<>();
    private int itemCount;
    private long byteCount;

    void addUnit(List<UndoItem> unit) {
      units.add(unit);
      itemCount += unit.size();
      unit.forEach(item -> byteCount += item.change().computeSizeBytes());
    }

    boolean isFull() {
      return itemCount >= MIN_BATCH_COUNT || byteCount >= MIN_BATCH_BYTES;
    }
  }

  private final Gateway gateway;
  private final PageReader reader;
  private final BatchRunner runner;
  private final UndecidedChanges undecidedChanges;
  private final LongConsumer memoryCheck;
  private final DeferredRows deferredRows;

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
    reader = new PageReader(source, tableIds);
    deferredRows = new DeferredRows(gateway.getLatestSchema(), tableIds);
  }

  Promise<Unit> undoChanges() {
    return Promise.repeatWhile(() -> readBatch().then(this::undoBatch))
        .then(
            _ ->
                deferredRows.getHeapBytes() == 0
                    ? Promise.done()
                    : gateway
                        .loop()
                        .executeBlocking(deferredRows::sortUnits)
                        .then(this::undoInOrder));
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
              while (reader.hasBufferedPage() && !batch.isFull()) {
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
