package io.kindb.replication.raft;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.replication.Configuration;
import io.kindb.runtime.Network;
import java.util.Collection;

/** The state that all roles of one replica share. Changes to its durable part go through here. */
final class RaftState {
  final int groupId;
  final int localNodeId;
  final RaftContext context;
  final RaftLog log;

  /**
   * Whether the replica may have forgotten votes or entries. It then stores entries, but does not
   * acknowledge them, confirm reads or take part in an {@link Election}, until a {@link Rejoin}.
   */
  boolean isSuspect;

  /** Whether the {@link DivergenceGuard} has taken the replica out of the protocol. */
  boolean isDiverged;

  boolean isCampaignEnabled = true;

  private long term;
  private int votedForNodeId;
  private long reservedEpoch;
  private int predecessorNodeId;

  RaftState(int groupId, int localNodeId, RaftContext context, RaftGroup.InitialState initial) {
    this.groupId = groupId;
    this.localNodeId = localNodeId;
    this.context = context;
    log = initial.log();
    term = initial.term();
    votedForNodeId = initial.votedForNodeId();
    reservedEpoch = initial.reservedEpoch();
  }

  long getTerm() {
    return term;
  }

  int getVotedForNodeId() {
    return votedForNodeId;
  }

  void saveVote(long newTerm, int nodeId) {
    checkInvariant(
        newTerm > term || (newTerm == term && votedForNodeId == Network.NO_NODE),
        "vote in term=%d follows votedForNodeId=%d in term=%d for groupId=%d",
        newTerm,
        votedForNodeId,
        term,
        groupId);
    predecessorNodeId = Network.NO_NODE;
    term = newTerm;
    votedForNodeId = nodeId;
    context.persistVote(term, nodeId);
  }

  /**
   * Returns the leader whose transfer began the current term at this replica, or {@code NO_NODE}.
   */
  int getPredecessorNodeId() {
    return predecessorNodeId;
  }

  void setPredecessorNodeId(int nodeId) {
    predecessorNodeId = nodeId;
  }

  long getKnownEpoch() {
    return Math.max(reservedEpoch, Terms.getEpoch(term));
  }

  /** Returns the reserved epoch if it exceeds that of the term, and 0 otherwise. */
  long getPendingEpoch() {
    return reservedEpoch > Terms.getEpoch(term) ? reservedEpoch : 0;
  }

  /** Reserves {@code epoch} if it exceeds every known one. Returns whether it did. */
  boolean reserveEpoch(long epoch) {
    if (epoch <= getKnownEpoch()) {
      return false;
    }
    reservedEpoch = epoch;
    saveRecoveryState();
    return true;
  }

  void endSuspicion() {
    isSuspect = false;
    saveRecoveryState();
  }

  /** The commit of a configuration is persisted, so that no recovery waits for a removed voter. */
  void advanceCommitIndex(long index) {
    long configurationIndex = log.getCommittedConfiguration().index();
    log.advanceCommitIndex(index);
    if (log.getCommittedConfiguration().index() != configurationIndex) {
      saveRecoveryState();
    }
  }

  void saveEntry(long index, LogEntry entry) {
    log.putEntry(index, entry, context.persistEntry(index, entry, log.getCommitIndex()));
  }

  /** Returns whether this is a voter without which the reachable ones are no majority. */
  boolean isNeededForQuorum() {
    Configuration configuration = log.getLatestConfiguration();
    return configuration.isVoter(localNodeId)
        && !configuration.hasQuorum(nodeId -> nodeId != localNodeId && isReachable(nodeId));
  }

  boolean isReachable(int nodeId) {
    return nodeId == localNodeId || context.isReachable(nodeId);
  }

  void sendToPeers(Collection<Integer> nodeIds, RaftMessage message) {
    for (int nodeId : nodeIds) {
      if (nodeId != localNodeId) {
        context.send(nodeId, message);
      }
    }
  }

  void sendRemovalNotice(int nodeId) {
    context.send(nodeId, new RaftMessage.RemovalNotice(term, log.getEntryId(log.getCommitIndex())));
  }

  private void saveRecoveryState() {
    context.persistRecoveryState(reservedEpoch, isSuspect, log.getCommitIndex());
  }
}
