package io.kindb.sql.session;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RowSource;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a cursor or portal, whose remainder can be read into memory. */
final class HoldableRows implements RowSource {
  private final RowSource source;
  private final ArrayDeque<List<@Nullable Object[]>> heldBatches = new ArrayDeque<>(0);
  private @Nullable MemoryReservation heldMemory;
  private long heldBytes;
  private boolean sourceEnded;

  HoldableRows(RowSource source) {
    this.source = source;
  }

  @Override
  public Promise<List<@Nullable Object[]>> readBatch() {
    return heldBatches.isEmpty() ? readSource() : Promise.of(heldBatches.remove());
  }

  /** Reads the remaining rows, so that they no longer need their transaction or catalog. */
  Promise<Unit> holdRows(MemoryBudget budget) {
    if (heldMemory == null) {
      heldMemory = budget.createReservation(MemoryClass.SORTS);
    }
    MemoryReservation memory = heldMemory;
    return Promise.repeatWhile(
        () ->
            readSource()
                .map(
                    batch -> {
                      sourceEnded = batch.isEmpty();
                      heldBytes += HeapSizes.estimateBatchBytes(batch);
                      MemoryRefusals.resizeOrRefuse(memory, heldBytes);
                      return !sourceEnded && heldBatches.add(batch);
                    }));
  }

  /** Returns the size of the rows that neither a running statement nor this object has reserved. */
  long measureUnreservedBytes() {
    return (source instanceof PlanRun run ? run.getFinishedBytes() : 0)
        + (heldMemory != null && heldMemory.getSizeBytes() == 0 ? heldBytes : 0);
  }

  void close() {
    heldBatches.clear();
    if (heldMemory != null) {
      heldMemory.close();
    }
  }

  private Promise<List<@Nullable Object[]>> readSource() {
    return sourceEnded ? Promise.of(List.of()) : source.readBatch();
  }
}
