package io.kindb.replication.raft;

import io.kindb.runtime.Network;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a replica whose store was restored from a copy from contradicting promises that it has
 * forgotten (I4), until the cluster activates the restart rule. From then on the replica is
 * {@linkplain RaftState#isSuspect suspect} instead.
 *
 * <p>Every term and entry that the replica helped to decide is known to some other member of each
 * majority. The replica therefore takes no part until every other voter has reported its term and
 * log. After that it supports only candidates whose log covers all the reports.
 *
 * <p>The copy's voters may have been replaced since. The report of a leader that a majority without
 * this replica has just confirmed is therefore enough too.
 */
final class RestoreGuard {
  private static final int QUERY_INTERVAL_TICKS = 4;

  private final RaftState state;
  private final StoreTrust trust;
  private final Set<Integer> reportingNodeIds = new TreeSet<>();
  private EntryId requiredEntryId = EntryId.NONE;
  private int tickCount;

  RestoreGuard(RaftState state, StoreTrust trust) {
    this.state = state;
    this.trust = trust;
    state.isSuspended =
        trust != StoreTrust.PROVEN && (state.isRestartRuleActive() || !hasEnoughReports());
    applyRestartRule();
  }

  /** Turns a suspension into suspicion if the restart rule is active. */
  void applyRestartRule() {
    if (state.isSuspended && state.isRestartRuleActive()) {
      state.isSuspended = false;
      state.isSuspect = true;
    }
  }

  /**
   * Returns whether a log that ends at {@code lastEntryId} has all that may have been forgotten.
   */
  boolean isSatisfiedBy(EntryId lastEntryId) {
    return !state.isSuspended && lastEntryId.compareTo(requiredEntryId) >= 0;
  }

  void tick() {
    if (tickCount++ % QUERY_INTERVAL_TICKS == 0) {
      state.sendToPeers(getVoters(), new RaftMessage.LogQuery(state.getTerm()));
    }
  }

  void sendQuery(int nodeId) {
    state.context.send(nodeId, new RaftMessage.LogQuery(state.getTerm()));
  }

  void handleReport(int nodeId, RaftMessage.LogReport report) {
    if (!state.isSuspended) {
      return;
    }
    if (getVoters().contains(nodeId)) {
      reportingNodeIds.add(nodeId);
    }
    requiredEntryId = Collections.max(List.of(requiredEntryId, report.lastEntryId()));
    state.isSuspended = !report.isConfirmedLeader() && !hasEnoughReports();
    if (!state.isSuspended && state.getVotedForNodeId() == Network.NO_NODE) {
      // The replica may have voted in this term already.
      state.saveVote(state.getTerm(), state.localNodeId);
    }
  }

  /**
   * A majority is insufficient, because each other voter may have been restored too. A restored
   * sole voter cannot know that it still is one, so it needs a confirmed leader.
   */
  private boolean hasEnoughReports() {
    int otherVoterCount = getVoters().size() - (getVoters().contains(state.localNodeId) ? 1 : 0);
    return reportingNodeIds.size()
        >= Math.max(otherVoterCount, trust == StoreTrust.RESTORED ? 1 : 0);
  }

  private List<Integer> getVoters() {
    return state.log.getLatestConfiguration().voters();
  }
}
