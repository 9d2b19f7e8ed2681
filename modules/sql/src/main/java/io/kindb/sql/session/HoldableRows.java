package io.kindb.sql.session;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RowSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a cursor or portal, whose remainder can be read into memory. */
final class HoldableRows implements RowSource {
  private final RowSource source;
  private final ArrayDeque<List<@Nullable Object[]>> heldBatches = new ArrayDeque<>(0);
  private @Nullable MemoryAccount heldMemory;
  private @Nullable PackedRows packedRows;
  private long heldBytes;
  private long lastBatchBytes;
  private boolean sourceEnded;

  /** A failed read may have lost rows, so every later one fails too. */
  private @Nullable RuntimeException sourceFailure;

  HoldableRows(RowSource source) {
    this.source = source;
  }

  @Override
  public Promise<List<@Nullable Object[]>> readBatch() {
    if (packedRows != null) {
      @Nullable Object[] row = packedRows.readRow();
      packedRows = packedRows.hasRow() ? packedRows : null;
      return Promise.of(Collections.singletonList(row));
    }
    if (heldMemory == null || heldBatches.isEmpty()) {
      return readSource();
    }
    List<@Nullable Object[]> batch = heldBatches.remove();
    // The reader retains a batch until it asks for the next one.
    heldBytes -= lastBatchBytes;
    lastBatchBytes = HeapSizes.estimateBatchBytes(batch);
    if (heldBytes < heldMemory.getSizeBytes()) {
      MemoryRefusals.resizeOrRefuse(heldMemory, heldBytes);
    }
    return Promise.of(batch);
  }

  /**
   * Reads the remaining rows, so that they no longer need their transaction or catalog. If their
   * memory is refused, all rows stay readable.
   */
  Promise<Unit> holdRows(ConnectionAccount account) {
    if (heldMemory == null) {
      heldMemory = account.openAccount(MemoryUse.HELD_RESULTS);
    }
    MemoryAccount memory = heldMemory;
    return Promise.repeatWhile(
        () -> {
          MemoryRefusals.resizeOrRefuse(memory, heldBytes);
          return readSource()
              .map(
                  batch -> {
                    sourceEnded = batch.isEmpty();
                    heldBytes += HeapSizes.estimateBatchBytes(batch);
                    return !sourceEnded && heldBatches.add(batch);
                  });
        });
  }

  /** Encodes the rows if their statement has already finished. Precedes the first read. */
  Promise<Unit> packFinishedRows() {
    if (!(source instanceof PlanRun run) || run.getFinishedBytes() == 0) {
      return Promise.done();
    }
    var rows = new ArrayList<@Nullable Object[]>();
    return run.forEachRow(rows::add)
        .map(
            unit -> {
              packedRows = new PackedRows(rows);
              return unit;
            });
  }

  /** Returns the size of the rows that neither a running statement nor this object has reserved. */
  long measureUnreservedBytes() {
    return (source instanceof PlanRun run ? run.getFinishedBytes() : 0)
        + (packedRows == null ? 0 : packedRows.getHeapBytes());
  }

  void close() {
    heldBatches.clear();
    if (heldMemory != null) {
      heldMemory.close();
    }
  }

  private Promise<List<@Nullable Object[]>> readSource() {
    if (sourceFailure != null) {
      return Promise.failed(sourceFailure);
    }
    return sourceEnded
        ? Promise.of(List.of())
        : Promise.start(source::readBatch)
            .recover(
                failure -> {
                  sourceFailure = failure;
                  return Promise.failed(failure);
                });
  }
}
