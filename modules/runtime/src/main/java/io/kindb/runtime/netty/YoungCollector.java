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

  private final List<GarbageCollectorMXBean> collectors;
  private final Semaphore requests = new Semaphore(0);
  private final Thread thread;

  /** Keeps the compiler from removing the allocations. */
  @SuppressWarnings("UnusedVariable")
  private volatile byte[] filler = {};

  YoungCollector(List<GarbageCollectorMXBean> collectors) {
    this.collectors = collectors;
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
        long startCount = countCollections();
        touchFreeRegions();
        while (countCollections() == startCount && !Thread.currentThread().isInterrupted()) {
          filler = new byte[FILLER_BYTES];
        }
        requests.drainPermits();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * The first write to a page can take milliseconds for each megabyte in a virtual machine. This
   * pays that here for the regions that the pause and the transaction's large arrays will use next.
   */
  private void touchFreeRegions() {
    long maxHeapBytes = Runtime.getRuntime().maxMemory();
    // An array of a 512th of the heap is humongous, so it gets old regions of its own.
    int arrayBytes = (int) Math.clamp(maxHeapBytes / 512, 1 << 20, 32 << 20);
    long touchedBytes =
        Math.min(
            MAX_TOUCHED_BYTES,
            maxHeapBytes / TOUCHED_HEAP_DIVISOR
                + Math.max(0, maxHeapBytes - MIN_LARGE_HEAP_BYTES) / TOUCHED_LARGE_HEAP_DIVISOR);
    // The arrays are garbage at once, so they cannot exhaust the heap. They keep their regions
    // until
    // the next collection.
    for (long byteCount = 0; byteCount < touchedBytes; byteCount += arrayBytes) {
      filler = new byte[arrayBytes];
    }
  }

  private long countCollections() {
    return collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
  }
}
