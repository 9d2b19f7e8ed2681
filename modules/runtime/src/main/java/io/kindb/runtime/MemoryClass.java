package io.kindb.runtime;

/**
 * A pool of a node's {@link MemoryBudget}, with its share of the capacity. A pool exists for work
 * that waits for memory, so that no wait is part of a cycle, and for work that other nodes cause.
 * All other memory of clients is in {@link MemoryAccount}s.
 */
public enum MemoryClass {

  /** The uncommitted writes of this node's clients. A COPY waits for them. */
  WRITE_BUFFERS(0.375, false),
  /** The before-images that the pinned snapshots of this node's partitions retain. */
  SNAPSHOTS(0.125, false),
  /** The responses to the reads that this node has sent. */
  READS(0.125, true),
  /** The parse trees of long queries, while worker threads build them. */
  PARSES(0.125, true),
  /** The ancestors of written and blocking rows, while constraint checks read them. */
  ANCESTORS(0.125, true),
  /** The ancestors that statements retain while they lock them. A refusal only repeats a walk. */
  ANCESTOR_WAITS(0.03125, false),
  /** The reads that this node has received, while they wait for its disk. */
  DISK_QUEUE(0.0625, false),
  /** The commits and patches of one partition, from their evaluation until they are applied. */
  COMMITS(0.0625, true),
  /** The prepared transactions of all replicas. */
  PREPARED(0.1, true),
  /** Cascade steps, from their evaluation until they are applied. */
  CASCADES(0.0625, true),
  /**
   * The transactions of SET NULL steps. They wait for locks that a batch of {@link #CASCADES} may
   * hold while it waits for memory.
   */
  CASCADE_WRITES(0.0625, true),
  /** The rows of subtrees, from their read until their pages in the delete log are applied. */
  SUBTREE_COPIES(0.0625, true),
  /** The searches of tree deletes, and their commits. Without memory, a delete takes steps. */
  TREE_DELETES(0.125, false),
  /** Log entries, requests and responses that a peer's socket has not accepted yet. */
  PEER_OUTPUT(0.25, true);

  private final double share;
  private final boolean guaranteed;

  MemoryClass(double share, boolean guaranteed) {
    this.share = share;
    this.guaranteed = guaranteed;
  }

  /** Returns the class's share of a budget of {@code capacityBytes}. */
  public long computeShareBytes(long capacityBytes) {
    return (long) (capacityBytes * share);
  }

  /**
   * Returns whether one reservation is granted whatever other classes hold. Such work ends without
   * a client's help, and its size is bounded by a row, a share, or the limit on one commit.
   */
  boolean isGuaranteed() {
    return guaranteed;
  }
}
