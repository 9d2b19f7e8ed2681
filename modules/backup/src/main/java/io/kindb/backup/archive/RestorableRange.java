package io.kindb.backup.archive;

import java.time.Instant;

/** Two cuts, to which, and between which, a backup can be restored. */
public record RestorableRange(Cut earliest, Cut latest) {
  public long earliestTimestamp() {
    return earliest.timestamp();
  }

  public long latestTimestamp() {
    return latest.timestamp();
  }

  public boolean isEmpty() {
    return latestTimestamp() < earliestTimestamp();
  }

  boolean containsTimestamp(long timestamp) {
    return earliestTimestamp() <= timestamp && timestamp <= latestTimestamp();
  }

  boolean containsTime(Instant time) {
    return !isEmpty() && !time.isBefore(earliest.getTime()) && !time.isAfter(latest.getTime());
  }

  @Override
  public String toString() {
    return earliest.getTime() + " to " + latest.getTime();
  }
}
