package io.kindb.runtime;

/**
 * A use of a node's {@link MemoryBudget}, with its share of the capacity. The shares add up to more
 * than the capacity, since few are in use at a time.
 */
public enum MemoryClass {
  /** The messages of clients, while they are received, parsed and executed. */
  CLIENT_INPUT(0.375, false),
  /**
   * The uncached syntax trees and plans of running statements that are too short for {@link
   * #CLIENT_INPUT}. See {@link #isSeparate}.
   */
  SYNTAX_TREES(0.8, false),
  /** Results that a client's socket has not accepted yet. */
  CLIENT_OUTPUT(0.25, false),
  /** The rows that scans, expressions and open portals hold, read-ahead included. */
  SCANS(1.0 / 3, false),
  /**
   * The rows of a dump's scan for which {@link #SCANS} has no room. That share limits their size.
   */
  DUMPS(0.0625, true),
  /** The copies of system relations that statements scan repeatedly. A refusal only slows them. */
  CATALOG_ROWS(0.125, false),
  /** The rows that statements sort, hash and buffer. */
  SORTS(0.125, false),
  /** The rows of cursors and portals that outlast their statement, and may be idle for ever. */
  HELD_RESULTS(0.125, false),
  /** The uncommitted writes of this node's clients. */
  WRITE_BUFFERS(0.375, false),
  /** The prepared statements, settings and savepoints of this node's sessions. */
  SESSIONS(0.25, false),
  /** The before-images that the pinned snapshots of this node's partitions retain. */
  SNAPSHOTS(0.125, false),
  /** The responses to the reads that this node has sent. */
  READS(0.125, true),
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
  /** Log entries, requests and responses that a peer's socket has not accepted yet. */
  PEER_OUTPUT(0.25, true);

  /** The part of the heap beyond the capacity that is added to the share of a separate class. */
  private static final long UNBUDGETED_HEAP_BYTES = 56 << 20;

  private final double share;
  private final boolean guaranteed;

  MemoryClass(double share, boolean guaranteed) {
    this.share = share;
    this.guaranteed = guaranteed;
  }

  /** Returns the class's share of a budget of {@code capacityBytes}. */
  public long computeShareBytes(long capacityBytes) {
    return (long) (capacityBytes * share) + (isSeparate() ? UNBUDGETED_HEAP_BYTES : 0);
  }

  /**
   * Returns whether the class competes with no other. Its share is most of the heap, so it delays
   * only work that would exhaust the heap by itself.
   */
  boolean isSeparate() {
    return this == SYNTAX_TREES;
  }

  /**
   * Returns whether one reservation of any size is granted whatever other classes hold. Such work
   * ends without a client's help, and its size is bounded by a row or a transaction.
   */
  boolean isGuaranteed() {
    return guaranteed;
  }
}
