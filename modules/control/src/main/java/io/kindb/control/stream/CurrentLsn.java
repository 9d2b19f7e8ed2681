package io.kindb.control.stream;

import io.kindb.kvclient.Gateway;
import io.kindb.runtime.HybridClock;

/**
 * Bounds the LSNs of all commits up to a timestamp. A row takes two or four LSNs, and a microsecond
 * has 1,024, so the timestamp is normally that bound. But while the hybrid clock is ahead of the
 * wall clocks, as after a backward jump, it only counts events. Every node therefore advances it by
 * a margin in each interval, and the LSNs stay within that margin up to ten million rows a second.
 */
final class CurrentLsn {
  private static final long MARGIN = 10_000L << HybridClock.LOGICAL_BITS;

  /** 25 times the margin, so that the wall clock catches up. */
  private static final long ADVANCE_INTERVAL_MILLIS = 250;

  private CurrentLsn() {}

  static long computeFrom(Gateway gateway, long timestamp) {
    long lead = timestamp - (gateway.wallClockMicros().getAsLong() << HybridClock.LOGICAL_BITS);
    return timestamp + Math.clamp(lead, 0, MARGIN);
  }

  /**
   * Keeps the clock advancing while the cluster has a publication. The advances of other nodes
   * count, so they do not add up.
   */
  static void scheduleAdvance(Gateway gateway, long minTimestamp) {
    gateway
        .loop()
        .schedule(
            ADVANCE_INTERVAL_MILLIS,
            () -> {
              if (gateway.cluster().getSchemas().getLatestVersion() == 0
                  || gateway.getLatestSchema().listPublications().isEmpty()) {
                scheduleAdvance(gateway, 0);
              } else {
                // A clock that first has to extend its durable bound advances in the next interval.
                gateway.clock().tryObserveTimestamp(minTimestamp);
                scheduleAdvance(gateway, gateway.clock().nextTimestamp() + MARGIN);
              }
            });
  }
}
