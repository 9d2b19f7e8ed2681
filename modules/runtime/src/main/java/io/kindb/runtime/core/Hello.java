package io.kindb.runtime.core;

import io.kindb.runtime.NodeAddress;

/**
 * The identities at the two ends of a connection, as stated by the end that opens it. Both node ids
 * are {@link Network#NO_NODE} on an anonymous connection.
 *
 * @param sourceLoopIndex 0, except from release 0.3.0, which opens a connection for each loop
 */
public record Hello(
    long clusterId,
    int sourceNodeId,
    int sourceLoopIndex,
    NodeAddress sourceAddress,
    int destinationNodeId) {}
