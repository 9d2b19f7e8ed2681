package io.kindb.partition.protocol;

import io.kindb.runtime.Network;

/**
 * Identifies one write attempt. A smaller id is older.
 *
 * @param timestamp a fresh value of the gateway's hybrid clock
 * @param origin identifies the gateway's node and event loop
 */
public record TransactionId(long timestamp, int origin) implements Comparable<TransactionId> {
  private static final int LOOP_INDEX_BITS = 8;

  public static TransactionId create(long timestamp, int nodeId, int loopIndex) {
    return new TransactionId(timestamp, nodeId << LOOP_INDEX_BITS | loopIndex);
  }

  /** Returns an id for work that a partition's leader does by itself. */
  public static TransactionId createLocal(long timestamp) {
    return create(timestamp, Network.NO_NODE, 0);
  }

  public int getNodeId() {
    return origin >> LOOP_INDEX_BITS;
  }

  public int getLoopIndex() {
    return origin & ((1 << LOOP_INDEX_BITS) - 1);
  }

  public boolean hasGateway() {
    return getNodeId() != Network.NO_NODE;
  }

  @Override
  public int compareTo(TransactionId other) {
    int order = Long.compare(timestamp, other.timestamp);
    return order != 0 ? order : Integer.compare(origin, other.origin);
  }
}
