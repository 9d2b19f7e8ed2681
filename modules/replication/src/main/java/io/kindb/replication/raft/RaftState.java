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

  /** Whether the {@link RestoreGuard} keeps the replica out of the protocol. */
  boolean isSuspended;

  /** Whether the {@link DivergenceGuard} has taken the replica out of the protocol. */
  boolean isDiverged;

  private long term;
  private int votedForNodeId;

  RaftState(
      int groupId, int localNodeId, RaftContext context, RaftLog log, long term, int votedFor) {
    this.groupId = groupId;
    this.localNodeId = localNodeId;
    this.context = context;
    this.log = log;
    this.term = term;
    this.votedForNodeId = votedFor;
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
    term = newTerm;
    votedForNodeId = nodeId;
    context.persistVote(term, nodeId);
  }

  void saveEntry(long index, LogEntry entry) {
    log.putEntry(index, entry, context.persistEntry(index, entry, log.getCommitIndex()));
  }

  boolean isReachable(int nodeId) {
    return nodeId == localNodeId || context.isReachable(nodeId);
  }

  boolean isQuorumReachable(Configuration configuration) {
    return configuration.hasQuorum(this::isReachable);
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
}
