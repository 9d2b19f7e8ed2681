package io.kindb.replication.raft;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.Configuration;
import java.util.Comparator;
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
  private final List<Integer> retainedLearners;

  MembershipPlanner(RaftState state, Members members, MembershipTarget target) {
    this.state = state;
    this.members = members;
    this.current = state.log.getLatestConfiguration();
    targetVersion = target.version();
    targetVoters = target.voters();
    retainedLearners = target.retainedLearners();
  }

  /**
   * Returns null if no change is needed or possible now. The leader never removes itself. A target
   * that needs no change of members is still recorded, because that invalidates the older targets.
   */
  @Nullable Configuration planNextConfiguration() {
    Configuration next = current.isJoint() ? planEndOfReplacement() : planMemberChange();
    return next == null && current.targetVersion() < targetVersion
        ? createConfiguration(current.voters(), current.learners())
        : next;
  }

  private @Nullable Configuration planMemberChange() {
    for (int nodeId : current.learners()) {
      if (retainedLearners.contains(nodeId)) {
        continue;
      }
      if (!targetVoters.contains(nodeId)) {
        return createConfiguration(current.voters(), removeNode(current.learners(), nodeId));
      }
      Configuration promotion = createPromotion(nodeId);
      if (requireNonNull(members.findPeer(nodeId)).isCaughtUp(MAX_PROMOTION_LAG)
          && members.hasAvailableQuorum(promotion)) {
        return promotion;
      }
    }
    for (int nodeId : targetVoters) {
      if (!current.isMember(nodeId)) {
        return createConfiguration(current.voters(), addNode(current.learners(), nodeId));
      }
    }
    Configuration removal =
        retainedLearners.containsAll(current.learners())
            ? planVoterRemoval(current.voters())
            : null;
    return removal != null && removal.hasQuorum(this::hasAcceptedAppend) ? removal : null;
  }

  /**
   * Returns whether {@code nodeId} is the leader, or has accepted an append since its link came up.
   * A suspect replica is reachable, but needs a quorum without it.
   */
  private boolean hasAcceptedAppend(int nodeId) {
    return nodeId == state.localNodeId
        || (state.isReachable(nodeId)
            && requireNonNull(members.findPeer(nodeId)).acknowledgedIndex > 0);
  }

  /**
   * A plain majority of four would need the old or the new voter, so the group would not survive
   * the loss of a node and then of its replacement.
   */
  private Configuration createPromotion(int nodeId) {
    List<Integer> removableIds = listRemovableVoters(current.voters());
    boolean isJoint = !removableIds.isEmpty() && current.voters().size() % 2 == 1;
    return createConfiguration(
        addNode(current.voters(), nodeId),
        isJoint
            ? addNode(current.learners(), removableIds.getFirst())
            : removeNode(current.learners(), nodeId));
  }

  /**
   * Removes the old or the new voter, or else keeps both. The quorums of any other successor might
   * not intersect the joint ones.
   */
  private @Nullable Configuration planEndOfReplacement() {
    Configuration removal = planVoterRemoval(current.learners());
    if (removal != null) {
      return removal;
    }
    if (current.learners().contains(state.localNodeId)
        && !targetVoters.contains(state.localNodeId)
        && current.voters().containsAll(targetVoters)) {
      // The leader transfers its leadership next, and its successor removes it.
      return null;
    }
    Configuration union = createConfiguration(current.voters(), listNonVoters());
    return members.hasAvailableQuorum(union) ? union : null;
  }

  private @Nullable Configuration planVoterRemoval(List<Integer> candidateIds) {
    return listRemovableVoters(candidateIds).stream()
        .filter(nodeId -> nodeId != state.localNodeId)
        .map(this::createRemoval)
        .filter(members::hasAvailableQuorum)
        .findFirst()
        .orElse(null);
  }

  private Configuration createRemoval(int nodeId) {
    return createConfiguration(
        removeNode(current.voters(), nodeId),
        retainedLearners.contains(nodeId) ? addNode(listNonVoters(), nodeId) : listNonVoters());
  }

  /** Returns the unreachable ones first, and the leader last. */
  private List<Integer> listRemovableVoters(List<Integer> candidateIds) {
    return candidateIds.stream()
        .filter(nodeId -> current.isVoter(nodeId) && !targetVoters.contains(nodeId))
        .sorted(
            Comparator.comparing((Integer nodeId) -> nodeId == state.localNodeId)
                .thenComparing(state::isReachable))
        .toList();
  }

  private List<Integer> listNonVoters() {
    return current.learners().stream().filter(nodeId -> !current.isVoter(nodeId)).toList();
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
