package io.kindb.transaction.undo;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;

/** Reads the rows of one level of tables, or else the references, and undoes them in batches. */
final class UndoPass {
  private static final int CONCURRENT_BATCH_COUNT = 4;
  private static final int MIN_BATCH_COUNT = 512;
  private static final int MIN_BATCH_BYTES = 256 << 10;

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
  private final DeleteSource source;
  private final BatchRunner runner;
  private final MemoryReservation memory;
  private final SortedSet<Integer> tableIds;
  private final DeferredRows deferredRows;
  private final ArrayDeque<Integer> partitionIds = new ArrayDeque<>();
  private final ArrayDeque<DeletePage> pages = new ArrayDeque<>();
  private int pagePartitionId;
  private long afterPageId;
  private Promise<Batch> lastBatch = Promise.of(new Batch());
  private boolean hasFailed;

  /** {@code tableIds} is empty for the references. */
  UndoPass(
      Gateway gateway,
      DeleteSource source,
      BatchRunner runner,
      MemoryReservation memory,
      SortedSet<Integer> tableIds) {
    this.gateway = gateway;
    this.source = source;
    this.runner = runner;
    this.memory = memory;
    this.tableIds = tableIds;
    deferredRows = new DeferredRows(gateway.getLatestSchema(), tableIds);
    source
        .getSummaries()
        .forEach(
            (partitionId, summary) -> {
              if (tableIds.isEmpty()
                  ? summary.referenceCount() > 0
                  : !Collections.disjoint(tableIds, summary.tableIds())) {
                partitionIds.add(partitionId);
              }
            });
  }

  /** Concurrent batches share no page, and so no row of {@link UndoProgress}. */
  Promise<Unit> undoChanges() {
    return Parallel.forEach(
            Collections.nCopies(CONCURRENT_BATCH_COUNT, Unit.VALUE),
            _ -> Promise.repeatWhile(this::undoNextBatch))
        .then(
            _ ->
                deferredRows.getHeapBytes() == 0
                    ? Promise.done()
                    : gateway
                        .loop()
                        .executeBlocking(deferredRows::sortUnits)
                        .then(this::undoInOrder));
  }

  private Promise<Boolean> undoNextBatch() {
    lastBatch = lastBatch.then(_ -> readBatch());
    return lastBatch
        .then(
            batch ->
                batch.units.isEmpty() || hasFailed
                    ? Promise.of(false)
                    : runner.undoUnits(batch.units).map(_ -> true))
        .recover(
            failure -> {
              hasFailed = true;
              return Promise.failed(failure);
            });
  }

  private Promise<Unit> undoInOrder(List<List<UndoItem>> units) {
    Iterator<List<UndoItem>> remainingUnits = units.iterator();
    return Promise.repeatWhile(
        () -> {
          var batch = new Batch();
          while (remainingUnits.hasNext() && !batch.isFull()) {
            batch.addUnit(remainingUnits.next());
          }
          return runner.undoUnits(batch.units).map(_ -> remainingUnits.hasNext());
        });
  }

  private Promise<Batch> readBatch() {
    var batch = new Batch();
    return Promise.repeatWhile(
            () -> {
              while (!pages.isEmpty() && !batch.isFull()) {
                addPage(pages.remove(), batch);
              }
              reserveMemory();
              return batch.isFull() || partitionIds.isEmpty() ? Promise.of(false) : readPages();
            })
        .map(_ -> batch);
  }

  private Promise<Boolean> readPages() {
    pagePartitionId = partitionIds.getFirst();
    return source
        .readPages(pagePartitionId, afterPageId, tableIds)
        .map(
            response -> {
              if (response.isExpired()) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the retention of the delete has ended during its undo")
                    .withField(SqlException.Field.HINT, "If a backup covers it, repeat the undo.");
              }
              pages.addAll(response.pages());
              afterPageId = response.hasMore() ? pages.getLast().pageId() : 0;
              if (!response.hasMore()) {
                partitionIds.remove();
              }
              return true;
            });
  }

  private void addPage(DeletePage page, Batch batch) {
    var address = new UndoItem.PageAddress(pagePartitionId, page.pageId());
    for (int index = 0; index < page.getChangeCount(); index++) {
      var item = new UndoItem(address, index, page.getChange(index));
      boolean isSelected =
          item.change() instanceof DeletePage.DeletedRow row
              ? tableIds.contains(row.tableId())
              : tableIds.isEmpty();
      if (isSelected && !deferredRows.tryAddItem(item)) {
        batch.addUnit(List.of(item));
      }
    }
  }

  /** The batches need the rest of the class's share. */
  private void reserveMemory() {
    long byteCount = deferredRows.getHeapBytes() + runner.getHeapBytes();
    long limitBytes = memory.getLimitBytes() * 3 / 4;
    if (byteCount > limitBytes) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the undo needs more than %d bytes to order the rows".formatted(limitBytes))
          .withField(SqlException.Field.HINT, "Repeat it through a node with more memory.");
    }
    MemoryRefusals.resizeOrRefuse(memory, byteCount);
  }
}
