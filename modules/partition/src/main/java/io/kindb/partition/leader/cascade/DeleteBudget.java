package io.kindb.partition.leader.cascade;

import io.kindb.partition.leader.TransactionShares;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of what a node's leaders derive from deletes of many rows: root tombstones and
 * removals of index entries. A gateway cannot count those, since it knows neither the children nor
 * always the values. All event loops of a node share one instance, because the rows of a delete may
 * be in one partition or in all. A delete holds its bytes until it aborts or its roots are
 * complete.
 */
public final class DeleteBudget {
  /** A delete below this size, extrapolated to all its participants, is not counted. */
  public static final long MIN_COUNTED_BYTES = 256 << 10;

  /** Half of the heap that is outside the {@link MemoryBudget}. */
  private static final long BASE_LIMIT_BYTES = 64 << 20;

  /** A root that waits for its driver, whose own memory has a window. */
  private static final int BYTES_PER_ROOT = 800;

  private static final int OVERHEAD_BYTES_PER_KEY = 48;

  /** A key is held in the mutation, the log entry, and the buffer that encodes it. */
  private static final int KEY_COPY_COUNT = 3;

  private final long limitBytes;
  private final TransactionShares shares = new TransactionShares();

  public DeleteBudget(MemoryBudget budget) {
    // The same heap may hold the delete's transaction, and after a failover a second copy of its
    // roots.
    long capacityBytes = budget.getCapacityBytes();
    limitBytes = Math.min(capacityBytes, capacityBytes / 4 + BASE_LIMIT_BYTES);
  }

  static long estimateBytes(byte[] key) {
    return OVERHEAD_BYTES_PER_KEY + (long) KEY_COPY_COUNT * key.length;
  }

  static long estimateBytes(Tombstone tombstone) {
    long byteCount = BYTES_PER_ROOT + estimateBytes(tombstone.rowKey());
    for (Tombstone.ChildRange range : tombstone.childRanges()) {
      byteCount += estimateBytes(range.prefix());
    }
    for (byte[] entryKey : tombstone.keptEntryKeys()) {
      byteCount += estimateBytes(entryKey);
    }
    return byteCount;
  }

  /** Sets the bytes of the attempt {@code id} in one partition. Returns null, or the refusal. */
  public @Nullable AbortReason resizeShare(int partitionId, TransactionId id, long byteCount) {
    return switch (shares.resizeShare(partitionId, id, byteCount, limitBytes, limitBytes)) {
      case GRANTED -> null;
      case EXCEEDS_TOTAL_LIMIT -> AbortReason.CASCADE_BACKLOG;
      case EXCEEDS_TRANSACTION_LIMIT -> AbortReason.DELETE_TOO_LARGE;
    };
  }

  public void releaseShare(int partitionId, TransactionId id) {
    shares.releaseShare(partitionId, id);
  }

  /** Releases the shares of a partition that this node no longer leads. */
  public void releasePartition(int partitionId) {
    shares.releasePartition(partitionId);
  }
}
