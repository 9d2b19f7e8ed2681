package io.kindb.replication;

import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Since;

/**
 * The followers that can confirm a leader's read: any {@code requiredCount} of them are a majority
 * with the leader, in its latest configuration at the read. The arrays must not be modified.
 *
 * @param bootIds for each of {@code nodeIds}, the process that the leader knows
 */
@Since(7)
public record ReadQuorum(int groupId, long term, int requiredCount, int[] nodeIds, long[] bootIds) {
  /**
   * A follower's <i>timestamp ceiling</i> lies this far above its clock. A leader that it elects
   * later starts above that ceiling, and waits this long first, so that the cluster's clock does
   * not outrun the time. No safety property depends on the wait. A release must not lower it.
   */
  public static final long CEILING_LEAD_MILLIS = 30;

  /** {@link #CEILING_LEAD_MILLIS} as a difference of timestamps. */
  public static final long CEILING_LEAD = (1_000 * CEILING_LEAD_MILLIS) << HybridClock.LOGICAL_BITS;
}
