package io.kindb.partition;

import org.jspecify.annotations.Nullable;

/** Measures the reads and other requests that clients cause at one leader. */
final class OperationMeter {
  private static final long WINDOW_MILLIS = 5_000;

  private long windowStartMillis;
  private long operationCount;
  private @Nullable Long operationsPerSecond;

  OperationMeter(long nowMillis) {
    windowStartMillis = nowMillis;
  }

  void recordOperation() {
    operationCount++;
  }

  void handleTick(long nowMillis) {
    if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
      operationsPerSecond = Math.ceilDiv(1_000 * operationCount, nowMillis - windowStartMillis);
      windowStartMillis = nowMillis;
      operationCount = 0;
    }
  }

  /** Returns the rate of the last complete window, or null during the first. */
  @Nullable Long getOperationsPerSecond() {
    return operationsPerSecond;
  }
}
