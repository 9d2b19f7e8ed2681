package io.kindb.runtime.netty;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Passes the socket writes of one turn of a loop to its I/O thread. The loop makes the calls itself
 * if waking that thread would cost as much, or if the thread is behind. Used only on the loop. See
 * journal/design/client-sender.md.
 */
final class SocketSender {
  private static final int MIN_OFFLOADED_WRITE_COUNT = 2;

  /** Bounds the writes that wait for an I/O thread which has no CPU. */
  private static final int MAX_SUBMITTED_BATCH_COUNT = 2;

  private static final long POLL_NANOS = 10_000;

  private static final class Batch implements Runnable {
    final List<SocketWrite> writes = new ArrayList<>();
    volatile boolean isFinished;

    @Override
    public void run() {
      sendWrites();
      isFinished = true;
    }

    void sendWrites() {
      for (int index = 0; index < writes.size(); index++) {
        writes.get(index).trySend();
      }
    }
  }

  private final Executor ioExecutor;
  private final List<Batch> submittedBatches = new ArrayList<>();
  private Batch currentBatch = new Batch();

  SocketSender(Executor ioExecutor) {
    this.ioExecutor = ioExecutor;
  }

  void addWrite(SocketWrite write) {
    currentBatch.writes.add(write);
  }

  /** Called at the end of each turn. */
  void submitWrites() {
    if (currentBatch.writes.isEmpty()) {
      return;
    }
    while (!submittedBatches.isEmpty() && submittedBatches.getFirst().isFinished) {
      submittedBatches.removeFirst();
    }
    boolean isBehind = submittedBatches.size() == MAX_SUBMITTED_BATCH_COUNT;
    if (isBehind) {
      submittedBatches.forEach(Batch::sendWrites);
    }
    if (isBehind || currentBatch.writes.size() < MIN_OFFLOADED_WRITE_COUNT) {
      currentBatch.sendWrites();
      currentBatch.writes.clear();
    } else {
      submittedBatches.add(currentBatch);
      ioExecutor.execute(currentBatch);
      currentBatch = new Batch();
    }
  }

  /**
   * Returns when no thread uses a descriptor for any write so far. It waits for at most one call.
   */
  void finishWrites() {
    for (Batch batch : submittedBatches) {
      batch.sendWrites();
      while (!batch.writes.stream().allMatch(SocketWrite::isFinished)) {
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
    currentBatch.sendWrites();
    currentBatch.writes.clear();
  }
}
