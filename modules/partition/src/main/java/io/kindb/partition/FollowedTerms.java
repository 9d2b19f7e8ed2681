package io.kindb.partition;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * By partition, the term in which this node's replica follows a leader, or 0. Thread-safe: the
 * replica's event loop writes it before any vote for a later term leaves the node, and the gateways
 * of all loops read it.
 */
public final class FollowedTerms {
  private final AtomicLongArray termsByPartitionId = new AtomicLongArray(1 << 15);

  public long getTerm(int partitionId) {
    return termsByPartitionId.get(partitionId);
  }

  public void setTerm(int partitionId, long term) {
    termsByPartitionId.set(partitionId, term);
  }
}
