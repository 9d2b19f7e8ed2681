package io.kindb.backup.archive;

import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the timestamp whose cut is the state at a time. Blocks on {@code archive}. */
public record PointSelector(Archive archive, ArchiveIndex index) {
  /**
   * Selects the latest point if {@code time} is null. Throws {@link BackupException} if no point is
   * known to have the state at {@code time}.
   */
  public ArchiveIndex.RestorePoint selectPoint(@Nullable Instant time) {
    Cut latest = index.getLatestCut();
    long timestamp = time == null ? latest.timestamp() : findTimestamp(time, latest);
    return new ArchiveIndex.RestorePoint(selectBase(timestamp), timestamp);
  }

  /** Returns the last complete base that leads to {@code timestamp}, or else the last one. */
  private ArchiveIndex.Base selectBase(long timestamp) {
    List<ArchiveIndex.Base> bases =
        index.bases().reversed().stream()
            .filter(base -> base.range().containsTimestamp(timestamp))
            .toList();
    return bases.stream()
        .filter(base -> archive.isBaseComplete(base.id()))
        .findFirst()
        .orElse(bases.getFirst());
  }

  private long findTimestamp(Instant time, Cut latest) {
    List<RestorableRange> periods = index.listClockPeriods();
    List<RestorableRange> intervals =
        periods.stream()
            .filter(period -> period.containsTime(time))
            .map(period -> findInterval(period, time))
            .toList();
    if (intervals.isEmpty()) {
      throw createRangeError(time);
    }
    for (RestorableRange interval : intervals.reversed()) {
      for (Cut cut : List.of(interval.latest(), interval.earliest())) {
        if (cut.getTime().equals(time)) {
          return cut.timestamp();
        }
      }
    }
    RestorableRange interval = intervals.getFirst();
    if (intervals.size() > 1
        || interval.latest().getTime().isAfter(latest.getTime())
        || periods.stream()
            .map(RestorableRange::earliest)
            .anyMatch(
                start ->
                    start.timestamp() > interval.latestTimestamp()
                        && interval.containsTime(start.getTime()))) {
      throw createClockError(time, "since the clock was later set back", intervals);
    }
    for (Cut cut : List.of(interval.latest(), interval.earliest())) {
      if (!cut.hasSynchronizedClocks()) {
        throw createClockError(
            time,
            "when the nodes' clocks were %d ms apart"
                .formatted(cut.computeClockOffset().toMillis()),
            intervals);
      }
    }
    return Math.clamp(
        Timestamps.fromInstant(time), interval.earliestTimestamp(), interval.latestTimestamp());
  }

  /**
   * Bisects the ends of the intervals of {@code period}. Invariant: {@code time} is from {@code
   * lower} to {@code upper}.
   */
  private RestorableRange findInterval(RestorableRange period, Instant time) {
    Cut lower = period.earliest();
    Cut upper = period.latest();
    // The log before a base may be damaged, and a restore from that base does not need it.
    for (ArchiveIndex.Base base : index.listRestorableBases()) {
      Cut start = base.range().earliest();
      if (period.containsTimestamp(start.timestamp()) && !start.getTime().isAfter(time)) {
        lower = start;
      }
    }
    List<LogInterval> intervals = archive.listIntervals(lower.timestamp(), upper.timestamp());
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
    return new RestorableRange(lower, upper);
  }

  private BackupException createRangeError(Instant time) {
    List<RestorableRange> ranges = index.listRanges();
    List<RestorableRange> steps =
        index.clockSteps().stream()
            .map(step -> new RestorableRange(step.before(), step.after()))
            .filter(step -> step.containsTime(time))
            .toList();
    return steps.isEmpty() || ranges.stream().noneMatch(range -> range.containsTime(time))
        ? new BackupException(
            "the backup cannot be restored to %s; it covers %s",
            time,
            ranges.stream().map(RestorableRange::toString).collect(Collectors.joining(" and ")))
        : createClockError(time, "which a step of the clock has skipped", steps);
  }

  private static BackupException createClockError(
      Instant time, String reason, List<RestorableRange> intervals) {
    return new BackupException(
        "the backup cannot be restored to %s, %s; the nearest restorable times are %s",
        time,
        reason,
        intervals.stream()
            .map(interval -> interval.earliest().getTime() + " and " + interval.latest().getTime())
            .collect(Collectors.joining(" or, with later writes, ")));
  }
}
