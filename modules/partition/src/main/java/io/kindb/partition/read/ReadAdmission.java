package io.kindb.partition.read;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the reads that wait for the disk on one event loop in the memory budget, and refuses those
 * that do not fit. Their senders do not bound them: a read stays queued after its call has timed
 * out, and is sent again. See journal/design/memory-budget.md.
 *
 * <p>Lookups, scans and pinned reads have a reservation each, so no kind can exclude another.
 */
public final class ReadAdmission {
  /** A request with its continuations and its load, as measured in a heap dump. */
  private static final int REQUEST_BYTES = 1_536;

  /** A decoded column of a projection, or a key without its content. */
  private static final int ELEMENT_BYTES = 128;

  private static final class Backlog {
    private final MemoryReservation reservation;
    private long sizeBytes;

    Backlog(MemoryBudget budget) {
      reservation = budget.createReservation(MemoryClass.DISK_QUEUE);
    }

    /** An empty backlog admits any {@code byteCount}, so that every read can succeed. */
    <T> @Nullable Promise<T> tryStartWait(
        long byteCount, boolean isExempt, Supplier<Promise<T>> wait) {
      if (isExempt || sizeBytes == 0) {
        reservation.forceResize(sizeBytes + byteCount);
      } else if (!reservation.tryResize(sizeBytes + byteCount)) {
        return null;
      }
      sizeBytes += byteCount;
      return Promise.start(wait)
          .andFinally(
              () -> {
                sizeBytes -= byteCount;
                reservation.forceResize(sizeBytes);
              });
    }
  }

  private final Backlog lookups;
  private final Backlog scans;
  private final Backlog pinnedReads;

  public ReadAdmission(MemoryBudget budget) {
    lookups = new Backlog(budget);
    scans = new Backlog(budget);
    pinnedReads = new Backlog(budget);
  }

  /**
   * Starts {@code wait} and counts {@code request} until it ends, or returns null. A cascade's read
   * is never refused: its sender's window bounds it.
   */
  public <T> @Nullable Promise<T> tryStartWait(
      PartitionRequest.Read<?> request, Supplier<Promise<T>> wait) {
    return selectBacklog(request)
        .tryStartWait(estimateBytes(request), request.tag().cascadeStep(), wait);
  }

  /** Starts {@code wait} and counts {@code batch} until it ends, or returns null. */
  public <T> @Nullable Promise<T> tryStartWait(ReadBatch batch, Supplier<Promise<T>> wait) {
    long byteCount = 0;
    for (ReadBatch.Item item : batch.items()) {
      byteCount += estimateBytes(item.request());
    }
    for (ReadBatch.RowRead read : batch.rowReads()) {
      byteCount += ELEMENT_BYTES + read.key().length;
    }
    Backlog backlog =
        batch.items().isEmpty() ? lookups : selectBacklog(batch.items().getFirst().request());
    return backlog.tryStartWait(REQUEST_BYTES + byteCount, /* isExempt= */ false, wait);
  }

  private Backlog selectBacklog(PartitionRequest.Read<?> request) {
    if (request.time() instanceof ReadTime.Pinned) {
      return pinnedReads;
    }
    return request instanceof PartitionRequest.GetRows ? lookups : scans;
  }

  private static long estimateBytes(PartitionRequest.Read<?> request) {
    return switch (request) {
      case PartitionRequest.GetRows get ->
          REQUEST_BYTES + get.keys().stream().mapToLong(key -> ELEMENT_BYTES + key.length).sum();
      case PartitionRequest.ScanRows scan ->
          REQUEST_BYTES + scan.startKey().length + scan.endKey().length;
      case PartitionRequest.ScanEntries scan ->
          REQUEST_BYTES + scan.startKey().length + scan.endKey().length;
      case PartitionRequest.ScanTombstones scan -> REQUEST_BYTES + scan.startKey().length;
      case PartitionRequest.ProjectRows(var scan, var projection) ->
          estimateBytes(scan) + (long) ELEMENT_BYTES * projection.columns().size();
    };
  }
}
