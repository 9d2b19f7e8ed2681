package io.kindb.runtime;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps clients from exhausting the heap where the estimates of the {@link MemoryBudget} are too
 * low. One thread calls {@link #checkHeap}. See journal/design/memory-accounts.md.
 *
 * <p>Invariant: only the result of a full collection affects a client, so garbage never does.
 */
public final class HeapGovernor {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapGovernor.class);

  /** A collection that leaves more of the heap in use is followed by a full one. */
  private static final double MEASUREMENT_THRESHOLD = 0.85;

  /** With more live objects, the node is under pressure. */
  private static final double PRESSURE_THRESHOLD = 0.75;

  private final Heap heap;
  private final MemoryBudget budget;
  private final AtomicLong measurementCount = new AtomicLong();
  private final AtomicLong terminationCount = new AtomicLong();

  public HeapGovernor(Heap heap, MemoryBudget budget) {
    this.heap = heap;
    this.budget = budget;
  }

  /**
   * Returns whether the node is under pressure. The caller then lets running statements finish, and
   * calls again. Pressure that lasts until that call ends the largest connections.
   */
  public boolean checkHeap() {
    boolean hadPressure = budget.isUnderPressure();
    if (!hadPressure && heap.getRetainedBytes() <= MEASUREMENT_THRESHOLD * heap.getMaxBytes()) {
      return false;
    }
    long liveBytes = heap.measureLiveBytes();
    measurementCount.incrementAndGet();
    long excessBytes = liveBytes - (long) (PRESSURE_THRESHOLD * heap.getMaxBytes());
    boolean hasPressure = excessBytes > 0;
    budget.setPressure(hasPressure);
    if (hasPressure != hadPressure) {
      LOGGER.warn(
          "{} new client transactions at liveBytes={} of maxHeapBytes={}",
          hasPressure ? "Pausing" : "Resuming",
          liveBytes,
          heap.getMaxBytes());
    } else if (hasPressure) {
      terminateLargestConnections(excessBytes);
    }
    return hasPressure;
  }

  /** Returns the number of full collections that this governor has requested. */
  public long getMeasurementCount() {
    return measurementCount.get();
  }

  public long getTerminationCount() {
    return terminationCount.get();
  }

  /**
   * A connection may hold far more than its account says. So one call ends at most half of the
   * connections, and none below half the size of the largest.
   */
  private void terminateLargestConnections(long excessBytes) {
    List<ConnectionRegistry.Entry> connections = budget.getConnections().listLargestFirst();
    long releasedBytes = 0;
    int connectionCount = 0;
    for (ConnectionRegistry.Entry connection : connections) {
      if (releasedBytes >= excessBytes
          || 2 * connectionCount >= connections.size()
          || 2 * connection.sizeBytes() < connections.getFirst().sizeBytes()) {
        break;
      }
      connection.terminator().run();
      releasedBytes += ConnectionAccount.BASE_BYTES + connection.sizeBytes();
      connectionCount++;
    }
    if (connectionCount > 0) {
      terminationCount.addAndGet(connectionCount);
      LOGGER.warn(
          "Ending connectionCount={} with accountedBytes={}, for excessBytes={} of the heap",
          connectionCount,
          releasedBytes,
          excessBytes);
    }
  }
}
