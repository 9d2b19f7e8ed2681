package io.kindb.replication.raft;

import io.kindb.replication.raft.RaftMessage.Append;
import io.kindb.replication.raft.RaftMessage.AppendAccepted;
import io.kindb.replication.raft.RaftMessage.AppendStored;
import io.kindb.replication.raft.RaftMessage.Diverged;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a replica out of its group once a message proves that the members disagree about what is
 * committed. That follows only from a rollback of a store that nobody detected. The replica keeps
 * its data, and the node's other groups continue.
 *
 * <p>The replica that detects the conflict records it durably, because a restarted log begins at
 * its checkpoint and may no longer hold the conflicting entry. The members that it notifies stay
 * out only until they restart, so they can serve their history while its node is stopped.
 */
final class DivergenceGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceGuard.class);

  private final RaftState state;
  private final RaftLog log;

  DivergenceGuard(RaftState state) {
    this.state = state;
    log = state.log;
    state.isDiverged = state.context.wasDivergedAtStart();
    if (state.isDiverged) {
      LOGGER.error(
          "the replicas of groupId={} have diverged, and this one takes no further part: it"
              + " detected the conflict before this start",
          state.groupId);
    }
  }

  /** Returns whether the replica may handle {@code message}. Otherwise it has diverged. */
  boolean admitMessage(int sourceNodeId, RaftMessage message, boolean isLeader) {
    if (state.isDiverged) {
      if (!(message instanceof Diverged) && sourceNodeId != state.localNodeId) {
        sendNotice(sourceNodeId);
      }
      return false;
    }
    String conflict = findConflict(sourceNodeId, message, isLeader);
    if (conflict == null) {
      return true;
    }
    reportDivergence(
        "nodeId=%d %s in term=%d".formatted(sourceNodeId, conflict, message.term()),
        /* isDetectedLocally= */ !(message instanceof Diverged));
    return false;
  }

  /**
   * Returns whether the committed entries can be a prefix of a log with {@code termStarts} up to
   * {@code compactedId}, whose snapshot would replace them. Otherwise the replica has diverged.
   */
  boolean admitSnapshot(List<EntryId> termStarts, EntryId compactedId) {
    long index = Math.min(log.getCommitIndex(), compactedId.index());
    List<EntryId> earlierStarts = termStarts.stream().filter(id -> id.index() <= index).toList();
    if (!state.isDiverged
        && !earlierStarts.isEmpty()
        && log.contradictsCommittedEntry(earlierStarts.getLast().term(), index)) {
      reportDivergence(
          "a snapshot includes " + new EntryId(earlierStarts.getLast().term(), index),
          /* isDetectedLocally= */ true);
    }
    return !state.isDiverged;
  }

  private void reportDivergence(String conflict, boolean isDetectedLocally) {
    LOGGER.error(
        "the replicas of groupId={} have diverged, and this one takes no further part: {},"
            + " while this log has commitId={} and lastId={}",
        state.groupId,
        conflict,
        log.getEntryId(log.getCommitIndex()),
        log.getLastEntryId());
    state.isDiverged = true;
    if (isDetectedLocally) {
      state.context.persistDivergence();
    }
    log.listMembers().stream().filter(id -> id != state.localNodeId).forEach(this::sendNotice);
  }

  private @Nullable String findConflict(int sourceNodeId, RaftMessage message, boolean isLeader) {
    boolean leadsTerm = isLeader && message.term() == state.getTerm();
    return switch (message) {
      case Append _ when leadsTerm -> "is a second leader";
      case Append append when message.term() >= state.getTerm() -> findConflictingEntry(append);
      case AppendAccepted accepted when leadsTerm && accepted.matchIndex() > log.getLastIndex() ->
          "has acknowledged index=" + accepted.matchIndex();
      case AppendStored stored when leadsTerm && stored.matchIndex() > log.getLastIndex() ->
          "has stored index=" + stored.matchIndex();
      case Diverged _ when log.listMembers().contains(sourceNodeId) -> "has reported that";
      default -> null;
    };
  }

  private @Nullable String findConflictingEntry(Append append) {
    long index = append.previousIndex();
    for (int i = 0; i <= append.entries().size() && index <= log.getCommitIndex(); i++, index++) {
      long term = i == 0 ? append.previousTerm() : append.entries().get(i - 1).term();
      if (log.contradictsCommittedEntry(term, index)) {
        return "leads with " + new EntryId(term, index);
      }
      if (i > 0 && contradictsCachedPayload(index, append.entries().get(i - 1))) {
        return "leads with another payload of " + new EntryId(term, index);
      }
    }
    return null;
  }

  private boolean contradictsCachedPayload(long index, LogEntry entry) {
    return index >= log.getFirstCachedIndex()
        && !Arrays.equals(log.getCachedEntry(index).payload(), entry.payload());
  }

  private void sendNotice(int nodeId) {
    state.context.send(nodeId, new Diverged(state.getTerm()));
  }
}
