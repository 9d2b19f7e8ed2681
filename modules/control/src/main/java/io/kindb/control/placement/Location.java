package io.kindb.control.placement;

/** The failure domains of a node that can hold replicas. */
public record Location(int nodeId, String host, String zone) {}
