package io.kindb.replication.peer;

import java.util.Arrays;

/**
 * The mean delay of one event loop's last samples. A median would miss a starved loop, which often
 * gets a CPU at once and otherwise waits long. Only that loop records delays.
 */
final class LoopDelayMeter {
  private static final int SAMPLE_COUNT = 14;

  /** Limits the effect of a single pause or long task. */
  private static final long MAX_SAMPLE_NANOS = 40_000_000;

  private final long[] samplesNanos = new long[SAMPLE_COUNT];
  private int nextIndex;
  private volatile long meanNanos;

  /** Thread-safe. */
  long getMeanNanos() {
    return meanNanos;
  }

  void recordDelay(long delayNanos) {
    samplesNanos[nextIndex] = Math.clamp(delayNanos, 0, MAX_SAMPLE_NANOS);
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    meanNanos = Arrays.stream(samplesNanos).sum() / SAMPLE_COUNT;
  }
}
