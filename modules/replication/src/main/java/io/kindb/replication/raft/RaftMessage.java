package io.kindb.replication.raft;

import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two replicas of one group. */
public sealed interface RaftMessage extends Deferrable {
  /** Returns the sender's current term. A pre-vote is about the term after it. */
  long term();

  @Override
  default boolean isDeferrable() {
    return false;
  }

  /**
   * Returns the response of a node without a replica, or null. A voter lacks its replica only after
   * its removal or a rollback, so it is no intact holder, and its grant needs no durable state.
   *
   * @param localTerm the last term of a removed replica, or 0
   * @param removalId the committed entry that proved the removal, or {@link EntryId#NONE}
   */
  default @Nullable RaftMessage createAbsenceResponse(
      long localTerm, EntryId removalId, long bootId) {
    long term = Math.max(term(), localTerm);
    return switch (this) {
      case Append _, ConfirmRequest _, TimeoutNow _, LeaderQuery _ -> new ReplicaAbsent(term);
      case RecoveryRequest request when request.lastEntryId().compareTo(removalId) >= 0 ->
          new RecoveryGranted(
              term, request.round(), request.epoch(), bootId, /* isSuspect= */ true);
      default -> null;
    };
  }

  record VoteRequest(long term, boolean isPreVote, EntryId lastEntryId) implements RaftMessage {}

  /** A refusal is not sent: the candidate's timeout covers it. */
  record VoteGranted(long term, boolean isPreVote) implements RaftMessage {}

  /**
   * Carries the entries after {@code previousIndex}. Without entries it is a probe. It is
   * deferrable if other members are expected to commit the entries.
   *
   * @param reservedEpoch the leader's reserved epoch if that exceeds the epoch of {@code term}, or
   *     0. It keeps a voter that is added later from reserving that epoch again.
   */
  record Append(
      long term,
      long previousIndex,
      long previousTerm,
      List<LogEntry> entries,
      long commitIndex,
      long replicatedIndex,
      boolean isDeferrable,
      long reservedEpoch)
      implements RaftMessage {
    /** Returns an append of {@code newEntries} that follows the first {@code offset} entries. */
    public Append withEntries(int offset, List<LogEntry> newEntries) {
      return new Append(
          term,
          previousIndex + offset,
          offset == 0 ? previousTerm : entries.get(offset - 1).term(),
          newEntries,
          commitIndex,
          replicatedIndex,
          isDeferrable,
          reservedEpoch);
    }
  }

  /**
   * The sender's durable log agrees with the leader's up to {@code matchIndex}. It is deferrable if
   * the append was.
   */
  record AppendAccepted(long term, long matchIndex, boolean isDeferrable) implements RaftMessage {
    public AppendAccepted(long term, long matchIndex) {
      this(term, matchIndex, /* isDeferrable= */ false);
    }
  }

  /**
   * A suspect's response in place of {@link AppendAccepted}. It counts towards no majority.
   *
   * @param hasRejoin whether the sender has an uncommitted {@link Rejoin} that names {@code bootId}
   */
  record AppendStored(long term, long matchIndex, long bootId, boolean hasRejoin)
      implements RaftMessage {}

  /** The sender lacks {@code previousIndex}. The logs cannot agree beyond {@code hint}. */
  record AppendRejected(long term, long previousIndex, EntryId hint) implements RaftMessage {}

  /** Has no response: a follower that misses it sends a {@link LeaderQuery}. */
  record CommitNotice(long term, long commitIndex, long replicatedIndex) implements RaftMessage {
    @Override
    public boolean isDeferrable() {
      return true;
    }
  }

  record ConfirmRequest(long term, long round) implements RaftMessage {}

  record ConfirmResponse(long term, long round) implements RaftMessage {}

  /** Tells the target of a leadership transfer to start an election without a pre-vote. */
  record TimeoutNow(long term) implements RaftMessage {}

  /** Asks the leader for a probe, and any replica for a {@link RemovalNotice} if one is due. */
  record LeaderQuery(long term) implements RaftMessage {}

  /** Asks any replica for a {@link RemovalNotice} if one is due. A leader may send it too. */
  record MembershipQuery(long term) implements RaftMessage {}

  /** The recipient is not a member as of the committed entry {@code committedId}. */
  record RemovalNotice(long term, EntryId committedId) implements RaftMessage {}

  /** Answers a request from an earlier term. */
  record StaleTerm(long term) implements RaftMessage {}

  /** The sender has no replica of the group. */
  record ReplicaAbsent(long term) implements RaftMessage {}

  /**
   * The sender has no disk space for the committed entries that it lacks. A snapshot may still fit,
   * since it omits what has been deleted or overwritten. Sent from cluster version 6 on.
   */
  record AppendDeclined(long term) implements RaftMessage {}

  /** The group's replicas disagree about a committed entry. Sent from cluster version 4 on. */
  record Diverged(long term) implements RaftMessage {}

  /** The rounds of a {@link RecoveryElection}. */
  enum RecoveryRound {
    @Tag(0)
    POLL,
    @Tag(1)
    RESERVE,
    @Tag(2)
    VOTE
  }

  record RecoveryRequest(long term, RecoveryRound round, long epoch, EntryId lastEntryId)
      implements RaftMessage {}

  /** {@code epoch} is the highest that the sender knows. A refusal is not sent. */
  record RecoveryGranted(long term, RecoveryRound round, long epoch, long bootId, boolean isSuspect)
      implements RaftMessage {}
}
