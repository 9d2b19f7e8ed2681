package io.kindb.replication;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one event loop. Not thread-safe: every method is called on that loop, and every
 * {@code groupId} must belong to it.
 */
public interface ReplicaHost {
  /**
   * Creates this node's replica of a new group. Every initial voter calls it with the same
   * arguments, at any time and any number of times. It has no effect if the node has or ever had a
   * replica of the group, or is not among {@code voters}. The replica becomes durable shortly
   * after, so callers repeat the call after a restart.
   */
  void bootstrapGroup(int groupId, List<Integer> voters, int preferredLeaderNodeId);

  /**
   * Drives a group that this node leads towards exactly {@code voters}: adds each missing node as a
   * learner, sends it a snapshot, promotes it once it has caught up, removes the other members, and
   * transfers leadership. A later call replaces the target. Repeating a call is harmless.
   *
   * @param targetVersion orders the targets of the group. The configuration records it, and a call
   *     with a lower version is refused, so a caller with outdated knowledge cannot undo a move.
   * @param retainedLearners other nodes that stay as learners if they are members. None is added
   * @param preferredLeaderNodeId one of {@code voters}, or {@link io.kindb.runtime.Network#NO_NODE}
   *     to keep the leader if it is among them
   * @return true once the target configuration is committed and this node is the expected leader;
   *     false if this node does not lead, stops leading (as it does when it hands leadership to the
   *     preferred leader), or gets or has had a newer target. The caller then repeats the call on
   *     the leader.
   */
  Promise<Boolean> reconfigureGroup(
      int groupId,
      long targetVersion,
      List<Integer> voters,
      List<Integer> retainedLearners,
      int preferredLeaderNodeId);

  default Promise<Boolean> reconfigureGroup(
      int groupId, long targetVersion, List<Integer> voters, int preferredLeaderNodeId) {
    return reconfigureGroup(groupId, targetVersion, voters, List.of(), preferredLeaderNodeId);
  }

  /** Starts a leadership transfer if this node leads and {@code targetNodeId} is a live voter. */
  void transferLeadership(int groupId, int targetNodeId);

  /**
   * Prepares a shutdown: transfers every leadership and stops campaigning. Completes when this loop
   * leads no group that has another live voter, or after {@code timeoutMillis}.
   */
  Promise<Unit> handOverLeaderships(long timeoutMillis);

  /**
   * Asks {@code nodeIds} whether the local replica is still a member, and deletes it with its
   * storage if one of them has committed a newer configuration without it. Always safe, and a no-op
   * without a local replica. A removed replica normally learns of its removal from its former
   * peers; this call covers a node that was down until all of those had been replaced as well.
   */
  void verifyMembership(int groupId, List<Integer> nodeIds);

  /** Returns the status of the local replica, or null if there is none. */
  @Nullable GroupStatus getStatus(int groupId);

  /** Returns the status of every replica on this loop, ordered by group id. */
  List<GroupStatus> listReplicas();

  RecoveryStatus getRecoveryStatus();

  /**
   * Lets the groups that have no leader now recover without the stores of {@code nodeIds}. That
   * loses the writes which only those stores hold, which exist only if another was rolled back.
   */
  void declareLost(List<Integer> nodeIds);

  HealthView getHealthView();

  /** Returns false if {@code nodeId} shares a group with this node and has stopped answering. */
  boolean isPeerAlive(int nodeId);
}
