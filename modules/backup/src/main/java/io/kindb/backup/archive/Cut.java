package io.kindb.backup.archive;

import io.kindb.runtime.HybridClock;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Since;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A timestamp that the coordinator drew when the wall clocks showed {@code wallClockMicros} (L8).
 *
 * @param elapsedMillis for the end of an interval, how long the backup had run by its coordinators'
 *     monotonic clocks. The difference of two never exceeds the real time between them
 */
public record Cut(long timestamp, long wallClockMicros, @Since(6) long elapsedMillis) {
  /** Above it, timestamps are not taken as times. */
  public static final Duration MAX_CLOCK_OFFSET = Duration.ofMillis(500);

  /** Precedes every cut. */
  public static final Cut NONE = new Cut(0, 0, 0);

  public static Cut drawCut(NodeRuntime runtime) {
    long wallClockMicros = runtime.getWallClockMicros();
    return new Cut(runtime.getClock().nextTimestamp(), wallClockMicros, 0);
  }

  public Instant getTime() {
    return Instant.EPOCH.plus(wallClockMicros, ChronoUnit.MICROS);
  }

  Cut withoutElapsedTime() {
    return new Cut(timestamp, wallClockMicros, 0);
  }

  /** Returns whether both the wall clock and the measured time have passed {@code minAge}. */
  boolean isOlderThan(Duration minAge, Cut now) {
    return Duration.between(getTime(), now.getTime()).compareTo(minAge) > 0
        && Duration.ofMillis(now.elapsedMillis - elapsedMillis).compareTo(minAge) > 0;
  }

  /** The {@link HybridClock} follows the fastest wall clock that any node has had. */
  public Duration computeClockOffset() {
    return Duration.between(getTime(), Timestamps.toInstant(timestamp)).abs();
  }

  public boolean hasSynchronizedClocks() {
    return computeClockOffset().compareTo(MAX_CLOCK_OFFSET) <= 0;
  }
}
