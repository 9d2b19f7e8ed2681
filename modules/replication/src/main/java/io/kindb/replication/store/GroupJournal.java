package io.kindb.replication.store;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.replication.raft.LogEntry;
import io.kindb.replication.wal.WalWriter;
import io.kindb.replication.wal.WriteAheadLog;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes one group's WAL records. A record is its type, the group id, the group's next sequence
 * number, and a body that {@link RecoveredReplica} reads.
 */
public final class GroupJournal {
  static final int ENTRY = 1;
  static final int VOTE = 2;
  static final int IMAGE = 3;
  static final int RECOVERY_STATE = 4;

  private static final byte[] NO_PAYLOAD = {};

  private final WalWriter wal;
  private final int groupId;
  private long sequence;

  public GroupJournal(WalWriter wal, int groupId, long sequence) {
    this.wal = wal;
    this.groupId = groupId;
    this.sequence = sequence;
  }

  /** Returns the sequence number of the last record. */
  public long getSequence() {
    return sequence;
  }

  /** Returns the record's WAL position. */
  public long appendEntry(long index, LogEntry entry, long commitIndex) {
    ByteWriter writer = beginRecord(ENTRY);
    writer.writeVarLong(index);
    writer.writeVarLong(index - commitIndex);
    entry.writeHeader(writer);
    return wal.finishRecord(entry.payload());
  }

  public void appendVote(long term, int votedForNodeId) {
    ByteWriter writer = beginRecord(VOTE);
    writer.writeVarLong(term);
    writer.writeVarInt(votedForNodeId);
    wal.finishRecord(NO_PAYLOAD);
  }

  public void appendRecoveryState(RecoveryState state, long commitIndex) {
    ByteWriter writer = beginRecord(RECOVERY_STATE);
    writer.writeVarLong(state.reservedEpoch());
    writer.writeLong(state.clearedBootId());
    writer.writeVarLong(commitIndex);
    wal.finishRecord(NO_PAYLOAD);
  }

  /** Replaces the group's whole state. The image must carry the next sequence number. */
  public void appendImage(ReplicaImage image) {
    beginRecord(IMAGE);
    checkInvariant(
        image.sequence() == sequence, "image sequence=%d, expected %d", image.sequence(), sequence);
    wal.finishRecord(image.encode());
  }

  /** Blocks to read the entry at a durable {@code position}. Returns null if it was reclaimed. */
  public static @Nullable LogEntry readEntry(WriteAheadLog wal, long position) {
    ByteReader reader = wal.readRecord(position);
    if (reader == null) {
      return null;
    }
    int type = reader.readByte();
    checkInvariant(type == ENTRY, "WAL record at position=%d has type=%d", position, type);
    // The group id, the sequence number, the index and the commit distance precede the entry.
    for (int field = 0; field < 4; field++) {
      reader.readVarLong();
    }
    return LogEntry.read(reader);
  }

  private ByteWriter beginRecord(int type) {
    ByteWriter writer = wal.beginRecord();
    writer.writeByte(type);
    writer.writeVarInt(groupId);
    writer.writeVarLong(++sequence);
    return writer;
  }
}
