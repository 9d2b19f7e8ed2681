package io.kindb.cascade;

import io.kindb.cascade.SetNullTransaction.Result;
import io.kindb.cascade.SetNullTransaction.Target;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Groups the SET NULL steps of one level that need a transaction into batches, and starts each when
 * it has its memory. A row that is locked gets a transaction of its own, so it delays no other.
 * Above {@link #MAX_WAITING_BYTES} of those, its step is sent again, and waits at its partition.
 */
final class SetNullQueue {
  private record QueuedStep(Target target, long sizeBytes, Promise<Result> result) {}

  /** The memory of one event loop's transactions that wait for a row lock. */
  static final class LockWaitBudget {
    private long usedBytes;
  }

  private static final int MAX_WAITING_BYTES = 2 << 20;
  private static final int OVERHEAD_BYTES_PER_TRANSACTION = 1_024;
  private static final int INITIAL_BATCH_SIZE = 256;
  private static final int MAX_BATCH_SIZE = 4_096;

  /** A batch has at most this fraction of the memory class's share, or one row. */
  private static final int SHARE_DIVISOR = 4;

  /** Beyond this many transactions, only full batches are started. */
  private static final int MAX_PARTIAL_BATCH_COUNT = 2;

  /** The row is held as it was read, decoded, updated, and in the request. */
  private static final int ROW_COPY_COUNT = 4;

  private static final int OVERHEAD_BYTES_PER_ROW = 768;

  private final Gateway gateway;
  private final TransactionId cascadeId;
  private final LongSupplier catalogVersion;
  private final LockWaitBudget waitBudget;
  private final ArrayDeque<QueuedStep> queuedSteps = new ArrayDeque<>();
  private int batchSize = INITIAL_BATCH_SIZE;
  private int runningBatchCount;
  private boolean startScheduled;

  SetNullQueue(
      Gateway gateway,
      TransactionId cascadeId,
      LongSupplier catalogVersion,
      LockWaitBudget waitBudget) {
    this.cascadeId = cascadeId;
    this.waitBudget = waitBudget;
    this.gateway = gateway;
    this.catalogVersion = catalogVersion;
  }

  /** Makes one attempt on a row of at most {@code rowBytes}. */
  Promise<Result> clearReference(Target target, int rowBytes) {
    long sizeBytes = (long) ROW_COPY_COUNT * rowBytes + OVERHEAD_BYTES_PER_ROW;
    var step = new QueuedStep(target, sizeBytes, new Promise<>());
    queuedSteps.add(step);
    scheduleStart();
    return step.result;
  }

  /** One batch waits for memory at a time, so the levels of all cascades take turns. */
  private void scheduleStart() {
    int minStepCount = runningBatchCount < MAX_PARTIAL_BATCH_COUNT ? 1 : batchSize;
    if (!startScheduled && queuedSteps.size() >= minStepCount) {
      startScheduled = true;
      gateway.loop().execute(this::startBatch);
    }
  }

  private void startBatch() {
    long maxBytes =
        gateway.loop().getMemoryBudget().getShareBytes(MemoryClass.CASCADE_WRITES) / SHARE_DIVISOR;
    var batch = new ArrayList<QueuedStep>();
    long byteCount = 0;
    do {
      batch.add(queuedSteps.remove());
      byteCount += batch.getLast().sizeBytes;
    } while (!queuedSteps.isEmpty()
        && batch.size() < batchSize
        && byteCount + queuedSteps.getFirst().sizeBytes <= maxBytes);
    runningBatchCount++;
    Runnable onStarted =
        () -> {
          startScheduled = false;
          scheduleStart();
        };
    runBatch(batch, byteCount, onStarted)
        .onComplete(
            (results, _) -> {
              // An unavailable participant keeps all rows of a batch prepared.
              boolean succeeded = results != null && !results.contains(Result.REFUSED);
              batchSize = succeeded ? Math.min(MAX_BATCH_SIZE, batchSize + batch.size()) : 1;
              runningBatchCount--;
              scheduleStart();
            });
  }

  private Promise<List<Result>> runBatch(
      List<QueuedStep> steps, long byteCount, Runnable onStarted) {
    List<Target> targets = steps.stream().map(QueuedStep::target).toList();
    Promise<List<Result>> results =
        runWithMemory(
            // A smaller reservation would not be counted.
            Math.max(byteCount, MemoryReservation.UNRESERVED_BYTES + 1),
            () -> {
              onStarted.run();
              return runTransaction(targets, OnConflict.SKIP);
            });
    results.onComplete((_, _) -> reportResults(steps, results));
    return results;
  }

  private void reportResults(List<QueuedStep> steps, Promise<List<Result>> results) {
    for (int index = 0; index < steps.size(); index++) {
      QueuedStep step = steps.get(index);
      int position = index;
      Promise<Result> result = results.map(all -> all.get(position));
      result.onComplete(
          (value, _) -> {
            if (value == Result.CONFLICT && waitBudget.usedBytes < MAX_WAITING_BYTES) {
              runWaitingTransaction(step);
            } else {
              result.forwardTo(step.result);
            }
          });
    }
  }

  private void runWaitingTransaction(QueuedStep step) {
    long byteCount = step.sizeBytes + OVERHEAD_BYTES_PER_TRANSACTION;
    waitBudget.usedBytes += byteCount;
    runWithMemory(byteCount, () -> runTransaction(List.of(step.target), OnConflict.WAIT))
        .andFinally(() -> waitBudget.usedBytes -= byteCount)
        .map(List::getFirst)
        .forwardTo(step.result);
  }

  private Promise<List<Result>> runWithMemory(
      long byteCount, Supplier<Promise<List<Result>>> operation) {
    return gateway
        .loop()
        .getMemoryBudget()
        .createReservation(MemoryClass.CASCADE_WRITES)
        .runWithSize(gateway.loop(), byteCount, null, operation);
  }

  private Promise<List<Result>> runTransaction(List<Target> targets, OnConflict onConflict) {
    return SetNullTransaction.clearReferences(
        gateway, cascadeId, catalogVersion.getAsLong(), targets, onConflict);
  }
}
