package io.kindb.replication.raft;

import io.kindb.replication.raft.RaftMessage.Append;
import io.kindb.replication.raft.RaftMessage.AppendAccepted;
import io.kindb.replication.raft.RaftMessage.AppendDeclined;
import io.kindb.replication.raft.RaftMessage.AppendRejected;
import io.kindb.replication.raft.RaftMessage.AppendStored;
import io.kindb.replication.raft.RaftMessage.CommitNotice;
import io.kindb.replication.raft.RaftMessage.ConfirmRequest;
import io.kindb.replication.raft.RaftMessage.ConfirmResponse;
import io.kindb.replication.raft.RaftMessage.Diverged;
import io.kindb.replication.raft.RaftMessage.LeaderQuery;
import io.kindb.replication.raft.RaftMessage.MembershipQuery;
import io.kindb.replication.raft.RaftMessage.RecoveryGranted;
import io.kindb.replication.raft.RaftMessage.RecoveryRequest;
import io.kindb.replication.raft.RaftMessage.RecoveryRound;
import io.kindb.replication.raft.RaftMessage.RemovalNotice;
import io.kindb.replication.raft.RaftMessage.ReplicaAbsent;
import io.kindb.replication.raft.RaftMessage.StaleTerm;
import io.kindb.replication.raft.RaftMessage.TimeoutNow;
import io.kindb.replication.raft.RaftMessage.VoteGranted;
import io.kindb.replication.raft.RaftMessage.VoteRequest;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;

/** The wire format of {@link RaftMessage}: a tag, the term, then the other fields in order. */
public enum RaftMessageCodec implements Codec<RaftMessage> {
  INSTANCE;

  private static final int APPEND = 1;
  private static final int APPEND_ACCEPTED = 2;
  private static final int APPEND_REJECTED = 3;
  private static final int COMMIT_NOTICE = 4;
  private static final int CONFIRM_REQUEST = 5;
  private static final int CONFIRM_RESPONSE = 6;
  private static final int VOTE_REQUEST = 7;
  private static final int VOTE_GRANTED = 8;
  private static final int TIMEOUT_NOW = 9;
  private static final int LEADER_QUERY = 10;
  private static final int REMOVAL_NOTICE = 11;
  private static final int STALE_TERM = 12;
  private static final int REPLICA_ABSENT = 13;
  // Releases up to 0.5.0 reserve 14 and 15.
  private static final int MEMBERSHIP_QUERY = 16;
  private static final int DIVERGED = 17;
  private static final int APPEND_WITH_EPOCH = 18;
  private static final int APPEND_STORED = 19;
  private static final int RECOVERY_REQUEST = 20;
  private static final int RECOVERY_GRANTED = 21;
  private static final int APPEND_DECLINED = 22;

  private static final Codec<RecoveryRound> ROUND_CODEC = RecordCodec.create(RecoveryRound.class);

  @Override
  public void write(ByteWriter writer, RaftMessage message) {
    switch (message) {
      case Append append -> writeAppend(writer, append);
      case AppendAccepted accepted -> {
        writeHeader(writer, APPEND_ACCEPTED, accepted.term()).writeVarLong(accepted.matchIndex());
        writer.writeBoolean(accepted.isDeferrable());
      }
      case CommitNotice notice -> {
        writeHeader(writer, COMMIT_NOTICE, notice.term()).writeVarLong(notice.commitIndex());
        writer.writeVarLong(notice.replicatedIndex());
      }
      case ConfirmRequest request ->
          writeHeader(writer, CONFIRM_REQUEST, request.term()).writeVarLong(request.round());
      case ConfirmResponse response ->
          writeHeader(writer, CONFIRM_RESPONSE, response.term()).writeVarLong(response.round());
      case AppendRejected(long term, long previousIndex, EntryId hint) -> {
        writeHeader(writer, APPEND_REJECTED, term).writeVarLong(previousIndex);
        hint.write(writer);
      }
      case VoteRequest(long term, boolean isPreVote, EntryId lastEntryId) -> {
        writeHeader(writer, VOTE_REQUEST, term).writeBoolean(isPreVote);
        lastEntryId.write(writer);
      }
      case VoteGranted(long term, boolean isPreVote) ->
          writeHeader(writer, VOTE_GRANTED, term).writeBoolean(isPreVote);
      case TimeoutNow(long term) -> writeHeader(writer, TIMEOUT_NOW, term);
      case LeaderQuery(long term) -> writeHeader(writer, LEADER_QUERY, term);
      case RemovalNotice(long term, EntryId committedId) ->
          committedId.write(writeHeader(writer, REMOVAL_NOTICE, term));
      case MembershipQuery(long term) -> writeHeader(writer, MEMBERSHIP_QUERY, term);
      case Diverged(long term) -> writeHeader(writer, DIVERGED, term);
      case AppendDeclined(long term) -> writeHeader(writer, APPEND_DECLINED, term);
      case StaleTerm(long term) -> writeHeader(writer, STALE_TERM, term);
      case ReplicaAbsent(long term) -> writeHeader(writer, REPLICA_ABSENT, term);
      case AppendStored stored -> {
        writeHeader(writer, APPEND_STORED, stored.term()).writeVarLong(stored.matchIndex());
        writer.writeLong(stored.bootId());
        writer.writeBoolean(stored.hasRejoin());
      }
      case RecoveryRequest request -> {
        ROUND_CODEC.write(writeHeader(writer, RECOVERY_REQUEST, request.term()), request.round());
        writer.writeVarLong(request.epoch());
        request.lastEntryId().write(writer);
      }
      case RecoveryGranted grant -> {
        ROUND_CODEC.write(writeHeader(writer, RECOVERY_GRANTED, grant.term()), grant.round());
        writer.writeVarLong(grant.epoch());
        writer.writeLong(grant.bootId());
        writer.writeBoolean(grant.isSuspect());
      }
    }
  }

  @Override
  public RaftMessage read(ByteReader reader) {
    int tag = reader.readByte();
    long term = reader.readVarLong();
    return switch (tag) {
      case APPEND, APPEND_WITH_EPOCH -> readAppend(reader, term, tag == APPEND_WITH_EPOCH);
      case APPEND_STORED ->
          new AppendStored(term, reader.readVarLong(), reader.readLong(), reader.readBoolean());
      case APPEND_ACCEPTED -> new AppendAccepted(term, reader.readVarLong(), reader.readBoolean());
      case APPEND_REJECTED -> new AppendRejected(term, reader.readVarLong(), EntryId.read(reader));
      case COMMIT_NOTICE -> new CommitNotice(term, reader.readVarLong(), reader.readVarLong());
      case CONFIRM_REQUEST -> new ConfirmRequest(term, reader.readVarLong());
      case CONFIRM_RESPONSE -> new ConfirmResponse(term, reader.readVarLong());
      case VOTE_REQUEST -> new VoteRequest(term, reader.readBoolean(), EntryId.read(reader));
      case VOTE_GRANTED -> new VoteGranted(term, reader.readBoolean());
      case TIMEOUT_NOW -> new TimeoutNow(term);
      case LEADER_QUERY -> new LeaderQuery(term);
      case REMOVAL_NOTICE -> new RemovalNotice(term, EntryId.read(reader));
      case MEMBERSHIP_QUERY -> new MembershipQuery(term);
      case DIVERGED -> new Diverged(term);
      case APPEND_DECLINED -> new AppendDeclined(term);
      case STALE_TERM -> new StaleTerm(term);
      case REPLICA_ABSENT -> new ReplicaAbsent(term);
      case RECOVERY_REQUEST ->
          new RecoveryRequest(
              term, ROUND_CODEC.read(reader), reader.readVarLong(), EntryId.read(reader));
      case RECOVERY_GRANTED ->
          new RecoveryGranted(
              term,
              ROUND_CODEC.read(reader),
              reader.readVarLong(),
              reader.readLong(),
              reader.readBoolean());
      default -> throw new IllegalArgumentException("unknown Raft message tag=" + tag);
    };
  }

  private static ByteWriter writeHeader(ByteWriter writer, int tag, long term) {
    writer.writeByte(tag);
    writer.writeVarLong(term);
    return writer;
  }

  private static void writeAppend(ByteWriter writer, Append append) {
    boolean hasEpoch = append.reservedEpoch() != 0;
    writeHeader(writer, hasEpoch ? APPEND_WITH_EPOCH : APPEND, append.term());
    writer.writeVarLong(append.previousIndex());
    writer.writeVarLong(append.previousTerm());
    LogEntry.writeList(writer, append.entries());
    writer.writeVarLong(append.commitIndex());
    writer.writeVarLong(append.replicatedIndex());
    writer.writeBoolean(append.isDeferrable());
    if (hasEpoch) {
      writer.writeVarLong(append.reservedEpoch());
    }
  }

  private static Append readAppend(ByteReader reader, long term, boolean hasEpoch) {
    return new Append(
        term,
        reader.readVarLong(),
        reader.readVarLong(),
        LogEntry.readList(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        hasEpoch ? reader.readVarLong() : 0);
  }
}
