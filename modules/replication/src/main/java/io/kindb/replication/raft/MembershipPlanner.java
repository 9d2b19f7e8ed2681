package io.kindb.replication.raft;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.Configuration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next single-member change towards a set of voters. Voters are added before any is
 * removed, and no change is made that would leave the reachable voters without a majority.
 */
final class MembershipPlanner {
  private static final int MAX_PROMOTION_LAG = 256;

  private final RaftState state;
  private final Members members;
  private final Configuration current;
  private final long targetVersion;
  private final List<Integer> targetVoters;

  MembershipPlanner(
      RaftState state, Members members, long targetVersion, List<Integer> targetVoters) {
    this.state = state;
    this.members = members;
    this.current = state.log.getLatestConfiguration();
    this.targetVersion = targetVersion;
    this.targetVoters = targetVoters;
  }

  /**
   * Returns null if no change is needed or possible now. The leader never removes itself. A target
   * that needs no change of members is still recorded, because that invalidates the older targets.
   */
  @Nullable Configuration planNextConfiguration() {
    Configuration next = planMemberChange();
    return next == null && current.targetVersion() < targetVersion
        ? createConfiguration(current.voters(), current.learners())
        : next;
  }

  private @Nullable Configuration planMemberChange() {
    for (int nodeId : current.learners()) {
      if (!targetVoters.contains(nodeId)) {
        return createConfiguration(current.voters(), removeNode(current.learners(), nodeId));
      }
      List<Integer> voters = addNode(current.voters(), nodeId);
      if (requireNonNull(members.findPeer(nodeId)).isCaughtUp(MAX_PROMOTION_LAG)
          && state.isMajorityReachable(voters)) {
        return createConfiguration(voters, removeNode(current.learners(), nodeId));
      }
    }
    for (int nodeId : targetVoters) {
      if (!current.isMember(nodeId)) {
        return createConfiguration(current.voters(), addNode(current.learners(), nodeId));
      }
    }
    return current.learners().isEmpty() ? planVoterRemoval() : null;
  }

  private @Nullable Configuration planVoterRemoval() {
    for (int nodeId : current.voters()) {
      List<Integer> voters = removeNode(current.voters(), nodeId);
      if (nodeId != state.localNodeId
          && !targetVoters.contains(nodeId)
          && state.isMajorityReachable(voters)) {
        return createConfiguration(voters, List.of());
      }
    }
    return null;
  }

  private Configuration createConfiguration(List<Integer> voters, List<Integer> learners) {
    return new Configuration(state.log.getLastIndex() + 1, voters, learners, targetVersion);
  }

  private static List<Integer> addNode(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).sorted().toList();
  }

  private static List<Integer> removeNode(List<Integer> nodeIds, int nodeId) {
    return nodeIds.stream().filter(other -> other != nodeId).toList();
  }
}
