package io.kindb.control.image;

import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Since;

/**
 * What a node states about itself. All but {@code storeId} may change at a restart.
 *
 * @param storeId a random number that identifies the node's data directory
 * @param maxClusterVersion the newest cluster version that the node's release supports
 */
public record NodeDescriptor(
    long storeId,
    NodeAddress address,
    String zone,
    int loopCount,
    @Since(2) int maxClusterVersion) {}
