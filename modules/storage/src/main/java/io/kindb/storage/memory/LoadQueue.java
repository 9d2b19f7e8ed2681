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
import java.util.function.LongSupplier;

/**
 * Runs one event loop's reads from the disk on a bounded number of worker threads, which leaves
 * workers for the log. Evaluations take turns, so a single row does not wait for a large one, and
 * small urgent evaluations precede all others.
 *
 * <p>Waking a worker costs more than a read from the disk. So the loads of a turn share one worker,
 * which starts all their reads before it waits for any.
 */
final class LoadQueue {
  static final int MAX_BATCH_SIZE = 32;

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

    /** Its keys are usually in order, so consecutive loads share blocks, and get one worker. */
    boolean isLarge() {
      return loads.size() >= MAX_BATCH_SIZE;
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
  private final LoadWindow window;
  private final LongSupplier targetNanos;
  private final ArrayDeque<Request> urgentRequests = new ArrayDeque<>();
  private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();
  private boolean isStartScheduled;
  private int runningCount;
  private long loadCount;

  /**
   * @param maxRunningCount how many workers it may use at once
   * @param minLoadCount how many loads it may run at once however long they take
   * @param targetNanos the time that a batch should take
   */
  LoadQueue(
      EventLoop loop,
      DiskSession store,
      WriteStamps writes,
      int maxRunningCount,
      int minLoadCount,
      LongSupplier targetNanos) {
    this.loop = loop;
    this.store = store;
    this.writes = writes;
    this.maxRunningCount = maxRunningCount;
    this.targetNanos = targetNanos;
    window = new LoadWindow(minLoadCount, maxRunningCount * MAX_BATCH_SIZE);
  }

  long getLoadCount() {
    return loadCount;
  }

  /** Returns the time for which a new request would wait for the start of its first load. */
  long estimateDelayNanos() {
    return (urgentRequests.size() + waitingRequests.size()) * window.getMeanIntervalNanos();
  }

  /** Completes when all {@code loads} have their results, or were cancelled and removed. */
  Promise<Unit> runLoads(List<Load> loads, boolean isUrgent) {
    checkInvariant(!loads.isEmpty(), "an evaluation on loopIndex=%d had no miss", loop.getIndex());
    var request = new Request(loads);
    (isUrgent && !request.isLarge() ? urgentRequests : waitingRequests).add(request);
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
    urgentRequests.removeIf(request -> tryCancelRequest(request, groupId));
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
    while (runningCount < maxRunningCount && window.getFreeCount() > 0 && !getQueue().isEmpty()) {
      List<StartedLoad> batch = takeBatch();
      runningCount++;
      int concurrentCount = window.startBatch(batch.size());
      DiskSession.Loader loader = store.getLoader();
      long startNanos = loop.getMonotonicNanos();
      loop.executeBlocking(
              () -> {
                loader.runReads(reader -> readResults(batch, reader));
                return loop.getMonotonicNanos() - startNanos;
              })
          .onValue(durationNanos -> finishBatch(batch, concurrentCount, durationNanos));
    }
  }

  private ArrayDeque<Request> getQueue() {
    return urgentRequests.isEmpty() ? waitingRequests : urgentRequests;
  }

  /**
   * A wide scan reads its blocks one after another. So such scans are divided among the workers,
   * and share none with the loads of other evaluations.
   */
  private List<StartedLoad> takeBatch() {
    boolean isWide = isNextLoadWide();
    int maxSize =
        Math.min(
            Math.min(window.getFreeCount(), MAX_BATCH_SIZE),
            isWide ? Math.ceilDiv(getQueue().size(), maxRunningCount) : MAX_BATCH_SIZE);
    var batch = new ArrayList<StartedLoad>();
    do {
      startNextLoads(batch, maxSize - batch.size());
    } while (batch.size() < maxSize && !getQueue().isEmpty() && isNextLoadWide() == isWide);
    return batch;
  }

  private boolean isNextLoadWide() {
    Request next = getQueue().element();
    return next.loads.get(next.startedCount).isWideScan();
  }

  private void startNextLoads(List<StartedLoad> batch, int maxCount) {
    ArrayDeque<Request> queue = getQueue();
    Request request = queue.remove();
    int endIndex =
        Math.min(request.loads.size(), request.startedCount + (request.isLarge() ? maxCount : 1));
    while (request.startedCount < endIndex) {
      Load load = request.loads.get(request.startedCount++);
      loadCount++;
      load.submitWrites(store);
      load.stamp = writes.getLastStamp();
      batch.add(new StartedLoad(request, load));
    }
    if (endIndex < request.loads.size()) {
      queue.add(request);
    }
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

  private void finishBatch(List<StartedLoad> batch, int concurrentCount, long durationNanos) {
    window.finishBatch(batch.size(), concurrentCount, durationNanos, targetNanos.getAsLong());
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
