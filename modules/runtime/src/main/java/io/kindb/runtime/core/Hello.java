package io.kindb.runtime.core;

import io.kindb.runtime.NodeAddress;

/**
 * The identities at the two ends of a connection, as stated by the end that opens it. Both node ids
 * are {@link Network#NO_NODE} on an anonymous connection.
 */
public record Hello(
    long clusterId,
    int sourceNodeId,
    int sourceLoopIndex,
    NodeAddress sourceAddress,
    int destinationNodeId) {}
