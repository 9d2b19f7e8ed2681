package io.kindb.replication.raft;

import java.util.List;

/** The arguments of {@link io.kindb.replication.ReplicaHost#reconfigureGroup}. */
public record MembershipTarget(
    long version, List<Integer> voters, List<Integer> retainedLearners, int preferredLeaderNodeId) {
  public MembershipTarget {
    voters = List.copyOf(voters);
    retainedLearners = List.copyOf(retainedLearners);
  }
}
