package io.kindb.bench.mix;

import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Poisson arrival times that do not depend on responses. If all connections are busy, due requests
 * accumulate, and their wait counts as latency. Thread-safe.
 */
final class Schedule {
  private final double meanGapNanos;
  private final long startNanos = System.nanoTime();
  private final AtomicLong nextOffsetNanos = new AtomicLong();

  Schedule(double requestsPerSecond) {
    meanGapNanos = 1e9 / requestsPerSecond;
  }

  /** Claims the next request and returns its scheduled time. */
  long claimNextTime(RandomGenerator random) {
    return startNanos
        + nextOffsetNanos.getAndAdd(Math.round(random.nextExponential() * meanGapNanos));
  }
}
