package io.kindb.backup.archive;

import io.kindb.runtime.HybridClock;
import io.kindb.runtime.NodeRuntime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A timestamp that the coordinator drew when its wall clock showed {@code wallClockMicros} (L8).
 */
public record Cut(long timestamp, long wallClockMicros) {
  /** Above it, timestamps are not taken as times. */
  private static final Duration MAX_CLOCK_OFFSET = Duration.ofMillis(500);

  /** Precedes every cut. */
  public static final Cut NONE = new Cut(0, 0);

  public static Cut drawCut(NodeRuntime runtime) {
    long wallClockMicros = runtime.getWallClockMicros();
    return new Cut(runtime.getClock().nextTimestamp(), wallClockMicros);
  }

  public Instant getTime() {
    return Instant.EPOCH.plus(wallClockMicros, ChronoUnit.MICROS);
  }

  /** The {@link HybridClock} follows the fastest wall clock that any node has had. */
  public Duration computeClockOffset() {
    return Duration.between(getTime(), Timestamps.toInstant(timestamp)).abs();
  }

  public boolean hasSynchronizedClocks() {
    return computeClockOffset().compareTo(MAX_CLOCK_OFFSET) <= 0;
  }
}
