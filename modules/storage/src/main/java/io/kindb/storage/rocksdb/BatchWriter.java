package io.kindb.storage.rocksdb;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a session's full batches and inserts them into the memtable, on a worker thread. The loop
 * writes a queued batch itself when it needs the result or the worker is behind.
 *
 * <p>Invariant: a group has at most one queued batch, so its batches are written in order.
 */
final class BatchWriter implements AutoCloseable {
  /** A batch that no longer changes. The first thread that needs it written writes it. */
  private final class QueuedBatch {
    final int groupId;
    final PendingBatch batch;
    private boolean isFinished;

    QueuedBatch(int groupId, PendingBatch batch) {
      this.groupId = groupId;
      this.batch = batch;
    }

    synchronized void writeOnce() {
      if (!isFinished) {
        memtableWriter.writeBatch(batch);
        isFinished = true;
      }
    }

    synchronized void discard() {
      isFinished = true;
    }
  }

  private final Function<Supplier<Unit>, Promise<Unit>> executeBlocking;
  private final MemtableWriter memtableWriter;
  private final long maxMemoryBytes;

  /** Oldest first. */
  private final Int2ObjectLinkedOpenHashMap<QueuedBatch> batchesByGroupId =
      new Int2ObjectLinkedOpenHashMap<>();

  private long memoryBytes;
  private boolean isWorkerRunning;

  /** {@code executeBlocking} is {@link EventLoop#executeBlocking} of the session's loop. */
  BatchWriter(
      Function<Supplier<Unit>, Promise<Unit>> executeBlocking,
      MemtableWriter memtableWriter,
      long maxMemoryBytes) {
    this.executeBlocking = executeBlocking;
    this.memtableWriter = memtableWriter;
    this.maxMemoryBytes = maxMemoryBytes;
  }

  /** Returns the batch of {@code groupId} that the memtable may lack. */
  @Nullable PendingBatch findQueuedBatch(int groupId) {
    QueuedBatch queued = batchesByGroupId.get(groupId);
    return queued == null ? null : queued.batch;
  }

  void enqueueBatch(int groupId, PendingBatch batch) {
    finishGroup(groupId);
    batchesByGroupId.put(groupId, new QueuedBatch(groupId, batch));
    memoryBytes += batch.getMemoryBytes();
    while (memoryBytes > maxMemoryBytes) {
      // The worker starts with the oldest.
      finishGroup(batchesByGroupId.lastIntKey());
    }
    startWorker();
  }

  /** Writes {@code batch} on the calling loop. */
  void writeBatch(int groupId, PendingBatch batch) {
    finishGroup(groupId);
    memtableWriter.writeBatch(batch);
  }

  /** Returns when the queued batch of {@code groupId} is in the memtable. */
  void finishGroup(int groupId) {
    QueuedBatch queued = batchesByGroupId.remove(groupId);
    if (queued != null) {
      memoryBytes -= queued.batch.getMemoryBytes();
      queued.writeOnce();
    }
  }

  void finishAll() {
    while (!batchesByGroupId.isEmpty()) {
      finishGroup(batchesByGroupId.lastIntKey());
    }
  }

  /** Discards the queued batches, which are as volatile as the memtable. */
  @Override
  public void close() {
    batchesByGroupId.values().forEach(QueuedBatch::discard);
  }

  private void startWorker() {
    if (isWorkerRunning || batchesByGroupId.isEmpty()) {
      return;
    }
    isWorkerRunning = true;
    List<QueuedBatch> batches = List.copyOf(batchesByGroupId.values());
    executeBlocking
        .apply(
            () -> {
              batches.forEach(QueuedBatch::writeOnce);
              return Unit.VALUE;
            })
        .onValue(_ -> handleWritten(batches));
  }

  private void handleWritten(List<QueuedBatch> batches) {
    for (QueuedBatch queued : batches) {
      if (queued.equals(batchesByGroupId.get(queued.groupId))) {
        finishGroup(queued.groupId);
      }
    }
    isWorkerRunning = false;
    startWorker();
  }
}
