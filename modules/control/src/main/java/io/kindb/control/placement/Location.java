package io.kindb.control.placement;

/**
 * The failure domains and the capacity of a node that can hold replicas.
 *
 * @param maxReplicaCount the partition replicas that fit on the node's disk
 */
public record Location(int nodeId, String host, String zone, int maxReplicaCount) {
  public static final int UNLIMITED = Integer.MAX_VALUE;

  public Location(int nodeId, String host, String zone) {
    this(nodeId, host, zone, UNLIMITED);
  }

  public Location withMaxReplicaCount(int count) {
    return new Location(nodeId, host, zone, count);
  }
}
