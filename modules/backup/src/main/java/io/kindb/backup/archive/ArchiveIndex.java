package io.kindb.backup.archive;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup contains. No other object is part of it until an index leads to it.
 *
 * @param timestamp orders the versions of the index
 * @param bases oldest first
 */
public record ArchiveIndex(long clusterId, int partitionCount, long timestamp, List<Base> bases) {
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
  public record RestorePoint(Base base, long timestamp) {}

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

  /**
   * Returns the last base that leads to {@code time}, or to any time if that is null. Throws {@link
   * BackupException} if there is none.
   */
  public Base selectBase(@Nullable Instant time) {
    for (Base base : listRestorableBases().reversed()) {

      if (time == null || base.range.containsTime(time)) {
        return base;
      }
    }
    if (listRanges().isEmpty()) {
      throw new BackupException("the backup is not restorable: its first base is incomplete");
    }
    throw new BackupException(
        "the backup cannot be restored to %s; it covers %s",
        time,
        listRanges().stream().map(RestorableRange::toString).collect(Collectors.joining(" and ")));
  }

  public ArchiveIndex withTimestamp(long newTimestamp) {
    return new ArchiveIndex(clusterId, partitionCount, newTimestamp, bases);
  }

  public ArchiveIndex withBase(Base base) {
    return withBases(Stream.concat(bases.stream(), Stream.of(base)));
  }

  /** Returns the index after the log of {@code chainId} has been archived up to {@code end}. */
  public ArchiveIndex withLogEnd(long chainId, Cut end) {
    return withBases(
        bases.stream()
            .map(
                base ->
                    base.chainId != chainId
                        ? base
                        : new Base(
                            base.id,
                            chainId,
                            base.logStartTimestamp,
                            new RestorableRange(base.range.earliest(), end),
                            base.sizeBytes)));
  }

  /**
   * Drops the bases that no restore from {@code cutoffMicros} on needs, except the last restorable
   * one.
   */
  public ArchiveIndex withoutExpiredBases(long cutoffMicros) {
    List<Base> restorable = listRestorableBases();
    int expiredCount = 0;
    while (expiredCount + 1 < restorable.size()
        && Math.min(
                restorable.get(expiredCount).range.latest().wallClockMicros(),
                restorable.get(expiredCount + 1).range.earliest().wallClockMicros())
            < cutoffMicros) {
      expiredCount++;
    }
    return withBases(restorable.stream().skip(expiredCount)).appendPendingBase(bases);
  }

  /** Only the last base can still become restorable. */
  private ArchiveIndex appendPendingBase(List<Base> allBases) {
    return allBases.isEmpty() || !allBases.getLast().range.isEmpty()
        ? this
        : withBase(allBases.getLast());
  }

  private ArchiveIndex withBases(Stream<Base> newBases) {
    return new ArchiveIndex(clusterId, partitionCount, timestamp, newBases.toList());
  }
}
