package io.kindb.partition.leader.commit;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.leader.TransactionShares;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.ParticipantLists;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits the memory of every commit that a partition's leader evaluates: the rows that it reads,
 * and its log entry with the pages of the delete log and the details of the change log. A gateway
 * knows the size of none of these.
 *
 * <p>Invariant: the large commits of all partitions that a node leads fit one limit together, from
 * their first read until their outcome is applied.
 */
final class CommitMemory {
  /** A commit below this size, extrapolated to all its participants, has no share. */
  private static final long MIN_COUNTED_BYTES = 1 << 20;

  /** The limit exceeds half of the budget, which the largest write of a gateway needs, by this. */
  private static final long BASE_LIMIT_BYTES = 16 << 20;

  /** Keeps a log entry, and a response that contains it, below the size limit of a message. */
  private static final long MAX_ENTRY_BYTES = 240 << 20;

  /** Steps delete a tree in little memory, so its commit leaves the most to those that need it. */
  private static final int TREE_LIMIT_DIVISOR = 4;

  private final Leadership leadership;
  private final TransactionShares shares;
  private final LongSupplier minBudgetBytes;

  CommitMemory(Leadership leadership, TransactionShares shares, LongSupplier minBudgetBytes) {
    this.leadership = leadership;
    this.shares = shares;
    this.minBudgetBytes = minBudgetBytes;
  }

  /**
   * Reserves what {@code pending} has counted so far, and returns null. Otherwise returns how its
   * evaluation ends. A prepare of several partitions never waits, since it holds memory on other
   * nodes.
   */
  @Nullable Evaluation reserveMemory(
      PartitionRequest.Prepare request, boolean deletesTree, PendingMutation pending) {
    int participantCount = ParticipantLists.getParticipantCount(request.participantIds());
    boolean commitsAlone = participantCount == 1;
    // The node also follows other partitions of the transaction.
    long heapBytes = pending.computeHeapBytes() + (commitsAlone ? 0 : pending.getWrittenBytes());
    // The node's own clients may hold as many rows again, until their deletes are refused.
    if (request.deleteIntent() != null
        && !deletesTree
        && pending.getRowBytes() >= DeleteStager.MIN_ROW_BYTES) {
      heapBytes += pending.getRowBytes() + 2 * pending.getWastedBytes();
    }
    if (heapBytes * participantCount < MIN_COUNTED_BYTES) {
      return commitsAlone && !pending.tryReserveMemory() ? new Evaluation.NeedsMemory() : null;
    }
    long limitBytes = computeLimitBytes();
    if (pending.getRowCount() == 1) {
      // One row cannot be divided, and a step or the delete of a parent must not fail (I9).
      heapBytes = Math.min(heapBytes, limitBytes / 4 * 3);
    }
    long maxTransactionBytes = deletesTree ? limitBytes / TREE_LIMIT_DIVISOR : limitBytes;
    AbortReason sizeRefusal = deletesTree ? AbortReason.OVERLOADED : AbortReason.DELETE_TOO_LARGE;
    if (heapBytes > maxTransactionBytes || pending.getWrittenBytes() > MAX_ENTRY_BYTES) {
      return new Evaluation.Refused(sizeRefusal);
    }
    if (commitsAlone && !pending.tryReserveMemory()) {
      return new Evaluation.NeedsMemory();
    }
    pending.commitShareAge = request.age();
    return switch (shares.resizeShareByAge(
        leadership.getPartitionId(),
        request.id(),
        deletesTree ? null : request.age(),
        heapBytes,
        maxTransactionBytes,
        limitBytes,
        leadership.getMonotonicMillis())) {
      case GRANTED -> null;
      case EXCEEDS_TOTAL_LIMIT -> new Evaluation.Refused(AbortReason.OVERLOADED);
      case EXCEEDS_TRANSACTION_LIMIT -> new Evaluation.Refused(sizeRefusal);
    };
  }

  /** Must follow when the attempt {@code id} has dropped its rows, or has ended. */
  void releaseShare(TransactionId id, PendingMutation pending) {
    if (pending.commitShareAge != null) {
      pending.commitShareAge = null;
      shares.releaseShare(leadership.getPartitionId(), id);
    }
  }

  /** Must precede {@link #releaseShare} if the attempt has committed. */
  void recordCommit(PendingMutation pending) {
    if (pending.commitShareAge != null) {
      shares.endPriority(pending.commitShareAge);
    }
  }

  void close() {
    shares.releasePartition(leadership.getPartitionId());
  }

  /**
   * The smallest node may have or get a replica of the partition. The same heap must hold the rows
   * of its own clients, and the entries of the other nodes' leaders, which it cannot refuse.
   */
  private long computeLimitBytes() {
    long budgetBytes =
        Math.min(
            leadership.context.loop().getMemoryBudget().getCapacityBytes(),
            minBudgetBytes.getAsLong());
    return budgetBytes / 2 + BASE_LIMIT_BYTES;
  }
}
