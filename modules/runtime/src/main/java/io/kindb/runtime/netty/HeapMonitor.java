package io.kindb.runtime.netty;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import io.kindb.runtime.Heap;
import io.kindb.runtime.HeapGovernor;
import io.kindb.runtime.MemoryBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import javax.management.ListenerNotFoundException;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;

/**
 * Runs a {@link HeapGovernor} after each garbage collection, on a thread of its own.
 *
 * <p>It reads the {@link GcInfo} of the latest collection, since G1 does not update {@code
 * getCollectionUsage} of the old generation in the young collections that fill it.
 */
public final class HeapMonitor implements Heap, AutoCloseable {
  private static final Duration MIN_PRESSURE_INTERVAL = Duration.ofMillis(500);

  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);
  private final List<String> retainingPoolNames =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
          .map(MemoryPoolMXBean::getName)
          .toList();
  private final Semaphore collectionSignal = new Semaphore(0);
  private final NotificationListener listener = (_, _) -> collectionSignal.release();
  private final YoungCollector youngCollector = new YoungCollector(collectors);
  private final HeapGovernor governor;
  private final Thread thread;

  public HeapMonitor(MemoryBudget budget) {
    governor = new HeapGovernor(this, budget);
    budget.setYoungCollector(youngCollector::requestCollection);
    for (GarbageCollectorMXBean collector : collectors) {
      ((NotificationEmitter) collector).addNotificationListener(listener, null, null);
    }
    thread = Thread.ofPlatform().name("heap-monitor").daemon().start(this::runChecks);
  }

  public HeapGovernor getGovernor() {
    return governor;
  }

  @Override
  public long getMaxBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** Omits eden, which is empty after every pause except those of concurrent marking. */
  @Override
  public long getRetainedBytes() {
    return collectors.stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .stream()
        .flatMap(latest -> latest.getMemoryUsageAfterGc().entrySet().stream())
        .filter(pool -> retainingPoolNames.contains(pool.getKey()))
        .mapToLong(pool -> pool.getValue().getUsed())
        .sum();
  }

  /** The current usage would include what other threads have allocated since the collection. */
  @Override
  public long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return getRetainedBytes();
  }

  @Override
  public void close() {
    thread.interrupt();
    youngCollector.close();
    for (GarbageCollectorMXBean collector : collectors) {
      try {
        ((NotificationEmitter) collector).removeNotificationListener(listener);
      } catch (ListenerNotFoundException exception) {
        throw new IllegalStateException("the heap monitor is closed twice", exception);
      }
    }
  }

  private void runChecks() {
    try {
      while (true) {
        collectionSignal.acquire();
        collectionSignal.drainPermits();
        long startNanos = System.nanoTime();
        while (governor.checkHeap()) {
          // Full collections of a large heap must leave most of the time to the event loops.
          Thread.sleep(MIN_PRESSURE_INTERVAL.plusNanos(2 * (System.nanoTime() - startNanos)));
          startNanos = System.nanoTime();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
