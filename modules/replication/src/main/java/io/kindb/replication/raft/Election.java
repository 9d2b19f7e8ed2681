package io.kindb.replication.raft;

import io.kindb.replication.raft.RaftMessage.LeaderQuery;
import io.kindb.replication.raft.RaftMessage.VoteGranted;
import io.kindb.replication.raft.RaftMessage.VoteRequest;
import io.kindb.runtime.Network;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Campaigns for leadership and answers other campaigns. It runs while the replica knows no leader.
 *
 * <p>A term is raised only after a majority has granted a pre-vote, or on the leader's request. All
 * followers notice a failure at about the same time, so on the first attempt a pre-candidate yields
 * only to a longer log or a higher priority. Later attempts rely on random timeouts.
 *
 * <p>An election outlasts syncs of any duration. While its vote waits for the disk, a replica
 * neither starts nor supports another campaign, and a candidate counts the votes of its term
 * however late.
 */
final class Election {
  private enum Phase {
    WAITING,
    PRE_VOTE,
    VOTE
  }

  private static final int MIN_TIMEOUT_TICKS = 4;
  private static final int MAX_BACKOFF_FACTOR = 6;

  private final RaftState state;
  private final Set<Integer> preVoteNodeIds = new TreeSet<>();
  private final Set<Integer> voteNodeIds = new TreeSet<>();
  private Phase phase = Phase.WAITING;
  private int remainingTicks;
  private int attemptCount;

  /** The last term in which this replica requested votes, or zero once it knows a leader. */
  private long candidateTerm;

  /** The term of this replica's last vote, or zero once that vote is durable. */
  private long unsyncedVoteTerm;

  Election(RaftState state) {
    this.state = state;
  }

  boolean isCampaigning() {
    return phase != Phase.WAITING;
  }

  /** Ends the campaign because a leader is known. */
  void finish() {
    phase = Phase.WAITING;
    attemptCount = 0;
    candidateTerm = 0;
  }

  /** Abandons the campaign, and starts the next one after a timeout plus {@code extraTicks}. */
  void postpone(int extraTicks) {
    phase = Phase.WAITING;
    int minTicks = MIN_TIMEOUT_TICKS * Math.clamp(attemptCount, 1, MAX_BACKOFF_FACTOR);
    remainingTicks = extraTicks + minTicks + state.context.getRandom().nextInt(minTicks);
  }

  void tick() {
    if (!isVoteUnsynced() && --remainingTicks <= 0) {
      startPreVote();
    }
  }

  /** Starts a pre-vote. A replica that may not lead asks its peers for the leader instead. */
  void startPreVote() {
    attemptCount++;
    postpone(0);
    if (!canLead()) {
      state.sendToPeers(state.log.listMembers(), new LeaderQuery(state.getTerm()));
      return;
    }
    phase = Phase.PRE_VOTE;
    preVoteNodeIds.clear();
    state.sendToPeers(getVoters(), createRequest());
    if (recordGrant(preVoteNodeIds, state.localNodeId)) {
      startVote();
    }
  }

  /** Raises the term and requests votes, if this replica may lead. Returns whether it did. */
  boolean startVote() {
    if (!canLead()) {
      return false;
    }
    postpone(MIN_TIMEOUT_TICKS);
    phase = Phase.VOTE;
    voteNodeIds.clear();
    castVote(Terms.drawNextTerm(state.getTerm(), state.context.getRandom()), state.localNodeId);
    candidateTerm = state.getTerm();
    RaftMessage request = createRequest();
    for (int nodeId : getVoters()) {
      if (nodeId != state.localNodeId) {
        state.context.sendWhenDurable(nodeId, request);
      }
    }
    return true;
  }

  /** Repeats a running pre-vote to a peer that has just become able to answer it. */
  void repeatPreVote(int nodeId) {
    if (phase == Phase.PRE_VOTE && getVoters().contains(nodeId)) {
      attemptCount = 1;
      remainingTicks = Math.min(remainingTicks, 2 * MIN_TIMEOUT_TICKS);
      state.context.send(nodeId, createRequest());
    }
  }

  void handlePreVoteRequest(int candidateNodeId, EntryId candidateLastId) {
    if (isVoteUnsynced()) {
      return;
    }
    int logOrder = candidateLastId.compareTo(state.log.getLastEntryId());
    boolean losesTie =
        logOrder == 0
            && attemptCount == 1
            && computePriority(candidateNodeId) < computePriority(state.localNodeId);
    if (phase == Phase.PRE_VOTE && (logOrder < 0 || losesTie)) {
      // The candidate may have ignored the first request because it still had a leader.
      state.context.send(candidateNodeId, createRequest());
    } else if (isUpToDate(candidateLastId)) {
      if (phase != Phase.VOTE) {
        postpone(0);
      }
      state.context.send(candidateNodeId, new VoteGranted(state.getTerm(), true));
    }
  }

  void handleVoteRequest(int candidateNodeId, EntryId candidateLastId) {
    if (state.getVotedForNodeId() == Network.NO_NODE && isUpToDate(candidateLastId)) {
      castVote(state.getTerm(), candidateNodeId);
      postpone(MIN_TIMEOUT_TICKS);
    }
    if (state.getVotedForNodeId() == candidateNodeId) {
      state.context.sendWhenDurable(candidateNodeId, new VoteGranted(state.getTerm(), false));
    }
  }

  /**
   * Counts a vote or pre-vote of the current term. The replica sends itself one when its own vote
   * is durable. Returns true if the election is won.
   */
  boolean handleGrant(int voterNodeId, boolean isPreVote) {
    if (isPreVote) {
      if (phase == Phase.PRE_VOTE && recordGrant(preVoteNodeIds, voterNodeId)) {
        startVote();
      }
      return false;
    }
    if (voterNodeId == state.localNodeId) {
      unsyncedVoteTerm = 0;
    }
    return candidateTerm == state.getTerm() && recordGrant(voteNodeIds, voterNodeId);
  }

  private void castVote(long term, int candidateNodeId) {
    state.saveVote(term, candidateNodeId);
    unsyncedVoteTerm = term;
    state.context.sendWhenDurable(state.localNodeId, new VoteGranted(term, false));
  }

  boolean isVoteUnsynced() {
    return unsyncedVoteTerm == state.getTerm();
  }

  private boolean recordGrant(Set<Integer> grantingNodeIds, int nodeId) {
    if (getVoters().contains(nodeId)) {
      grantingNodeIds.add(nodeId);
    }
    return state.log.getLatestConfiguration().hasQuorum(grantingNodeIds::contains);
  }

  /**
   * A voter whose removal is uncommitted may have the only copy of that entry and so the longest
   * log. It must campaign for the group to make progress, but its own vote does not count.
   */
  private boolean canLead() {
    return state.isCampaignEnabled
        && !state.isSuspect
        && !state.isDiverged
        && (getVoters().contains(state.localNodeId)
            || state.log.getCommittedConfiguration().isVoter(state.localNodeId));
  }

  private boolean isUpToDate(EntryId candidateLastId) {
    return candidateLastId.compareTo(state.log.getLastEntryId()) >= 0;
  }

  /** Differs between groups, so that a failed node's leaderships spread over the survivors. */
  private long computePriority(int nodeId) {
    return HashCommon.murmurHash3(((long) state.groupId << 32) | nodeId);
  }

  private VoteRequest createRequest() {
    return new VoteRequest(state.getTerm(), phase == Phase.PRE_VOTE, state.log.getLastEntryId());
  }

  private List<Integer> getVoters() {
    return state.log.getLatestConfiguration().voters();
  }
}
