package io.kindb.backup.archive;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the timestamp whose cut is the state at a time. Blocks on {@code archive}. */
public record PointSelector(Archive archive, ArchiveIndex index) {
  /**
   * Selects the latest point if {@code time} is null. Throws {@link BackupException} if no point is
   * known to have the state at {@code time}.
   */
  public ArchiveIndex.RestorePoint selectPoint(@Nullable Instant time) {
    ArchiveIndex.Base base = index.selectBase(time);
    return new ArchiveIndex.RestorePoint(
        base, time == null ? base.range().latestTimestamp() : findTimestamp(base, time));
  }

  /**
   * Bisects the ends of the intervals. Invariant: {@code time} is from {@code lower} to {@code
   * upper}.
   */
  private long findTimestamp(ArchiveIndex.Base base, Instant time) {
    Cut lower = base.range().earliest();
    Cut upper = base.range().latest();
    List<LogInterval> intervals =
        archive.listIntervals(base, upper.timestamp()).stream()
            .filter(interval -> interval.endTimestamp() > base.range().earliestTimestamp())
            .toList();
    for (int start = 0, end = intervals.size() - 1; start < end; ) {
      int middle = (start + end) >>> 1;
      Cut cut = archive.readLogManifest(intervals.get(middle)).end();
      if (cut.getTime().isBefore(time)) {
        lower = cut;
        start = middle + 1;
      } else {
        upper = cut;
        end = middle;
      }
    }
    for (Cut cut : List.of(upper, lower)) {
      if (cut.getTime().equals(time)) {
        return cut.timestamp();
      }
    }
    for (Cut cut : List.of(upper, lower)) {
      if (!cut.hasSynchronizedClocks()) {
        throw new BackupException(
            "the backup cannot be restored to %s, when the nodes' clocks were %d ms apart; the nearest restorable times are %s and %s",
            time, cut.computeClockOffset().toMillis(), lower.getTime(), upper.getTime());
      }
    }
    return Math.clamp(Timestamps.fromInstant(time), lower.timestamp(), upper.timestamp());
  }
}
