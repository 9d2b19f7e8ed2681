package io.kindb.partition.state;

import java.util.List;

/**
 * A leader's recent changes, in the form in which its successor receives them.
 *
 * @param oldestReadableTimestamp the lists have every change after this timestamp
 * @param newestSnapshotTimestamp the greatest timestamp of a global snapshot of the partition
 * @param beforeImages in the order of their commit timestamps
 */
public record HistoryImage(
    long oldestReadableTimestamp,
    long newestSnapshotTimestamp,
    List<BeforeImage> beforeImages,
    List<BulkRemoval> bulkRemovals) {

  /** The value that a change of {@code key} replaced {@code ageTicks} ago. */
  public record BeforeImage(
      byte[] key, byte[] value, long commitTimestamp, long voteTimestamp, long ageTicks) {}

  /** The removal of {@code range} without before-images. */
  public record BulkRemoval(Effect.KeySpan range, long timestamp) {}
}
