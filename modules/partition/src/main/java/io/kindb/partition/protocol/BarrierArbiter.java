package io.kindb.partition.protocol;

import io.kindb.runtime.Since;

/**
 * The node whose clock gives a snapshot its timestamp. While the snapshot's barrier is open, a
 * commit exchanges clocks with this node instead of waiting for the reader (I6).
 *
 * @param restartTimestamp identifies the node's process, since only that has one monotonic clock
 * @param timeoutMillis an exchange that takes longer expires the barrier
 * @param intervalMillis the least time between two exchanges of one event loop
 */
@Since(6)
public record BarrierArbiter(
    int nodeId, long restartTimestamp, long timeoutMillis, long intervalMillis) {}
