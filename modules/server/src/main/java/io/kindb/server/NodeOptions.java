package io.kindb.server;

import io.kindb.control.ControlOptions;
import io.kindb.replication.ReplicationOptions;

/**
 * The configuration of a {@link Node}.
 *
 * @param heapBytes the heap that the node's caches and buffers take their shares of
 */
public record NodeOptions(ControlOptions control, ReplicationOptions replication, long heapBytes) {
  /** Returns the limit on the before-images of all loops, which serve snapshot reads. */
  long getHistoryBytes() {
    return heapBytes / 16;
  }

  /** Returns the limit on the uncommitted writes of all transactions. */
  long getWriteBufferBytes() {
    return heapBytes / 3;
  }

  /** Returns the limit on sorts, hash tables and results, summed over one statement per loop. */
  long getStatementBytes() {
    return heapBytes / 8;
  }
}
