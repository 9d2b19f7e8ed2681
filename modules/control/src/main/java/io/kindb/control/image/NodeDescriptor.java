package io.kindb.control.image;

import io.kindb.runtime.NodeAddress;

/**
 * What a node states about itself. All but {@code storeId} may change at a restart.
 *
 * @param storeId a random number that identifies the node's data directory
 */
public record NodeDescriptor(long storeId, NodeAddress address, String zone, int loopCount) {}
