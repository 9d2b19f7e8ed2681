package io.kindb.runtime;

/**
 * Limits the rate of one event loop's background tasks while its clients' reads from the disk are
 * slow. Such a read waits for a worker, a CPU, the disk and the loop, so it meets every queue that
 * background work fills. Costs are in point reads. See journal/design/background-pacing.md.
 */
final class BackgroundPacer {
  /** At this rate, three loops run the 860,000 steps of a 500,000-row tree in half a minute. */
  static final double MIN_COST_PER_SECOND = 10_000;

  /** A loop cannot do more, so a higher limit is none. */
  private static final double MAX_COST_PER_SECOND = 250_000;

  /** An older cascade needs the rest of its 60 s (I11). */
  private static final long MAX_PACED_AGE_MILLIS = 30_000;

  private static final long SLOW_DELAY_NANOS = 8_000_000;
  private static final double MAX_SLOW_FRACTION = 0.1;
  private static final long INTERVAL_NANOS = 100_000_000;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.05;

  /** After this time without a slow read, the limit ends. */
  private static final long EXPIRY_NANOS = 2_000_000_000;

  /** A class may catch up with this much unused time, since timers are late. */
  private static final long BURST_NANOS = 2_000_000;

  /** Each class has the rate for itself, so a backfill cannot make a cascade miss its deadline. */
  private final long[] resumeNanosByOrdinal = new long[WorkClass.values().length];

  private double costPerSecond = MAX_COST_PER_SECOND;
  private long lastSlowNanos;
  private long intervalStartNanos;
  private int sampleCount;
  private int slowCount;
  private long usedCost;

  void recordClientDelay(long delayNanos, long nowNanos) {
    sampleCount++;
    slowCount += delayNanos >= SLOW_DELAY_NANOS ? 1 : 0;
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    if (slowCount > MAX_SLOW_FRACTION * sampleCount) {
      double usedCostPerSecond = Math.min(costPerSecond, usedCost * 1e9 / elapsedNanos);
      costPerSecond = Math.max(MIN_COST_PER_SECOND, DECREASE_FACTOR * usedCostPerSecond);
      lastSlowNanos = nowNanos;
    } else {
      costPerSecond = Math.min(MAX_COST_PER_SECOND, INCREASE_FACTOR * costPerSecond);
    }
    intervalStartNanos = nowNanos;
    sampleCount = 0;
    slowCount = 0;
    usedCost = 0;
  }

  void recordTask(WorkClass workClass, int cost, long startNanos) {
    if (!isPaced(workClass)) {
      return;
    }
    usedCost += cost;
    if (startNanos - lastSlowNanos >= EXPIRY_NANOS) {
      costPerSecond = MAX_COST_PER_SECOND;
    }
    int index = workClass.ordinal();
    resumeNanosByOrdinal[index] =
        Math.clamp(resumeNanosByOrdinal[index], startNanos - BURST_NANOS, startNanos)
            + (long) (cost * 1e9 / costPerSecond);
  }

  /** Returns the time for which a task must still wait, or a number that is not positive. */
  long computeWaitNanos(WorkPriority priority, long nowNanos) {
    return costPerSecond < MAX_COST_PER_SECOND
            && isPaced(priority.workClass())
            && nowNanos / 1_000_000 - priority.startMillis() < MAX_PACED_AGE_MILLIS
        ? Math.min(
                resumeNanosByOrdinal[priority.workClass().ordinal()], lastSlowNanos + EXPIRY_NANOS)
            - nowNanos
        : 0;
  }

  /** Clients' own writes cause the cleanup, and a move may be restoring a lost copy. */
  private static boolean isPaced(WorkClass workClass) {
    return switch (workClass) {
      case CASCADE, BACKFILL, AUDIT -> true;
      case FOREGROUND, CLEANUP, MOVE -> false;
    };
  }
}
