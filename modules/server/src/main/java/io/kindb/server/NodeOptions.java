package io.kindb.server;

import io.kindb.control.ControlOptions;
import io.kindb.partition.PartitionHost;
import io.kindb.partition.leader.CascadeThresholds;
import io.kindb.replication.ReplicationOptions;

/**
 * The configuration of a {@link Node}.
 *
 * @param heapBytes the heap that the node's caches and buffers take their shares of
 */
public record NodeOptions(
    ControlOptions control,
    ReplicationOptions replication,
    CascadeThresholds cascades,
    long heapBytes) {
  /** Returns one loop's limits on before-images and on prepared transactions. */
  PartitionHost.MemoryLimits computePartitionLimits(int loopCount) {
    return new PartitionHost.MemoryLimits(heapBytes / 16 / loopCount, heapBytes / 10 / loopCount);
  }

  long getBackfillBytes() {
    return heapBytes / 16;
  }
}
