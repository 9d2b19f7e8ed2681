package io.kindb.partition.leader.commit;

import io.kindb.partition.leader.TransactionShares;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.ParticipantLists;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.MemoryBudget;

/**
 * Bounds the heap of the decoded prepares that a node's leaders hold while they wait for locks or
 * memory, and during their evaluation. Each gateway limits only its own transactions, and all may
 * address one leader. All event loops of a node share one instance.
 *
 * <p>Invariant: the limit refuses a transaction only beside others.
 */
public final class PrepareRequestBudget {
  /** A prepare below this size, extrapolated to all its participants, is not counted. */
  private static final long MIN_COUNTED_BYTES = 256 << 10;

  private static final long BASE_LIMIT_BYTES = 16 << 20;

  /** The objects of a condition or write, the header of its key, and its lock. */
  private static final int OVERHEAD_BYTES_PER_ITEM = 64;

  private final long limitBytes;
  private final TransactionShares shares = new TransactionShares();

  public PrepareRequestBudget(MemoryBudget budget) {
    limitBytes = budget.getCapacityBytes() / 4 + BASE_LIMIT_BYTES;
  }

  /** Returns the heap of {@code request}, or 0 if it needs no share. */
  static long estimateCountedBytes(PartitionRequest.Prepare request) {
    long byteCount = 0;
    for (Condition condition : request.conditions()) {
      byteCount += OVERHEAD_BYTES_PER_ITEM + condition.key().length;
    }
    for (Write write : request.writes()) {
      byteCount += OVERHEAD_BYTES_PER_ITEM + write.key().length;
      byteCount += write instanceof Write.PutRow put ? put.payload().length : 0;
    }
    int participantCount = ParticipantLists.getParticipantCount(request.participantIds());
    return byteCount * participantCount < MIN_COUNTED_BYTES ? 0 : byteCount;
  }

  /** What one transaction needs beyond the limit is not counted, since its gateway bounds that. */
  boolean tryReserveShare(
      int partitionId, PartitionRequest.Prepare request, long byteCount, long nowMillis) {
    return shares.resizeShareByAge(
            partitionId,
            request.id(),
            request.age(),
            Math.min(byteCount, limitBytes),
            limitBytes,
            limitBytes,
            nowMillis)
        != TransactionShares.Result.EXCEEDS_TOTAL_LIMIT;
  }

  void releaseShare(int partitionId, TransactionId id) {
    shares.releaseShare(partitionId, id);
  }

  /** Must follow the commit of the transaction of {@code age}. */
  void endPriority(TransactionId age) {
    shares.endPriority(age);
  }

  void releasePartition(int partitionId) {
    shares.releasePartition(partitionId);
  }
}
