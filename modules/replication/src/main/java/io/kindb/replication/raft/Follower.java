package io.kindb.replication.raft;

import io.kindb.replication.Configuration;
import io.kindb.replication.raft.RaftMessage.Append;
import io.kindb.replication.raft.RaftMessage.AppendAccepted;
import io.kindb.replication.raft.RaftMessage.AppendDeclined;
import io.kindb.replication.raft.RaftMessage.AppendRejected;
import io.kindb.replication.raft.RaftMessage.AppendStored;
import io.kindb.replication.raft.RaftMessage.LeaderQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accepts the log of one leader in one term. Learners use it too. */
final class Follower {
  private static final int COMMIT_QUERY_TICKS = 6;
  private static final int STALLED_COMMIT_PROBE_COUNT = 4;
  private static final long NO_REJOIN = Long.MAX_VALUE;

  private final RaftState state;
  private final RaftLog log;
  private final int leaderNodeId;

  /** The log is known to agree with the leader's up to here. */
  private long matchIndex;

  /** The first uncommitted {@link Rejoin} of this boot that the leader has sent. */
  private long rejoinIndex = NO_REJOIN;

  /** An entry of the leader that was uncommitted in the last {@link #stalledProbeCount} probes. */
  private long uncommittedIndex;

  private int stalledProbeCount;
  private boolean isCatchUpPaused;
  private int stalledTicks;
  private @Nullable Configuration checkedConfiguration;
  private boolean isLeaderVoter;

  Follower(RaftState state, int leaderNodeId) {
    this.state = state;
    this.log = state.log;
    this.leaderNodeId = leaderNodeId;
  }

  int getLeaderNodeId() {
    return leaderNodeId;
  }

  boolean isCatchUpPaused() {
    return isCatchUpPaused;
  }

  /** A reachable voter may be suspect, which shows only in that the leader commits nothing. */
  boolean isNeededForQuorum() {
    return state.isNeededForQuorum()
        || (stalledProbeCount >= STALLED_COMMIT_PROBE_COUNT
            && log.getLatestConfiguration().isVoter(state.localNodeId));
  }

  void handleAppend(Append append) {
    if (state.context.isDiskBacklogged()) {
      return;
    }
    state.reserveEpoch(append.reservedEpoch());
    if (append.commitIndex() >= uncommittedIndex) {
      stalledProbeCount = 0;
    }
    if (!log.matchesEntry(append.previousTerm(), append.previousIndex())) {
      countStalledProbe(append);
      rejectAppend(append);
      return;
    }
    List<LogEntry> entries = append.entries();
    if (!entries.isEmpty()) {
      isCatchUpPaused = !tryReserveDiskSpace(append);
      if (isCatchUpPaused) {
        declineAppend();
        return;
      }
    }
    long index = append.previousIndex();
    for (int i = 0; i < entries.size(); i++) {
      LogEntry entry = entries.get(i);
      index++;
      if (!log.matchesEntry(entry.term(), index)) {
        state.saveEntry(index, entry);
      }
      if (state.isSuspect) {
        checkRejoin(index, entry);
      }
    }
    // Only this leader creates entries of its term, so it has them unless the logs have diverged.
    boolean isCommitOfLeader = log.getTerm(log.getCommitIndex()) == state.getTerm();
    matchIndex = Math.max(matchIndex, Math.max(index, isCommitOfLeader ? log.getCommitIndex() : 0));
    advanceCommitIndex(append.commitIndex(), append.replicatedIndex());
    state.context.sendWhenDurable(
        leaderNodeId,
        state.isSuspect
            ? new AppendStored(
                state.getTerm(), matchIndex, state.context.getBootId(), rejoinIndex != NO_REJOIN)
            : new AppendAccepted(state.getTerm(), matchIndex, append.isDeferrable()));
  }

  void advanceCommitIndex(long leaderCommitIndex, long replicatedIndex) {
    long commitIndex = Math.min(leaderCommitIndex, matchIndex);
    if (commitIndex > log.getCommitIndex()) {
      state.advanceCommitIndex(commitIndex);
      stalledTicks = 0;
    }
    if (state.isSuspect && commitIndex >= rejoinIndex) {
      state.endSuspicion();
    }
    log.advanceReplicatedIndex(replicatedIndex);
  }

  /** A leader that is not a voter may delete its replica with no successor, so it is polled. */
  @SuppressWarnings("ReferenceEquality") // The log replaces a configuration when it changes.
  boolean needsTick() {
    if (checkedConfiguration != log.getLatestConfiguration()) {
      checkedConfiguration = log.getLatestConfiguration();
      isLeaderVoter = checkedConfiguration.isVoter(leaderNodeId);
    }
    return log.getCommitIndex() < log.getLastIndex() || !isLeaderVoter;
  }

  /** Asks for the commit index when the notice that should have carried it is overdue. */
  void tick() {
    if (needsTick() && ++stalledTicks % COMMIT_QUERY_TICKS == 0) {
      state.context.send(leaderNodeId, new LeaderQuery(state.getTerm()));
    }
  }

  private void checkRejoin(long index, LogEntry entry) {
    Rejoin rejoin = Rejoin.findForBoot(entry, state.localNodeId, state.context.getBootId());
    if (rejoin != null && rejoin.isRecovery()) {
      state.endSuspicion();
    } else if (rejoin != null) {
      rejoinIndex = Math.min(rejoinIndex, index);
    }
  }

  /**
   * Only a replica that is behind is sent committed entries. No client waits for them, and the
   * refusal of writes to a full disk does not limit them.
   */
  private boolean tryReserveDiskSpace(Append append) {
    List<LogEntry> entries = append.entries();
    long committedCount = Math.min(entries.size(), append.commitIndex() - append.previousIndex());
    long byteCount = 0;
    for (int i = 0; i < committedCount; i++) {
      byteCount += entries.get(i).payload().length;
    }
    return byteCount == 0 || state.context.tryReserveDiskSpace(byteCount, isNeededForQuorum());
  }

  /** Each attempt at a catch-up begins with a probe for the leader's last entry. */
  private void countStalledProbe(Append append) {
    if (append.entries().isEmpty() && append.previousIndex() > append.commitIndex()) {
      uncommittedIndex = stalledProbeCount == 0 ? append.previousIndex() : uncommittedIndex;
      stalledProbeCount++;
    }
  }

  private void declineAppend() {
    state.context.send(leaderNodeId, new AppendDeclined(state.getTerm()));
  }

  /** The hint skips all entries whose term is too high to be in the leader's log. */
  private void rejectAppend(Append append) {
    long hintIndex =
        Math.max(
            log.getCommitIndex(), log.findLastIndex(append.previousIndex(), append.previousTerm()));
    state.context.sendWhenDurable(
        leaderNodeId,
        new AppendRejected(state.getTerm(), append.previousIndex(), log.getEntryId(hintIndex)));
  }
}
