package io.kindb.replication.raft;

import io.kindb.runtime.Deferrable;
import java.util.List;

/** A message between two replicas of one group. */
public sealed interface RaftMessage extends Deferrable {
  /** Returns the sender's current term. A pre-vote is about the term after it. */
  long term();

  @Override
  default boolean isDeferrable() {
    return false;
  }

  /** Returns whether a node without a replica answers this with {@link ReplicaAbsent}. */
  default boolean needsAbsenceReport() {
    return this instanceof Append
        || this instanceof ConfirmRequest
        || this instanceof TimeoutNow
        || this instanceof LeaderQuery;
  }

  record VoteRequest(long term, boolean isPreVote, EntryId lastEntryId) implements RaftMessage {}

  /** A refusal is not sent: the candidate's timeout covers it. */
  record VoteGranted(long term, boolean isPreVote) implements RaftMessage {}

  /**
   * Carries the entries after {@code previousIndex}. Without entries it is a probe. It is
   * deferrable if other members are expected to commit the entries.
   */
  record Append(
      long term,
      long previousIndex,
      long previousTerm,
      List<LogEntry> entries,
      long commitIndex,
      long replicatedIndex,
      boolean isDeferrable)
      implements RaftMessage {}

  /**
   * The sender's durable log agrees with the leader's up to {@code matchIndex}. It is deferrable if
   * the append was.
   */
  record AppendAccepted(long term, long matchIndex, boolean isDeferrable) implements RaftMessage {
    public AppendAccepted(long term, long matchIndex) {
      this(term, matchIndex, /* isDeferrable= */ false);
    }
  }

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

  /** The group's replicas disagree about a committed entry. Sent from cluster version 4 on. */
  record Diverged(long term) implements RaftMessage {}

  /** Sent by a replica whose store was restored from a copy. */
  record LogQuery(long term) implements RaftMessage {}

  /**
   * {@code isConfirmedLeader}: a majority has confirmed the sender since the recipient's restart.
   */
  record LogReport(long term, EntryId lastEntryId, boolean isConfirmedLeader)
      implements RaftMessage {}
}
