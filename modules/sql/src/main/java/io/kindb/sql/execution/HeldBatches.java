package io.kindb.sql.execution;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.MemoryAccount;
import java.util.IdentityHashMap;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The large batches that the scans and other holders of one {@link Frame} are working on. */
final class HeldBatches {
  /** A smaller batch is not counted, so that a small statement needs no instance. */
  static final long MIN_COUNTED_BYTES = 16 << 10;

  private record Batch(@Nullable Operator scan, long sizeBytes) {}

  private final MemoryAccount memory;

  /** The order of iteration has no effect. */
  private final IdentityHashMap<Object, Batch> batchesByHolder = new IdentityHashMap<>();

  HeldBatches(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Replaces the batch of {@code holder}, which is a cursor of {@code scan} if that is given. */
  void replaceBatch(Object holder, @Nullable Operator scan, long sizeBytes) {
    Batch previous = batchesByHolder.get(holder);
    long countedBytes = sizeBytes < MIN_COUNTED_BYTES ? 0 : sizeBytes;
    MemoryRefusals.addOrRefuse(memory, countedBytes - (previous == null ? 0 : previous.sizeBytes));
    if (countedBytes == 0) {
      batchesByHolder.remove(holder);
    } else {
      batchesByHolder.put(holder, new Batch(scan, countedBytes));
    }
  }

  /** Releases the batches of {@code scan}, or all if it is null. */
  @SuppressWarnings("ReferenceEquality") // Equal scans at two positions of a plan are distinct.
  void releaseBatches(@Nullable Operator scan) {
    for (Iterator<Batch> batches = batchesByHolder.values().iterator(); batches.hasNext(); ) {
      Batch batch = batches.next();
      if (scan == null || batch.scan == scan) {
        MemoryRefusals.addOrRefuse(memory, -batch.sizeBytes);
        batches.remove();
      }
    }
  }
}
