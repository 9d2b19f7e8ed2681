package io.kindb.backup.archive;

import io.kindb.runtime.Since;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a backup contains. No other object is part of it until an index leads to it.
 *
 * @param timestamp orders the versions of the index
 * @param bases oldest first
 * @param retentionSeconds 0 if the cluster has not recorded it
 * @param clockSteps oldest first
 * @param ownerId random, and different for a cluster and its copies, which share {@code clusterId}.
 *     It is 0 if the owner's first backup preceded cluster version 6
 */
public record ArchiveIndex(
    long clusterId,
    int partitionCount,
    long timestamp,
    List<Base> bases,
    @Since(6) long retentionSeconds,
    @Since(6) List<ClockStep> clockSteps,
    @Since(6) long ownerId) {
  /** Bounds the index. */
  private static final int MAX_CLOCK_STEP_COUNT = 256;

  /**
   * A copy of every group, with the log that follows it.
   *
   * @param id a timestamp of the copy's start
   * @param chainId equal for the bases whose logs have no gap between them
   * @param logStartTimestamp each group's copy has at least its entries up to here
   * @param range empty until the log has passed the end of the copy
   * @param sizeBytes the size of the copy before compression
   */
  public record Base(
      long id, long chainId, long logStartTimestamp, RestorableRange range, long sizeBytes) {}

  /** A timestamp, and the base from which the least log leads to it. */
  public record RestorePoint(Base base, long timestamp) {
    /** Omits the measured times: a node without a cluster gets it in the oldest format. */
    public RestorePoint {
      var range =
          new RestorableRange(
              base.range.earliest().withoutElapsedTime(), base.range.latest().withoutElapsedTime());
      base = new Base(base.id, base.chainId, base.logStartTimestamp, range, base.sizeBytes);
    }
  }

  /** Returns the restorable ranges, oldest first. There are several after a stop or a gap. */
  public List<RestorableRange> listRanges() {
    return listFirstBases().stream().map(Base::range).toList();
  }

  /** Returns the oldest restorable base of each chain. */
  public List<Base> listFirstBases() {
    var basesByChainId = new LinkedHashMap<Long, Base>();
    listRestorableBases().forEach(base -> basesByChainId.putIfAbsent(base.chainId, base));
    return List.copyOf(basesByChainId.values());
  }

  public List<Long> listBaseIds() {
    return bases.stream().map(Base::id).toList();
  }

  public List<Base> listRestorableBases() {
    return bases.stream().filter(base -> !base.range.isEmpty()).toList();
  }

  /** Returns the end of the last range. Throws {@link BackupException} if there is none. */
  public Cut getLatestCut() {
    List<RestorableRange> ranges = listRanges();
    if (ranges.isEmpty()) {
      throw new BackupException("the backup is not restorable: its first base is incomplete");
    }
    return ranges.getLast().latest();
  }

  /** Returns the ranges, split at the steps of the clock. So the times within each ascend. */
  List<RestorableRange> listClockPeriods() {
    var periods = new ArrayList<RestorableRange>();
    for (RestorableRange range : listRanges()) {
      Cut start = range.earliest();
      for (ClockStep step : clockSteps) {
        if (step.after().timestamp() > start.timestamp()
            && step.before().timestamp() < range.latestTimestamp()) {
          periods.add(new RestorableRange(start, step.before()));
          start = step.after();
        }
      }
      periods.add(new RestorableRange(start, range.latest()));
    }
    return periods.stream().filter(period -> !period.isEmpty()).toList();
  }

  public ArchiveIndex withTimestamp(long newTimestamp) {
    return new ArchiveIndex(
        clusterId, partitionCount, newTimestamp, bases, retentionSeconds, clockSteps, ownerId);
  }

  public ArchiveIndex withOwnerId(long newOwnerId) {
    return new ArchiveIndex(
        clusterId, partitionCount, timestamp, bases, retentionSeconds, clockSteps, newOwnerId);
  }

  public ArchiveIndex withRetention(long newRetentionSeconds) {
    return new ArchiveIndex(
        clusterId, partitionCount, timestamp, bases, newRetentionSeconds, clockSteps, ownerId);
  }

  /** At the limit, the oldest two steps become one, which includes the period between them. */
  public ArchiveIndex withClockStep(ClockStep step) {
    var steps = new ArrayList<>(clockSteps);
    steps.add(step);
    if (steps.size() > MAX_CLOCK_STEP_COUNT) {
      steps.addFirst(new ClockStep(steps.removeFirst().before(), steps.removeFirst().after()));
    }
    return new ArchiveIndex(
        clusterId, partitionCount, timestamp, bases, retentionSeconds, steps, ownerId);
  }

  public ArchiveIndex withBase(Base base) {
    return withBases(Stream.concat(bases.stream(), Stream.of(base)));
  }

  /**
   * Returns the index after the log of {@code chainId} has been archived up to {@code end}. A range
   * starts at the first end after its base, since only ends have checked times.
   */
  public ArchiveIndex withLogEnd(long chainId, Cut end) {
    return withBases(
        bases.stream()
            .map(
                base -> {
                  if (base.chainId != chainId) {
                    return base;
                  }
                  boolean isFirstEnd =
                      base.range.isEmpty() && end.timestamp() >= base.range.earliestTimestamp();
                  return new Base(
                      base.id,
                      chainId,
                      base.logStartTimestamp,
                      new RestorableRange(isFirstEnd ? end : base.range.earliest(), end),
                      base.sizeBytes);
                }));
  }

  /**
   * Returns the bases whose predecessors no restore within {@code retention} before {@code now}
   * needs, newest first.
   */
  public List<Base> listReplacingBases(Duration retention, Cut now) {
    List<Base> restorable = listRestorableBases();
    return IntStream.range(1, restorable.size())
        .filter(
            index ->
                restorable.get(index - 1).range.latest().isOlderThan(retention, now)
                    || restorable.get(index).range.earliest().isOlderThan(retention, now))
        .mapToObj(restorable::get)
        .toList()
        .reversed();
  }

  /**
   * Drops the bases whose ids are below {@code minBaseId}. Only the last base can still become
   * restorable, so it also drops the others that are not.
   */
  public ArchiveIndex withoutBasesBefore(long minBaseId) {
    return withBases(
        bases.stream()
            .filter(base -> base.id >= minBaseId)
            .filter(base -> !base.range.isEmpty() || base.equals(bases.getLast())));
  }

  /** Keeps only the steps of the clock that concern {@code newBases}. */
  private ArchiveIndex withBases(Stream<Base> newBases) {
    List<Base> list = newBases.toList();
    return new ArchiveIndex(
        clusterId,
        partitionCount,
        timestamp,
        list,
        retentionSeconds,
        clockSteps.stream()
            .filter(
                step ->
                    !list.isEmpty()
                        && step.after().timestamp() > list.getFirst().range.earliestTimestamp())
            .toList(),
        ownerId);
  }
}
