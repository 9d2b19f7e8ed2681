package io.kindb.partition.leader.cascade;

import io.kindb.partition.leader.DeletePageBuilder;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.DeleteLog;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies the rows of a subtree into the {@link DeleteLog}, before they are removed as key ranges.
 * The pages are void until the removal adds {@link #createCommitPage}, so an attempt that is
 * abandoned or loses its leader retains no row twice.
 *
 * <p>Each read first waits for its memory, and holds it until the pages are applied. So any number
 * of roots can run together, and they advance in turn.
 */
final class SubtreeCopier {
  /** The rows of one read. */
  private static final class Batch {
    final List<DeletePage.DeletedRow> rows = new ArrayList<>();
    long heapBytes;

    /** The heap of the first row that did not fit, or 0 at the end of the range. */
    long nextRowHeapBytes;

    boolean tryAdd(DeletePage.DeletedRow row, long maxHeapBytes) {
      long rowHeapBytes = (long) ROW_COPY_COUNT * row.computeSizeBytes() + OVERHEAD_BYTES_PER_ROW;
      if (heapBytes + rowHeapBytes > maxHeapBytes) {
        nextRowHeapBytes = rowHeapBytes;
        return false;
      }
      heapBytes += rowHeapBytes;
      return rows.add(row);
    }
  }

  /** A row is held as it was read, in its page, and in the log entry. */
  private static final int ROW_COPY_COUNT = 3;

  private static final int OVERHEAD_BYTES_PER_ROW = 48;
  private static final long BATCH_HEAP_BYTES = ROW_COPY_COUNT * 4 * DeletePage.MAX_BYTES;

  private final Leadership leadership;
  private final TransactionId deleteId;
  private final long commitPageId;
  private byte[] startKey = {};
  private long reservedBytes = BATCH_HEAP_BYTES;

  SubtreeCopier(Leadership leadership, TransactionId deleteId) {
    this.leadership = leadership;
    this.deleteId = deleteId;
    commitPageId = leadership.nextTimestamp();
  }

  /** The ranges of {@code rowPrefixes} must be closed, and have no prepared write. */
  Promise<Unit> copyRows(List<byte[]> rowPrefixes) {
    return leadership
        .awaitProposals()
        .then(_ -> Parallel.forEach(rowPrefixes, /* windowSize= */ 1, this::copyRange));
  }

  DeleteLog.EncodedPage createCommitPage() {
    return DeletePageBuilder.createCommitPage(leadership, deleteId, commitPageId);
  }

  private Promise<Unit> copyRange(byte[] prefix) {
    startKey = prefix;
    byte[] endKey = Bytes.computePrefixEnd(prefix);
    return Promise.repeatWhile(
        () ->
            leadership
                .storage
                .awaitWriteCapacity()
                .then(
                    _ -> {
                      MemoryReservation reservation =
                          leadership.openReservation(MemoryClass.SUBTREE_COPIES);
                      return reservation
                          .awaitSize(leadership.context.loop(), reservedBytes, null)
                          .then(_ -> copyBatch(endKey))
                          .andFinally(() -> leadership.closeReservation(reservation));
                    }));
  }

  /** Yields whether the range may have further rows. */
  private Promise<Boolean> copyBatch(byte[] endKey) {
    byte[] batchStartKey = startKey;
    long maxHeapBytes = reservedBytes;
    // The snapshot would lack the sliced writes of a huge commit.
    leadership.storage.submitGroup(leadership.getPartitionId());
    return leadership
        .readSnapshot(storage -> readBatch(storage, batchStartKey, endKey, maxHeapBytes))
        .then(
            batch -> {
              reservedBytes = Math.max(BATCH_HEAP_BYTES, batch.nextRowHeapBytes);
              if (batch.rows.isEmpty()) {
                return Promise.of(batch.nextRowHeapBytes > 0);
              }
              startKey = Bytes.computeSuccessor(batch.rows.getLast().key());
              return stagePages(batch.rows).map(_ -> batch.nextRowHeapBytes > 0);
            });
  }

  private static Batch readBatch(
      StorageReader storage, byte[] startKey, byte[] endKey, long maxHeapBytes) {
    var batch = new Batch();
    storage.scan(
        startKey,
        endKey,
        /* descending= */ false,
        (key, storedValue) ->
            batch.tryAdd(new DeletePage.DeletedRow(key, storedValue), maxHeapBytes));
    return batch;
  }

  private Promise<Unit> stagePages(List<DeletePage.DeletedRow> rows) {
    var builder = new DeletePageBuilder();
    rows.forEach(row -> builder.addDeletedRow(row.key(), row.storedValue()));
    return builder.stagePages(leadership, deleteId, /* roleId= */ 0, commitPageId);
  }
}
