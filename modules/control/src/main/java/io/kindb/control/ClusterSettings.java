package io.kindb.control;

import java.util.Optional;

/**
 * The cluster-wide settings, which an operator can change at any time.
 *
 * @param replicaCount the replicas of each partition, once the cluster has that many nodes
 * @param movesPerMinute the limit on replica moves that are started; 0 suspends them
 * @param deadNodeTimeoutSeconds the silence after which a node's replicas are re-created elsewhere
 */
public record ClusterSettings(int replicaCount, int movesPerMinute, int deadNodeTimeoutSeconds) {
  public static final ClusterSettings DEFAULT = new ClusterSettings(3, 1200, 300);

  public static final int MAX_REPLICA_COUNT = 7;
  private static final int MIN_DEAD_NODE_TIMEOUT_SECONDS = 5;

  /** Returns a message if a setting is out of range. */
  public Optional<String> findProblem() {
    if (replicaCount < 1 || replicaCount > MAX_REPLICA_COUNT) {
      return Optional.of(
          "the replica count is %d, but must be from 1 to %d"
              .formatted(replicaCount, MAX_REPLICA_COUNT));
    }
    if (movesPerMinute < 0) {
      return Optional.of("the move rate is %d, but must not be negative".formatted(movesPerMinute));
    }
    if (deadNodeTimeoutSeconds < MIN_DEAD_NODE_TIMEOUT_SECONDS) {
      return Optional.of(
          "the dead-node timeout is %d s, but must be at least %d s"
              .formatted(deadNodeTimeoutSeconds, MIN_DEAD_NODE_TIMEOUT_SECONDS));
    }
    return Optional.empty();
  }

  public ClusterSettings withReplicaCount(int count) {
    return new ClusterSettings(count, movesPerMinute, deadNodeTimeoutSeconds);
  }
}
