package io.kindb.runtime.netty;

import com.sun.management.GarbageCollectorMXBean;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Starts young collections on request, from a thread of its own.
 *
 * <p>A pause copies what has survived since the last one. The young generation of a large heap can
 * hold all objects of a huge transaction, and copying them at once outlasts the timeout of the
 * node's heartbeats. The JVM has no call for a young collection, so this class fills eden.
 */
final class YoungCollector implements AutoCloseable {
  /** Less than half of G1's smallest region, so that an array is allocated in eden. */
  private static final int FILLER_BYTES = 256 << 10;

  private static final int TOUCHED_HEAP_DIVISOR = 12;

  /**
   * Only a larger heap holds a transaction whose messages and log entry take hundreds of megabytes.
   */
  private static final long MIN_LARGE_HEAP_BYTES = 1 << 30;

  private static final int TOUCHED_LARGE_HEAP_DIVISOR = 3;
  private static final long MAX_TOUCHED_BYTES = 1 << 30;

  /**
   * Eden takes 35% of the heap. A pause that finds no free region keeps the garbage of eden's
   * regions in the old generation, until a full collection blocks the node.
   */
  private static final int MAX_TOUCHED_PERCENT = 60;

  private static final int MIN_STEP_DIVISOR = 4;

  private final List<GarbageCollectorMXBean> collectors;
  private final Semaphore requests = new Semaphore(0);
  private final Thread thread;
  private long touchedBytes;

  /** Keeps the compiler from removing the allocations. */
  @SuppressWarnings("UnusedVariable")
  private volatile byte[] filler = {};

  YoungCollector(List<GarbageCollectorMXBean> collectors) {
    // The pauses of concurrent marking leave eden as it is.
    this.collectors =
        collectors.stream()
            .filter(collector -> !collector.getName().contains("Concurrent"))
            .toList();
    thread = Thread.ofPlatform().name("young-collector").daemon().start(this::runCollections);
  }

  /** Thread-safe. Returns at once. */
  void requestCollection() {
    requests.release();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runCollections() {
    try {
      while (true) {
        requests.acquire();
        collectEden();
        touchFreeRegions();
        requests.drainPermits();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void collectEden() {
    long startCount = countCollections();
    while (countCollections() == startCount && !Thread.currentThread().isInterrupted()) {
      filler = new byte[FILLER_BYTES];
    }
  }

  /**
   * Returns the usage up to which the heap should be touched, or 0 if too little of it is new.
   *
   * @param usedBytes the usage after a collection
   * @param touchedBytes the last result that was not 0. Touched pages stay resident.
   */
  static long computeTargetBytes(long maxHeapBytes, long usedBytes, long touchedBytes) {
    long advanceBytes =
        Math.min(
            MAX_TOUCHED_BYTES,
            maxHeapBytes / TOUCHED_HEAP_DIVISOR
                + Math.max(0, maxHeapBytes - MIN_LARGE_HEAP_BYTES) / TOUCHED_LARGE_HEAP_DIVISOR);
    long targetBytes = Math.min(usedBytes + advanceBytes, maxHeapBytes * MAX_TOUCHED_PERCENT / 100);
    return targetBytes - Math.max(usedBytes, touchedBytes) > advanceBytes / MIN_STEP_DIVISOR
        ? targetBytes
        : 0;
  }

  /**
   * The first write to a page can take milliseconds for each megabyte in a virtual machine. This
   * pays that here for the regions that later pauses and the transaction's large arrays will use.
   */
  private void touchFreeRegions() {
    long maxHeapBytes = Runtime.getRuntime().maxMemory();
    long targetBytes = computeTargetBytes(maxHeapBytes, getUsedBytes(), touchedBytes);
    if (targetBytes == 0) {
      return;
    }
    touchedBytes = targetBytes;
    // An array of a 512th of the heap is humongous, so it gets old regions of its own.
    int arrayBytes = (int) Math.clamp(maxHeapBytes / 512, 1 << 20, 32 << 20);
    // A collection in between frees the arrays, so their total size needs a bound too.
    for (long byteCount = 0;
        getUsedBytes() < targetBytes && byteCount < 2 * targetBytes;
        byteCount += arrayBytes) {
      filler = new byte[arrayBytes];
    }
    // The arrays keep their regions until a collection, which needs free ones for the survivors.
    collectEden();
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private long countCollections() {
    return collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
  }
}
