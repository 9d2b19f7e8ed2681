package io.kindb.backup.upload;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.RestorableRange;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The indexes that a coordinator may find at its destination. A copy of the cluster has the same
 * cluster id, and so has a stale directory below a mount point, so only the index tells them apart.
 * Loop 0 records the indexes, and worker threads check them.
 *
 * <p>Invariant: an index gets its timestamp only after a check, and is replicated before it is
 * written. So the destination of its owner never has a later timestamp than the replicated state.
 */
final class ExpectedIndex {
  private static final long NOT_PUBLISHED = -1;
  private static final long MIN_TIMESTAMP_INCREMENT = 1 << 20;

  private final BackupState initialState;
  private volatile long publishedTimestamp = NOT_PUBLISHED;
  private volatile long pendingTimestamp;

  /** {@code initialState} is that of a new leadership, or of a backup that has just started. */
  ExpectedIndex(BackupState initialState) {
    this.initialState = initialState;
    pendingTimestamp = initialState.index().timestamp();
  }

  static BackupException createCopyError(String url) {
    return new BackupException(
        "the backup at %s has later writes of a copy or the original of this cluster, so this cluster needs another URL",
        url);
  }

  /**
   * Returns the timestamp of the next index. It is random, so that those of two copies differ. No
   * clock contributes, so two indexes of one copy always pass one of the other.
   */
  long drawTimestamp(RandomGenerator random) {
    long timestamp =
        pendingTimestamp + MIN_TIMESTAMP_INCREMENT + random.nextLong(MIN_TIMESTAMP_INCREMENT);
    pendingTimestamp = timestamp;
    return timestamp;
  }

  void recordPublication(long timestamp) {
    publishedTimestamp = timestamp;
  }

  /**
   * Blocks, and returns the timestamp of the latest index. Throws unless that is an expected one.
   */
  long checkIndex(Archive archive) {
    long minTimestamp = publishedTimestamp;
    long timestamp = archive.checkOwner(initialState.index().clusterId());
    if (timestamp == minTimestamp
        || timestamp == pendingTimestamp
        || timestamp == publishedTimestamp) {
      return timestamp;
    }
    if (timestamp > Math.max(minTimestamp, initialState.index().timestamp())) {
      throw createCopyError(initialState.url());
    }
    if (minTimestamp != NOT_PUBLISHED
        || (timestamp != initialState.index().timestamp()
            && !isFromEarlierLeader(archive.readIndex()))) {
      throw new BackupException(
          "the index at %s is not the last one that this cluster has written; check that every node has the destination mounted",
          initialState.url());
    }
    return timestamp;
  }

  /** A leader can fail between writing an index and recording its ranges. */
  private boolean isFromEarlierLeader(ArchiveIndex index) {
    List<RestorableRange> publishedRanges = initialState.publishedRanges();
    List<ArchiveIndex.Base> bases = index.listRestorableBases();
    if (bases.isEmpty()) {
      return publishedRanges.isEmpty();
    }
    long endTimestamp = bases.getLast().range().latestTimestamp();
    long publishedEndTimestamp =
        publishedRanges.isEmpty() ? 0 : publishedRanges.getLast().latestTimestamp();
    return endTimestamp == publishedEndTimestamp
        || (endTimestamp > publishedEndTimestamp
            && initialState.index().bases().stream()
                .anyMatch(base -> base.chainId() == bases.getLast().chainId()));
  }
}
