package io.kindb.backup.archive;

import io.kindb.runtime.HybridClock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Converts between the timestamps of the hybrid clock and times, in whole microseconds (L8). */
public final class Timestamps {
  private Timestamps() {}

  public static Instant toInstant(long timestamp) {
    return Instant.EPOCH.plus(timestamp >> HybridClock.LOGICAL_BITS, ChronoUnit.MICROS);
  }

  /** Returns the last timestamp of the microsecond of {@code time}. */
  public static long fromInstant(Instant time) {
    return ((ChronoUnit.MICROS.between(Instant.EPOCH, time) + 1) << HybridClock.LOGICAL_BITS) - 1;
  }
}
