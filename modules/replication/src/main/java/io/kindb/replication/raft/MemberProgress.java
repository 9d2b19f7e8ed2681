package io.kindb.replication.raft;

import io.kindb.replication.raft.RaftMessage.Append;
import io.kindb.replication.raft.RaftMessage.CommitNotice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows about one member's log, and the sending of entries to it.
 *
 * <p>Transitions: PIPELINING to PROBING on a rejection; PROBING to PIPELINING when a probe is
 * accepted; either to CATCHING_UP when the cache cannot serve the member, and back when that ends.
 * The leader's own instance only holds {@link #acknowledgedIndex}.
 */
final class MemberProgress {
  private enum Mode {
    PIPELINING,
    PROBING,
    CATCHING_UP
  }

  private static final int MAX_APPEND_BYTES = 256 << 10;
  private static final int MAX_IN_FLIGHT_BYTES = 2 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 32;
  private static final int PROBE_INTERVAL_TICKS = 2;

  /** Delays the next probe of a member without disk space, since each reads a batch in vain. */
  private static final int DECLINE_BACKOFF_TICKS = 40;

  /** An initial voter that has no replica is probably about to bootstrap it. */
  private static final int BOOTSTRAP_PROBE_COUNT = 30;

  final int nodeId;
  boolean isVoter;
  long matchIndex;

  /** The part of {@link #matchIndex} that counts towards a majority. A suspect's does not. */
  long acknowledgedIndex;

  /** The {@link Rejoin} that the member needs before it acknowledges, or zero. */
  long rejoinIndex;

  long requestedRound;
  long confirmedRound;

  /** Whether other members are expected to commit new entries, so that appends are deferrable. */
  boolean isStandby;

  private final RaftState state;
  private final RaftLog log;
  private Mode mode = Mode.PIPELINING;
  private @Nullable CatchUp catchUp;
  private boolean isSnapshotCatchUp;
  private long nextIndex;

  /** The last entry that was sent in a deferrable append with no probe after it, or zero. */
  private long deferredIndex;

  private long sentCommitIndex;
  private long sentReplicatedIndex;

  /** Whether an append has carried the commit index since the last tick, as the next one will. */
  private boolean hasSentAppend;

  private int stalledTicks;
  private int unansweredProbeCount;
  private int absentCount;

  // Bytes in flight are released in two parts: those up to olderEndIndex, and the rest.
  private long olderEndIndex;
  private long olderBytes;
  private long newerBytes;

  MemberProgress(RaftState state, int nodeId, long nextIndex) {
    this.state = state;
    this.log = state.log;
    this.nodeId = nodeId;
    this.nextIndex = nextIndex;
  }

  boolean isReachable() {
    return state.isReachable(nodeId);
  }

  /**
   * Returns whether the member is responsive and lacks at most {@code maxLag} committed entries.
   */
  boolean isCaughtUp(long maxLag) {
    return mode != Mode.PROBING
        && !isSuspect()
        && unansweredProbeCount <= 1
        && acknowledgedIndex == matchIndex
        && matchIndex >= log.getCommittedConfiguration().index()
        && matchIndex + maxLag >= log.getCommitIndex()
        && isReachable();
  }

  boolean isSuspect() {
    return rejoinIndex != 0;
  }

  /** Sends new entries, as far as the window allows. */
  void sendEntries() {
    while (nextIndex <= log.getLastIndex()
        && mode == Mode.PIPELINING
        && olderBytes + newerBytes < MAX_IN_FLIGHT_BYTES
        && isReachable()) {
      if (nextIndex <= log.getCompactedIndex()) {
        requestSnapshot();
      } else if (nextIndex < log.getFirstCachedIndex()) {
        state.context.sendEntries(beginCatchUp());
      } else {
        sendCachedEntries(log.getCachedEntries(nextIndex, MAX_APPEND_BYTES));
      }
    }
  }

  private void sendCachedEntries(List<LogEntry> entries) {
    if (entries.getLast().payload().length > MAX_IN_FLIGHT_BYTES) {
      state.context.sendEntries(beginCatchUp());
    } else {
      state.context.send(nodeId, createAppend(entries, isStandby));
      nextIndex += entries.size();
      deferredIndex = isStandby ? nextIndex - 1 : 0;
    }
  }

  /** Sends an append without entries. Its response reveals which entries were lost. */
  void sendProbe() {
    if (mode == Mode.CATCHING_UP) {
      return;
    }
    if (nextIndex <= log.getCompactedIndex()) {
      resetToProbing();
    }
    stalledTicks = 0;
    unansweredProbeCount++;
    deferredIndex = 0;
    state.context.send(nodeId, createAppend(List.of(), /* isDeferrable= */ false));
  }

  /** Returns whether a deferred append or its response may still be waiting for a frame. */
  boolean hasDeferredEntries() {
    return deferredIndex > matchIndex;
  }

  /** A probe and its response take the deferred messages before them along. */
  void expediteEntries() {
    if (hasDeferredEntries()) {
      sendProbe();
    }
  }

  /** Returns whether new entries would be sent at once, and count towards a majority. */
  boolean canCommitEntries() {
    return isVoter && !isSuspect() && mode == Mode.PIPELINING && isReachable();
  }

  private void sendCommitNotice() {
    if (mode == Mode.PIPELINING && isNoticeDue()) {
      sentCommitIndex = log.getCommitIndex();
      sentReplicatedIndex = log.getReplicatedIndex();
      state.context.send(
          nodeId, new CommitNotice(state.getTerm(), sentCommitIndex, sentReplicatedIndex));
    }
  }

  void handleAccepted(long index) {
    acknowledgedIndex = Math.max(acknowledgedIndex, index);
    rejoinIndex = 0;
    handleStored(index);
  }

  void handleStored(long index) {
    unansweredProbeCount = 0;
    if (index > matchIndex) {
      matchIndex = index;
      stalledTicks = 0;
    }
    if (index >= olderEndIndex) {
      olderBytes = index >= nextIndex - 1 ? 0 : newerBytes;
      newerBytes = 0;
      olderEndIndex = nextIndex - 1;
    }
    if (mode != Mode.CATCHING_UP && index >= nextIndex - 1) {
      mode = Mode.PIPELINING;
      nextIndex = matchIndex + 1;
    }
  }

  void handleRejected(long previousIndex, EntryId hint) {
    boolean isStale =
        mode == Mode.PROBING ? previousIndex != nextIndex - 1 : previousIndex <= matchIndex;
    if (isStale || mode == Mode.CATCHING_UP) {
      return;
    }
    resetToProbing();
    nextIndex = Math.max(matchIndex, log.findLastIndex(hint.index(), hint.term())) + 1;
    if (nextIndex <= log.getCompactedIndex()) {
      requestSnapshot();
    } else {
      sendProbe();
    }
  }

  void handleDeclined() {
    if (mode != Mode.CATCHING_UP || !isSnapshotCatchUp) {
      requestSnapshot();
    }
    stalledTicks = -DECLINE_BACKOFF_TICKS;
  }

  void handleAbsent() {
    if (mode != Mode.CATCHING_UP) {
      forgetLog();
      if (!isVoter || ++absentCount > BOOTSTRAP_PROBE_COUNT) {
        requestSnapshot();
      }
    }
  }

  /** Assumes nothing about the member's log any more, and cancels a catch-up. */
  void forgetLog() {
    matchIndex = 0;
    acknowledgedIndex = 0;
    resetToProbing();
  }

  boolean needsTick() {
    return switch (mode) {
      case PIPELINING -> (acknowledgedIndex < log.getLastIndex() || isNoticeDue()) && isReachable();
      case PROBING -> isReachable();
      case CATCHING_UP -> false;
    };
  }

  void tick() {
    if (!hasSentAppend) {
      sendCommitNotice();
    }
    hasSentAppend = false;
    if (needsTick() && ++stalledTicks >= PROBE_INTERVAL_TICKS) {
      sendProbe();
    }
  }

  boolean isWaitingFor(CatchUp request) {
    return request.equals(catchUp);
  }

  @Nullable Append createCatchUpAppend(List<LogEntry> entries) {
    return nextIndex > log.getCompactedIndex()
        ? createAppend(entries, /* isDeferrable= */ false)
        : null;
  }

  void resumePipeline(long newNextIndex) {
    catchUp = null;
    mode = Mode.PIPELINING;
    nextIndex = Math.max(newNextIndex, matchIndex + 1);
    if (nextIndex == matchIndex + 1) {
      clearWindow();
    }
    sendEntries();
  }

  void resetToProbing() {
    catchUp = null;
    mode = Mode.PROBING;
    deferredIndex = 0;
    nextIndex = log.getLastIndex() + 1;
    clearWindow();
  }

  private void clearWindow() {
    olderEndIndex = 0;
    olderBytes = 0;
    newerBytes = 0;
  }

  /** A snapshot must name its recipient as a member, so it waits for that entry to commit. */
  private void requestSnapshot() {
    if (log.getCommittedConfiguration().isMember(nodeId)) {
      state.context.sendSnapshot(beginCatchUp());
      isSnapshotCatchUp = true;
    } else {
      resetToProbing();
    }
  }

  private CatchUp beginCatchUp() {
    mode = Mode.CATCHING_UP;
    isSnapshotCatchUp = false;
    catchUp = new CatchUp(this, nextIndex);
    return catchUp;
  }

  private boolean isNoticeDue() {
    return sentCommitIndex < log.getCommitIndex() || sentReplicatedIndex < log.getReplicatedIndex();
  }

  private Append createAppend(List<LogEntry> entries, boolean isDeferrable) {
    for (int i = 0; i < entries.size(); i++) {
      newerBytes += ENTRY_OVERHEAD_BYTES + (long) entries.get(i).payload().length;
    }
    sentCommitIndex = log.getCommitIndex();
    sentReplicatedIndex = log.getReplicatedIndex();
    hasSentAppend = true;
    long previousIndex = nextIndex - 1;
    return new Append(
        state.getTerm(),
        previousIndex,
        log.getTerm(previousIndex),
        entries,
        sentCommitIndex,
        sentReplicatedIndex,
        isDeferrable,
        state.getPendingEpoch());
  }
}
