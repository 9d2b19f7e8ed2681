package io.kindb.control;

/**
 * The cluster-wide settings, which an operator can change at any time.
 *
 * @param replicaCount the replicas of each partition, once the cluster has that many nodes
 * @param movesPerMinute the limit on replica moves that are started; 0 suspends them
 * @param deadNodeTimeoutSeconds the silence after which a node's replicas are re-created elsewhere
 */
public record ClusterSettings(int replicaCount, int movesPerMinute, int deadNodeTimeoutSeconds) {
  public static final ClusterSettings DEFAULT = new ClusterSettings(3, 1200, 300);

  public ClusterSettings withReplicaCount(int count) {
    return new ClusterSettings(count, movesPerMinute, deadNodeTimeoutSeconds);
  }
}
