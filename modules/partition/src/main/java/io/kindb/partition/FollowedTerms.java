package io.kindb.partition;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * By partition, the term in which this node's replica follows a leader, or 0. Thread-safe: the
 * replica's event loop writes it before any vote for a later term leaves the node, and the gateways
 * and confirming followers of all loops read it.
 */
public final class FollowedTerms {
  private final AtomicLongArray termsByPartitionId = new AtomicLongArray(1 << 15);

  public long getTerm(int partitionId) {
    return termsByPartitionId.get(partitionId);
  }

  /**
   * Returns whether this node follows every term of {@code claim}: pairs of partition id and term.
   */
  public boolean followsAll(long[] claim) {
    for (int index = 0; index < claim.length; index += 2) {
      if (getTerm((int) claim[index]) != claim[index + 1]) {
        return false;
      }
    }
    return true;
  }

  public void setTerm(int partitionId, long term) {
    termsByPartitionId.set(partitionId, term);
  }
}
