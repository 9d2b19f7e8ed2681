package io.kindb.replication;

import io.kindb.runtime.Tag;

/**
 * One replica's view of its group. It may be out of date.
 *
 * @param leaderNodeId the probable leader, or {@link io.kindb.runtime.Network#NO_NODE}
 * @param configuration the newest configuration that the replica knows to be committed
 */
public record GroupStatus(
    int groupId,
    Role role,
    long term,
    int leaderNodeId,
    Configuration configuration,
    long appliedIndex,
    long lastLogIndex) {
  /** A replica that is collecting pre-votes or votes is a candidate. */
  public enum Role {
    @Tag(0)
    LEARNER,
    @Tag(1)
    FOLLOWER,
    @Tag(2)
    CANDIDATE,
    @Tag(3)
    LEADER
  }
}
