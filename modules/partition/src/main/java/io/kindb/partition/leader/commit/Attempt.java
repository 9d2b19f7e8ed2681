package io.kindb.partition.leader.commit;

import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.leader.admission.SmallDeleteCheck;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.PartitionResponse.Vote;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write attempt on the leader that has no applied outcome yet. Legal transitions:
 *
 * <pre>
 * WAITING  -> PREPARED (yes vote proposed) | DECIDED (commit or no vote proposed)
 * PREPARED -> DECIDED (outcome proposed)
 * </pre>
 */
final class Attempt {
  enum Phase {
    WAITING,
    PREPARED,
    DECIDED
  }

  final TransactionId id;
  final LockOwner owner;
  final PendingMutation pending;
  final int[] participantIds;
  final int gatewayNodeId;

  /** Completes when the vote is applied. */
  final Promise<Vote> vote = new Promise<>();

  Phase phase = Phase.WAITING;

  /** The writes of the request, until the vote. */
  List<Write> requestedWrites = List.of();

  SmallDeleteCheck.Result cascadeSize = SmallDeleteCheck.Result.ADMITTED;

  /** Null unless the attempt has its locks, and its evaluation takes several turns. */
  @Nullable EvaluationProgress progress;

  /** The transaction whose row locks end if the attempt commits. */
  @Nullable TransactionId rowLockOwner;

  /** The transaction's age, if the request has had a share of the {@link PrepareRequestBudget}. */
  @Nullable TransactionId requestShareAge;

  /** Whether the commit may wait for the next log entry while nothing waits for its locks. */
  boolean mayCommitLazily;

  /** When a waiting attempt votes no, or a prepared one starts recovery. */
  long deadlineMillis;

  /** That of the request, or 0 if the attempt is inherited or its gateway has fallen silent. */
  int transferMillis;

  Attempt(
      TransactionId id,
      LockOwner owner,
      PendingMutation pending,
      int[] participantIds,
      int gatewayNodeId) {
    this.id = id;
    this.owner = owner;
    this.pending = pending;
    this.participantIds = participantIds;
    this.gatewayNodeId = gatewayNodeId;
  }

  /**
   * Returns whether the evaluation takes several turns, or computes entries on a worker thread. The
   * attempt then has its locks, and ends by itself.
   */
  boolean isSlow() {
    return progress != null || pending.hasLoadedEntries();
  }
}
