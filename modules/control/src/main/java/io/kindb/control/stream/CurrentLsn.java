package io.kindb.control.stream;

import io.kindb.kvclient.Gateway;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;

/**
 * Bounds the LSNs of all commits up to a timestamp. Each row takes two LSNs, and a microsecond has
 * 1,024, so the timestamp is normally that bound. But while the hybrid clock is ahead of the wall
 * clocks, as after a backward jump, it only counts events, and the LSNs can pass it.
 */
final class CurrentLsn {
  /** It covers five million rows. */
  private static final long MAX_MARGIN = 10_000L << HybridClock.LOGICAL_BITS;

  /** With a smaller lead, the wall clock soon carries the slots past the margin. */
  private static final long MIN_LEAD_TO_ADVANCE = 1_000_000L << HybridClock.LOGICAL_BITS;

  /** Twice the margin, so that the wall clock catches up although a client polls. */
  private static final long PAUSE_MILLIS = 20;

  private CurrentLsn() {}

  static Promise<Long> computeFrom(Gateway gateway, long timestamp) {
    long lead = timestamp - (gateway.wallClockMicros().getAsLong() << HybridClock.LOGICAL_BITS);
    long lsn = timestamp + Math.clamp(lead, 0, MAX_MARGIN);
    return lead < MIN_LEAD_TO_ADVANCE
        ? Promise.of(lsn)
        : Promise.repeatWhile(
                () ->
                    gateway
                        .loop()
                        .sleep(PAUSE_MILLIS)
                        .map(_ -> !gateway.clock().tryObserveTimestamp(lsn)))
            .map(_ -> lsn);
  }
}
