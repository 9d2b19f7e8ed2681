package io.kindb.control.image;

import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Since;

/**
 * What a node states about itself. All but {@code storeId} may change at a restart.
 *
 * @param storeId a random number that identifies the node's data directory
 * @param maxClusterVersion the newest cluster version that the node's release supports
 * @param memoryBudgetBytes 0 until the node has reported it
 * @param isGateway whether the node has no store. Its {@code storeId} then identifies one start
 */
public record NodeDescriptor(
    long storeId,
    NodeAddress address,
    String zone,
    int loopCount,
    @Since(2) int maxClusterVersion,
    @Since(4) long memoryBudgetBytes,
    @Since(7) boolean isGateway) {
  public NodeDescriptor(
      long storeId, NodeAddress address, String zone, int loopCount, int maxClusterVersion) {
    this(storeId, address, zone, loopCount, maxClusterVersion, 0, false);
  }

  public NodeDescriptor withMemoryBudget(long byteCount) {
    return new NodeDescriptor(
        storeId, address, zone, loopCount, maxClusterVersion, byteCount, isGateway);
  }
}
