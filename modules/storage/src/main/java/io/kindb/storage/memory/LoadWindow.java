package io.kindb.storage.memory;

/**
 * Limits the loads that a {@link LoadQueue} has given to workers, so that a batch takes about a
 * target time. Any further load waits in that queue, where it delays no other work on the disk or
 * the CPUs, and where more urgent ones can pass it.
 */
final class LoadWindow {
  /** One round of batches multiplies or divides the limit by at most this. */
  private static final double MAX_LIMIT_RATIO = 2;

  private static final int AVERAGED_BATCH_COUNT = 8;

  private final int minLimit;
  private final int maxLimit;
  private double limit;
  private int runningCount;

  /** The mean time between the ends of two loads, while some are running. */
  private long meanIntervalNanos;

  LoadWindow(int minLimit, int maxLimit) {
    this.minLimit = minLimit;
    this.maxLimit = maxLimit;
    limit = minLimit;
  }

  int getFreeCount() {
    return (int) limit - runningCount;
  }

  long getMeanIntervalNanos() {
    return meanIntervalNanos;
  }

  /** Returns the number of running loads, which {@link #finishBatch} needs. */
  int startBatch(int loadCount) {
    runningCount += loadCount;
    return runningCount;
  }

  /** {@code concurrentCount} is the result of the batch's {@link #startBatch}. */
  void finishBatch(int loadCount, int concurrentCount, long durationNanos, long targetNanos) {
    meanIntervalNanos +=
        (durationNanos / concurrentCount - meanIntervalNanos) / AVERAGED_BATCH_COUNT;
    // A short time says nothing about a limit that is not used.
    double maxRatio = 2 * concurrentCount >= limit ? MAX_LIMIT_RATIO : 1;
    double ratio =
        Math.clamp(
            (double) targetNanos / Math.max(1, durationNanos), 1 / MAX_LIMIT_RATIO, maxRatio);
    limit =
        Math.clamp(
            limit * StrictMath.pow(ratio, Math.min(1, loadCount / limit)), minLimit, maxLimit);
    runningCount -= loadCount;
  }
}
