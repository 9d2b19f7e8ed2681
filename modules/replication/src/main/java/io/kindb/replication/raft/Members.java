package io.kindb.replication.raft;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.Configuration;
import io.kindb.replication.ReadQuorum;
import java.util.Arrays;
import java.util.SortedSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A leader's {@link MemberProgress} for every member of the committed and latest configurations.
 */
final class Members {
  final MemberProgress local;
  private final RaftState state;
  private final long termStartIndex;
  private MemberProgress[] peers = {};
  private Configuration configuration;
  private int totalVoterCount;
  private @Nullable ReadQuorum readQuorum;

  Members(RaftState state) {
    this.state = state;
    termStartIndex = state.log.getLastIndex() + 1;
    local = new MemberProgress(state, state.localNodeId, 0);
    configuration = state.log.getLatestConfiguration();
    updateFromLog();
  }

  /** Returns the members other than the leader. The caller must not modify the array. */
  MemberProgress[] getPeers() {
    return peers;
  }

  @Nullable MemberProgress findPeer(int nodeId) {
    for (MemberProgress peer : peers) {
      if (peer.nodeId == nodeId) {
        return peer;
      }
    }
    return null;
  }

  /** Returns how many peers make a majority of the voters together with the leader. */
  int getRequiredPeerCount() {
    return configuration.voters().size() / 2 + (local.isVoter ? 0 : 1);
  }

  /** Returns the reachable voters, which may be fewer than a majority needs. */
  ReadQuorum getReadQuorum() {
    if (readQuorum == null) {
      int[] nodeIds =
          Arrays.stream(peers)
              .filter(peer -> peer.isVoter && peer.isReachable())
              .mapToInt(peer -> peer.nodeId)
              .toArray();
      long[] bootIds = Arrays.stream(nodeIds).mapToLong(state.context::getPeerBootId).toArray();
      readQuorum =
          new ReadQuorum(state.groupId, state.getTerm(), getRequiredPeerCount(), nodeIds, bootIds);
    }
    return readQuorum;
  }

  /** Must follow each change of the configuration, and of a link to a member. */
  void discardReadQuorum() {
    if (readQuorum != null) {
      readQuorum = null;
      state.context.onReadQuorumChanged();
    }
  }

  /**
   * Returns whether a majority of {@code voters} can acknowledge entries. A suspect cannot while it
   * waits for the commit of its {@link Rejoin}, which a first entry of a term does not need.
   */
  boolean hasAvailableQuorum(Configuration voters) {
    long effectiveIndex = Math.max(state.log.getCommitIndex(), termStartIndex);
    return voters.hasQuorum(
        nodeId -> state.isReachable(nodeId) && getMember(nodeId).rejoinIndex <= effectiveIndex);
  }

  /** Follows a change of either configuration, and notifies the members that it removed. */
  void updateFromLog() {
    SortedSet<Integer> nodeIds = state.log.listMembers();
    nodeIds.remove(state.localNodeId);
    for (MemberProgress peer : peers) {
      if (!nodeIds.contains(peer.nodeId)) {
        peer.forgetLog();
        state.sendRemovalNotice(peer.nodeId);
      }
    }
    peers = nodeIds.stream().map(this::findOrCreatePeer).toArray(MemberProgress[]::new);
    configuration = state.log.getLatestConfiguration();
    totalVoterCount = configuration.voters().size();
    discardReadQuorum();
    local.isVoter = configuration.isVoter(local.nodeId);
    for (MemberProgress peer : peers) {
      peer.isVoter = configuration.isVoter(peer.nodeId);
    }
  }

  /** Probes the learners, which can be sent a snapshot once their addition is committed. */
  void probeLearners() {
    for (MemberProgress peer : peers) {
      if (!peer.isVoter) {
        peer.sendProbe();
      }
    }
  }

  /**
   * Makes standbys of all peers but the cheapest ones that a majority needs, or of none if {@code
   * isAllowed} is false.
   */
  void selectStandbys(boolean isAllowed) {
    for (MemberProgress peer : peers) {
      peer.isStandby = isAllowed;
    }
    for (int count = 0; isAllowed && count < getRequiredPeerCount(); count++) {
      MemberProgress cheapest = findCheapestPeer(peer -> peer.isStandby && peer.canCommitEntries());
      if (cheapest != null) {
        cheapest.isStandby = false;
      }
    }
  }

  /** Returns the reachable peer with the lowest cost among those that satisfy {@code filter}. */
  @Nullable MemberProgress findCheapestPeer(Predicate<MemberProgress> filter) {
    MemberProgress cheapest = null;
    long lowestCost = Long.MAX_VALUE;
    for (MemberProgress peer : peers) {
      long cost = filter.test(peer) ? state.context.getPeerCost(peer.nodeId) : Long.MAX_VALUE;
      if (cost < lowestCost) {
        cheapest = peer;
        lowestCost = cost;
      }
    }
    return cheapest;
  }

  /** Returns the greatest number that {@code value} reaches on a majority of the voters. */
  long computeQuorumValue(ToLongFunction<MemberProgress> value) {
    long best = selectQuorumValue(value, value.applyAsLong(local), 0);
    for (MemberProgress peer : peers) {
      best = selectQuorumValue(value, value.applyAsLong(peer), best);
    }
    return best;
  }

  /**
   * Returns the greatest index that may commit while the addition of a voter is uncommitted: the
   * one that a majority of the previous voters has stored (I4). A quorum of three may include only
   * one of two previous voters, and after its rollback the two would recover without the third.
   *
   * <p>A suspect's copy counts, because a recovery needs the suspect's vote too.
   */
  long computeCommitLimit() {
    if (!isAddingVoter()) {
      return Long.MAX_VALUE;
    }
    Configuration previous = state.log.getPreviousConfiguration();
    return previous.voters().stream()
        .mapToLong(this::getStoredIndex)
        .filter(index -> previous.hasQuorum(nodeId -> getStoredIndex(nodeId) >= index))
        .max()
        .orElse(0);
  }

  /** Returns whether {@link #computeCommitLimit} waits for an unreachable voter. */
  boolean isAdditionBlocked() {
    return isAddingVoter() && !state.log.getPreviousConfiguration().hasQuorum(state::isReachable);
  }

  private boolean isAddingVoter() {
    return state.log.getPreviousConfiguration().voters().size() < configuration.voters().size();
  }

  private long getStoredIndex(int nodeId) {
    return nodeId == local.nodeId ? local.acknowledgedIndex : getMember(nodeId).matchIndex;
  }

  private long selectQuorumValue(ToLongFunction<MemberProgress> value, long candidate, long best) {
    if (candidate <= best) {
      return best;
    }
    int voterCount = local.isVoter && value.applyAsLong(local) >= candidate ? 1 : 0;
    for (MemberProgress peer : peers) {
      voterCount += peer.isVoter && value.applyAsLong(peer) >= candidate ? 1 : 0;
    }
    // Only for exactly half of the voters does it matter which they are.
    boolean hasQuorum =
        2 * voterCount == totalVoterCount
            ? configuration.hasQuorum(nodeId -> value.applyAsLong(getMember(nodeId)) >= candidate)
            : 2 * voterCount > totalVoterCount;
    return hasQuorum ? candidate : best;
  }

  private MemberProgress getMember(int nodeId) {
    return nodeId == local.nodeId ? local : requireNonNull(findPeer(nodeId));
  }

  private MemberProgress findOrCreatePeer(int nodeId) {
    MemberProgress peer = findPeer(nodeId);
    return peer != null ? peer : new MemberProgress(state, nodeId, state.log.getLastIndex() + 1);
  }
}
