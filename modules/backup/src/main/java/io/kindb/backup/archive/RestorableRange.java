package io.kindb.backup.archive;

import java.time.Instant;

/** Timestamps, with both ends, to each of which a backup can be restored. */
public record RestorableRange(long earliestTimestamp, long latestTimestamp) {
  public Instant getEarliestTime() {
    return Timestamps.toInstant(earliestTimestamp);
  }

  public Instant getLatestTime() {
    return Timestamps.toInstant(latestTimestamp);
  }

  boolean isEmpty() {
    return latestTimestamp < earliestTimestamp;
  }

  boolean containsTime(Instant time) {
    return !isEmpty() && !time.isBefore(getEarliestTime()) && !time.isAfter(getLatestTime());
  }

  @Override
  public String toString() {
    return getEarliestTime() + " to " + getLatestTime();
  }
}
