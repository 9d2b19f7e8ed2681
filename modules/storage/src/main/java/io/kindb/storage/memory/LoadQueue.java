package io.kindb.storage.memory;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.DiskReader;
import io.kindb.storage.DiskSession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs one event loop's reads from the disk on a bounded number of worker threads, which leaves
 * workers for the log. Evaluations take turns, so a single row does not wait for a large batch.
 *
 * <p>Waking a worker costs more than a read from the disk. So the loads of a turn share one worker,
 * which starts all their reads before it waits for any.
 */
final class LoadQueue {
  private static final int MAX_BATCH_SIZE = 32;
  private static final int AVERAGED_BATCH_COUNT = 8;

  // The results that one evaluation retains from one round of loads.
  private static final long RETAINED_BYTES_PER_LOAD = 512;
  private static final int MIN_RETAINED_BYTES = 32 << 10;
  private static final int MAX_RETAINED_BYTES = 256 << 10;

  private static final class Request {
    final List<Load> loads;
    final Promise<Unit> done = new Promise<>();
    int startedCount;
    int finishedCount;
    long sizeBytes;

    Request(List<Load> loads) {
      this.loads = loads;
    }

    boolean exceedsRetainedBytes() {
      return sizeBytes
          > Math.clamp(
              RETAINED_BYTES_PER_LOAD * loads.size(), MIN_RETAINED_BYTES, MAX_RETAINED_BYTES);
    }
  }

  private record StartedLoad(Request request, Load load) {}

  private final EventLoop loop;
  private final DiskSession store;
  private final WriteStamps writes;
  private final int maxRunningCount;
  private final int runLength;
  private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();
  private boolean isStartScheduled;
  private int runningCount;
  private long loadCount;

  /** A batch's time for each load, including the waits for a worker, for a CPU and for the loop. */
  private long meanElapsedNanos;

  /**
   * @param runLength how many consecutive loads of a request go to one worker
   */
  LoadQueue(
      EventLoop loop, DiskSession store, WriteStamps writes, int maxRunningCount, int runLength) {
    this.runLength = runLength;
    this.loop = loop;
    this.store = store;
    this.writes = writes;
    this.maxRunningCount = maxRunningCount;
  }

  long getLoadCount() {
    return loadCount;
  }

  /** Returns the time for which a new request would wait for the start of its first load. */
  long estimateDelayNanos() {
    return waitingRequests.size() * meanElapsedNanos / maxRunningCount;
  }

  /** Completes when all {@code loads} have their results, or were cancelled and removed. */
  Promise<Unit> runLoads(List<Load> loads) {
    checkInvariant(!loads.isEmpty(), "an evaluation on loopIndex=%d had no miss", loop.getIndex());
    var request = new Request(loads);
    waitingRequests.add(request);
    if (!isStartScheduled) {
      isStartScheduled = true;
      loop.executeAtEndOfIteration(
          () -> {
            isStartScheduled = false;
            startBatches();
          });
    }
    return request.done;
  }

  /**
   * Removes the waiting loads from each request that has none of another group. Its evaluation is
   * then repeated, and finds that the leadership has ended, or misses again.
   */
  void cancelLoads(int groupId) {
    waitingRequests.removeIf(request -> tryCancelRequest(request, groupId));
  }

  private boolean tryCancelRequest(Request request, int groupId) {
    List<Load> waitingLoads = request.loads.subList(request.startedCount, request.loads.size());
    if (waitingLoads.stream().anyMatch(load -> load.getGroupId() != groupId)) {
      return false;
    }
    waitingLoads.clear();
    if (request.finishedCount == request.loads.size()) {
      loop.execute(() -> request.done.complete(Unit.VALUE));
    }
    return true;
  }

  private void startBatches() {
    while (runningCount < maxRunningCount && !waitingRequests.isEmpty()) {
      var batch = new ArrayList<StartedLoad>();
      int maxWideScanCount = Math.ceilDiv(waitingRequests.size(), maxRunningCount);
      do {
        startNextLoads(batch);
      } while (canExtendBatch(batch, maxWideScanCount));
      runningCount++;
      DiskSession.Loader loader = store.getLoader();
      long startNanos = loop.getMonotonicNanos();
      loop.executeBlocking(() -> readBatch(batch, loader))
          .onValue(_ -> finishBatch(batch, startNanos));
    }
  }

  /**
   * A wide scan reads its blocks one after another. So such scans are divided among the workers, up
   * to {@code maxWideScanCount} for each, and share none with the loads of other evaluations.
   */
  private boolean canExtendBatch(List<StartedLoad> batch, int maxWideScanCount) {
    Request next = waitingRequests.peek();
    boolean isWide = batch.getLast().load.isWideScan();
    return next != null
        && batch.size() < (isWide ? Math.min(maxWideScanCount, MAX_BATCH_SIZE) : MAX_BATCH_SIZE)
        && next.loads.get(next.startedCount).isWideScan() == isWide;
  }

  private void startNextLoads(List<StartedLoad> batch) {
    Request request = waitingRequests.remove();
    int endIndex = Math.min(request.loads.size(), request.startedCount + runLength);
    while (request.startedCount < endIndex) {
      Load load = request.loads.get(request.startedCount++);
      loadCount++;
      load.submitWrites(store);
      load.stamp = writes.getLastStamp();
      batch.add(new StartedLoad(request, load));
    }
    if (endIndex < request.loads.size()) {
      waitingRequests.add(request);
    }
  }

  /** Runs on a worker thread. */
  private static Unit readBatch(List<StartedLoad> batch, DiskSession.Loader loader) {
    loader.runReads(reader -> readResults(batch, reader));
    return Unit.VALUE;
  }

  /** The first pass starts the reads from the disk, so the second waits for all of them at once. */
  private static void readResults(List<StartedLoad> batch, DiskReader reader) {
    var missedLoads = new ArrayList<Load>();
    for (StartedLoad started : batch) {
      if (batch.size() == 1 || !started.load.readResult(reader, /* mayBlock= */ false)) {
        missedLoads.add(started.load);
      }
    }
    missedLoads.forEach(load -> load.readResult(reader, /* mayBlock= */ true));
  }

  private void finishBatch(List<StartedLoad> batch, long startNanos) {
    long elapsedNanos = loop.getMonotonicNanos() - startNanos;
    meanElapsedNanos += (elapsedNanos / batch.size() - meanElapsedNanos) / AVERAGED_BATCH_COUNT;
    runningCount--;
    startBatches();
    for (StartedLoad started : batch) {
      Request request = started.request;
      request.sizeBytes += started.load.sizeBytes;
      if (request.exceedsRetainedBytes() && started.load.sizeBytes > 0) {
        started.load.discardResult();
      }
      if (++request.finishedCount == request.loads.size()) {
        request.done.complete(Unit.VALUE);
      }
    }
  }
}
