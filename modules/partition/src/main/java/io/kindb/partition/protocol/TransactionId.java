package io.kindb.partition.protocol;

import io.kindb.runtime.HybridClock;

/**
 * Identifies one write attempt. A smaller id is older.
 *
 * @param timestamp a fresh value of the gateway's hybrid clock
 * @param origin identifies the gateway's node and event loop
 */
public record TransactionId(long timestamp, int origin) implements Comparable<TransactionId> {
  /** Returns the time from the start of the attempt to the hybrid timestamp {@code now}. */
  public long computeAgeMillis(long now) {
    return ((now - timestamp) >> HybridClock.LOGICAL_BITS) / 1_000;
  }

  @Override
  public int compareTo(TransactionId other) {
    int order = Long.compare(timestamp, other.timestamp);
    return order != 0 ? order : Integer.compare(origin, other.origin);
  }
}
