package io.kindb.replication;

/**
 * Why voting replicas of a node could not form a majority with their leader now.
 *
 * @param hasLaggingReplica whether one lacks committed entries, or has not yet proved that it lacks
 *     none
 * @param hasDivergedReplica whether one takes no part because its group's histories differ
 */
public record ReplicaProblems(boolean hasLaggingReplica, boolean hasDivergedReplica) {
  public static final ReplicaProblems NONE = new ReplicaProblems(false, false);

  public ReplicaProblems mergeProblems(ReplicaProblems other) {
    return new ReplicaProblems(
        hasLaggingReplica || other.hasLaggingReplica,
        hasDivergedReplica || other.hasDivergedReplica);
  }
}
