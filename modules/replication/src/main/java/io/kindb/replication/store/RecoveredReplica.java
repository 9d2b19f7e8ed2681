package io.kindb.replication.store;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.CommittedState;
import io.kindb.replication.raft.LogEntry;
import io.kindb.replication.raft.RaftGroup;
import io.kindb.replication.raft.RaftLog;
import io.kindb.replication.raft.StoreTrust;
import io.kindb.replication.wal.WriteAheadLog;
import io.kindb.runtime.ByteReader;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's durable state: an image, and the WAL records that have been replayed on top of it.
 */
public final class RecoveredReplica {
  private final ReplicaImage image;
  private final boolean isImageCheckpointed;
  private final RaftLog log;
  private long sequence;
  private long term;
  private int votedForNodeId;
  private @Nullable RecoveryState recoveryState;

  public RecoveredReplica(ReplicaImage image, boolean isImageCheckpointed) {
    this.image = image;
    this.isImageCheckpointed = isImageCheckpointed;
    sequence = image.sequence();
    term = image.term();
    votedForNodeId = image.votedForNodeId();
    recoveryState = image.recoveryState();
    log = new RaftLog(image.appliedId(), image.configuration(), image.termStarts());
    for (LogEntry entry : image.unappliedEntries()) {
      log.putEntry(log.getLastIndex() + 1, entry, RaftLog.NO_POSITION);
    }
  }

  public ReplicaImage getImage() {
    return image;
  }

  public long getSequence() {
    return sequence;
  }

  /** Returns whether the last checkpoint holds all of this state. */
  public boolean isCheckpointed() {
    return isImageCheckpointed && sequence == image.sequence();
  }

  public @Nullable RecoveryState getRecoveryState() {
    return recoveryState;
  }

  public RaftGroup.InitialState createInitialState(StoreTrust trust) {
    long reservedEpoch = recoveryState == null ? 0 : recoveryState.reservedEpoch();
    return new RaftGroup.InitialState(log, term, votedForNodeId, reservedEpoch, trust);
  }

  /** Blocks to read a committed entry after the image's applied index. */
  public LogEntry readEntry(WriteAheadLog wal, long index) {
    long position = log.getWalPosition(index);
    if (position == RaftLog.NO_POSITION) {
      return image.unappliedEntries().get((int) (index - image.appliedId().index() - 1));
    }
    return requireNonNull(GroupJournal.readEntry(wal, position));
  }

  /** Blocks to read the committed commands after the image's applied index. */
  CommittedState readCommittedState(WriteAheadLog wal) {
    return new CommittedState(
        image.state(),
        LongStream.rangeClosed(image.appliedId().index() + 1, log.getCommitIndex())
            .mapToObj(index -> readEntry(wal, index))
            .filter(entry -> entry.kind() == LogEntry.Kind.COMMAND)
            .map(LogEntry::payload)
            .toList());
  }

  /** Committed payloads are dropped at once, so the heap does not grow with the WAL. */
  void replayEntry(long position, ByteReader body) {
    sequence++;
    long index = body.readVarLong();
    long commitIndex = index - body.readVarLong();
    log.putEntry(index, LogEntry.read(body), position);
    log.advanceCommitIndex(commitIndex);
    log.evictPayloads(Long.MAX_VALUE);
  }

  void replayVote(ByteReader body) {
    sequence++;
    term = body.readVarLong();
    votedForNodeId = body.readVarInt();
  }

  void replayRecoveryState(ByteReader body) {
    sequence++;
    recoveryState = new RecoveryState(body.readVarLong(), body.readLong());
    log.advanceCommitIndex(body.readVarLong());
  }
}
