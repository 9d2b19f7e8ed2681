package io.kindb.replication.raft;

import io.kindb.replication.raft.RaftMessage.RecoveryGranted;
import io.kindb.replication.raft.RaftMessage.RecoveryRequest;
import io.kindb.replication.raft.RaftMessage.RecoveryRound;
import io.kindb.runtime.Network;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Elects a leader with the votes of suspect replicas (I4). It runs while the replica knows no
 * leader, and any replica may be the candidate. See journal/design/restart-rule.md.
 *
 * <p>A suspect may have forgotten entries, so a majority proves nothing. Each round needs every
 * voter of the candidate's committed and latest configurations, which includes an intact holder of
 * each committed entry, and each voter refuses a log that is older than its own.
 *
 * <ol>
 *   <li>POLL changes nothing. It finds the highest epoch, and whether any voter is suspect.
 *   <li>RESERVE durably claims a higher epoch, whose terms exceed every forgotten one.
 *   <li>VOTE elects the candidate in the first term of that epoch.
 * </ol>
 *
 * <p>Every grant waits for the disk. Each reservation doubles the time until the next poll, so the
 * election outlasts slow syncs, and uses few epochs.
 */
final class RecoveryElection {
  private static final int MIN_TIMEOUT_TICKS = 4;
  private static final int MAX_BACKOFF_FACTOR = 6;
  private static final int MAX_DOUBLING_COUNT = 8;

  private final RaftState state;
  private final boolean isRestored;
  private final Set<Integer> pollNodeIds = new TreeSet<>();
  private final SortedMap<Integer, Long> reservingBootIds = new TreeMap<>();
  private final Set<Integer> voteNodeIds = new TreeSet<>();

  /** The nodes whose current stores the operator has declared lost. */
  private final Set<Integer> lostNodeIds = new TreeSet<>();

  /** The ticks until the next poll, or zero if the timeout has not been drawn. */
  private int remainingTicks;

  private int pollCount;
  private int reservationCount;
  private boolean isPolling;
  private boolean hasSuspectVoter;
  private long highestEpoch;

  /** The epoch that this replica is reserving, or zero. */
  private long candidateEpoch;

  private long candidateTerm;
  private @Nullable Rejoin firstEntry;

  RecoveryElection(RaftState state, boolean isRestored) {
    this.state = state;
    this.isRestored = isRestored;
  }

  /** Ends the election and the operator's override, because a leader is known. */
  void finish() {
    stopPolling();
    lostNodeIds.clear();
    hasSuspectVoter = false;
    candidateEpoch = 0;
    candidateTerm = 0;
    resetBackoff();
  }

  /** Never postpones the next poll, however often it is called. */
  void resetBackoff() {
    pollCount = 0;
    reservationCount = 0;
    if (remainingTicks >= 2 * MIN_TIMEOUT_TICKS) {
      remainingTicks = drawTimeoutTicks(/* factor= */ 1);
    }
  }

  /** A replica that is not suspect leaves time for an ordinary election. */
  void tick() {
    if (!state.isCampaignEnabled || !isQuorumReachable()) {
      return;
    }
    if (remainingTicks == 0) {
      int factor = state.isSuspect ? Math.min(++pollCount, MAX_BACKOFF_FACTOR) : MAX_BACKOFF_FACTOR;
      remainingTicks = drawTimeoutTicks(Math.max(factor, 1 << reservationCount));
    } else if (--remainingTicks == 0 && !state.context.isDiskBacklogged()) {
      isPolling = true;
      startRound(RecoveryRound.POLL, /* epoch= */ 0);
    }
  }

  /** Returns the nodes for which the election waits, if it could finish without them. */
  List<Integer> listAwaitedNodeIds() {
    if (!(state.isSuspect || hasSuspectVoter) || !isQuorumReachable()) {
      return List.of();
    }
    SortedSet<Integer> nodeIds = listRequiredNodeIds();
    // The group may have grown since the copy was made, which only the original store records.
    boolean needsOriginalStore =
        isRestored
            && state.isSuspect
            && nodeIds.size() == 1
            && !lostNodeIds.contains(state.localNodeId);
    return nodeIds.stream().filter(id -> needsOriginalStore || !state.isReachable(id)).toList();
  }

  /** Stops waiting for {@code nodeIds} while they are unreachable. A majority is still needed. */
  void declareLost(Collection<Integer> nodeIds) {
    lostNodeIds.addAll(nodeIds);
    resetBackoff();
  }

  void handleRequest(int candidateNodeId, RecoveryRequest request) {
    if (state.context.isDiskBacklogged()) {
      return;
    }
    if (request.lastEntryId().compareTo(state.log.getLastEntryId()) < 0) {
      // The candidate needs a recovery that only a log like this one can win.
      remainingTicks = reservationCount == 0 ? 1 : remainingTicks;
      return;
    }
    pollNodeIds.remove(candidateNodeId);
    boolean isGranted =
        switch (request.round()) {
          case POLL -> true;
          case RESERVE -> reserveEpoch(request.epoch());
          case VOTE -> castVote(candidateNodeId, request.term());
        };
    if (isGranted) {
      state.context.sendWhenDurable(
          candidateNodeId,
          new RecoveryGranted(
              state.getTerm(),
              request.round(),
              state.getKnownEpoch(),
              state.context.getBootId(),
              state.isSuspect));
    }
  }

  /** Counts a grant. Returns the leader's first entry if the election is won. */
  @Nullable Rejoin handleGrant(int nodeId, RecoveryGranted grant) {
    switch (grant.round()) {
      case POLL -> countPoll(nodeId, grant);
      case RESERVE -> countReservation(nodeId, grant);
      case VOTE -> {
        if (grant.term() == candidateTerm && candidateTerm == state.getTerm()) {
          voteNodeIds.add(nodeId);
          return isUnanimous(voteNodeIds) ? firstEntry : null;
        }
      }
    }
    return null;
  }

  private void countPoll(int nodeId, RecoveryGranted grant) {
    if (!isPolling) {
      return;
    }
    pollNodeIds.add(nodeId);
    hasSuspectVoter |= grant.isSuspect();
    highestEpoch = Math.max(highestEpoch, Math.max(grant.epoch(), state.getKnownEpoch()));
    if (hasSuspectVoter
        && isUnanimous(pollNodeIds)
        && listAwaitedNodeIds().isEmpty()
        && highestEpoch < Terms.MAX_EPOCH) {
      reservingBootIds.clear();
      // One slow voter completes all polls at once, so repeated candidates choose different epochs.
      int rank = listRequiredNodeIds().headSet(state.localNodeId).size();
      candidateEpoch =
          Math.min(Terms.MAX_EPOCH, highestEpoch + 1 + (reservationCount == 0 ? 0 : rank));
      startRound(RecoveryRound.RESERVE, candidateEpoch);
    }
  }

  private void countReservation(int nodeId, RecoveryGranted grant) {
    if (grant.epoch() != candidateEpoch || candidateEpoch <= Terms.getEpoch(state.getTerm())) {
      return;
    }
    reservingBootIds.put(nodeId, grant.bootId());
    if (isUnanimous(reservingBootIds.keySet())) {
      voteNodeIds.clear();
      firstEntry = new Rejoin(/* isRecovery= */ true, new TreeMap<>(reservingBootIds));
      candidateTerm = Terms.drawRecoveryTerm(candidateEpoch, state.context.getRandom());
      state.saveVote(candidateTerm, state.localNodeId);
      startRound(RecoveryRound.VOTE, candidateEpoch);
    }
  }

  private void startRound(RecoveryRound round, long epoch) {
    var request = new RecoveryRequest(state.getTerm(), round, epoch, state.log.getLastEntryId());
    handleRequest(state.localNodeId, request);
    state.sendToPeers(listRequiredNodeIds(), request);
  }

  private boolean reserveEpoch(long epoch) {
    stopPolling();
    reservationCount = Math.min(reservationCount + 1, MAX_DOUBLING_COUNT);
    return state.reserveEpoch(epoch);
  }

  private int drawTimeoutTicks(int factor) {
    int minTicks = MIN_TIMEOUT_TICKS * factor;
    return minTicks + state.context.getRandom().nextInt(minTicks);
  }

  private void stopPolling() {
    isPolling = false;
    pollNodeIds.clear();
    remainingTicks = 0;
  }

  private boolean castVote(int candidateNodeId, long term) {
    if (term == state.getTerm() && state.getVotedForNodeId() == Network.NO_NODE) {
      state.saveVote(term, candidateNodeId);
    }
    return term == state.getTerm() && state.getVotedForNodeId() == candidateNodeId;
  }

  private boolean isUnanimous(Set<Integer> nodeIds) {
    return nodeIds.containsAll(listRequiredNodeIds())
        && state.log.getLatestConfiguration().hasQuorum(nodeIds::contains);
  }

  private boolean isQuorumReachable() {
    return state.log.getLatestConfiguration().hasQuorum(state::isReachable);
  }

  private SortedSet<Integer> listRequiredNodeIds() {
    var nodeIds = new TreeSet<>(state.log.getLatestConfiguration().voters());
    nodeIds.addAll(state.log.getCommittedConfiguration().voters());
    nodeIds.removeIf(nodeId -> lostNodeIds.contains(nodeId) && !state.isReachable(nodeId));
    nodeIds.add(state.localNodeId);
    return nodeIds;
  }
}
