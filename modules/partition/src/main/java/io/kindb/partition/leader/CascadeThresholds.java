package io.kindb.partition.leader;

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
 */
public record CascadeThresholds(
    int maxLocalCost, int minSubtreeRowCount, int maxPointRemovalCount) {
  public static final CascadeThresholds DEFAULT = new CascadeThresholds(512, 1_024, 4_096);
}
