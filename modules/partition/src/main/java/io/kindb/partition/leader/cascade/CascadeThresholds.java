package io.kindb.partition.leader.cascade;

import io.kindb.partition.protocol.CascadePriority;

/**
 * The sizes at which a cascade changes its method. They affect no result. The simulator draws small
 * values, so that a few rows reach every method.
 *
 * @param maxLocalCost the budget for the local steps of one log entry, in the unit of {@link
 *     io.kindb.partition.protocol.Step#computeCost}
 * @param minSubtreeRowCount the least number of co-located rows that are removed as key ranges. A
 *     range deletion slows reads for a while, and makes earlier snapshots unreadable
 * @param maxPointRemovalCount a tombstone's local child range with more entries is removed with
 *     range deletions
 * @param memoryLimitBytes the limit of each kind of cascade memory on one event loop: roots, other
 *     tombstones, and unfinished steps. A node lowers it to a share of its memory budget
 * @param minDetachedDepth from this depth on, no step waits for the tombstone that it creates
 * @param minDetachedRowsPerPartition but only if its level has this many for each partition, since
 *     the completion then needs all partitions
 * @param minBatchedWidth from this width on, a level sends its small requests in one call for each
 *     node
 */
public record CascadeThresholds(
    int maxLocalCost,
    int minSubtreeRowCount,
    int maxPointRemovalCount,
    long memoryLimitBytes,
    int minDetachedDepth,
    int minDetachedRowsPerPartition,
    int minBatchedWidth) {
  public static final CascadeThresholds DEFAULT =
      new CascadeThresholds(512, 1_024, 4_096, 256L << 20, 8, 1, CascadePriority.MIN_LARGE_WIDTH);

  private static final int RESERVE_DIVISOR = 32;

  /** Returns these thresholds with a {@code memoryLimitBytes} of at most {@code maxBytes}. */
  public CascadeThresholds limitMemory(long maxBytes) {
    return new CascadeThresholds(
        maxLocalCost,
        minSubtreeRowCount,
        maxPointRemovalCount,
        Math.min(memoryLimitBytes, maxBytes),
        minDetachedDepth,
        minDetachedRowsPerPartition,
        minBatchedWidth);
  }

  /** Returns whether the {@code width} tombstones at {@code depth} are to be detached. */
  boolean detachesLevel(int depth, int width, int partitionCount) {
    return depth >= minDetachedDepth
        && width >= (long) minDetachedRowsPerPartition * partitionCount;
  }

  /**
   * Returns whether a holder of {@code ownBytes}, among holders of {@code totalBytes}, may take
   * more. Half as much again as the limit is reserved for small holders, so that a large cascade
   * does not slow a small one.
   */
  public boolean hasMemory(long totalBytes, long ownBytes) {
    return totalBytes < memoryLimitBytes + (isWithinReserve(ownBytes) ? memoryLimitBytes / 2 : 0);
  }

  boolean isWithinReserve(long ownBytes) {
    return ownBytes < getReserveBytes();
  }

  long getReserveBytes() {
    return memoryLimitBytes / RESERVE_DIVISOR;
  }
}
