package io.kindb.kvclient.read;

/**
 * Lets another node read a pinned snapshot for as long as its owner keeps it open.
 *
 * @param nodeIds by partition id, the node that holds the pin
 */
public record PinLocations(long timestamp, long pinId, long catalogVersion, int[] nodeIds) {}
