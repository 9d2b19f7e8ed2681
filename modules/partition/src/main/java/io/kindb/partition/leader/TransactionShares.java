package io.kindb.partition.leader;

import io.kindb.partition.protocol.TransactionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that commit attempts hold in the partitions that a node leads. Thread-safe: all event
 * loops of a node share an instance, because the rows of an attempt may be in one partition or in
 * all.
 */
public final class TransactionShares {
  /** Whether a share has its new size, and otherwise which limit it would exceed. */
  public enum Result {
    GRANTED,
    EXCEEDS_TOTAL_LIMIT,
    EXCEEDS_TRANSACTION_LIMIT
  }

  /** The priority of a transaction that has stopped retrying ends after this time. */
  private static final long PRIORITY_MILLIS = 3_000;

  /** The size of the transaction with priority is unknown, so younger ones keep this fraction. */
  private static final int YOUNGER_LIMIT_DIVISOR = 8;

  private final Map<Integer, Map<TransactionId, Long>> sharesByPartitionId = new HashMap<>();
  private final Map<TransactionId, Long> bytesById = new HashMap<>();
  private long usedBytes;
  private @Nullable TransactionId priorityAge;
  private long priorityEndMillis;

  /** Sets the bytes of the attempt {@code id} in one partition, unless they exceed a limit. */
  public synchronized Result resizeShare(
      int partitionId,
      TransactionId id,
      long byteCount,
      long maxTransactionBytes,
      long maxTotalBytes) {
    Map<TransactionId, Long> shares =
        sharesByPartitionId.computeIfAbsent(partitionId, _ -> new HashMap<>());
    long addedBytes = byteCount - shares.getOrDefault(id, 0L);
    if (bytesById.getOrDefault(id, 0L) + addedBytes > maxTransactionBytes) {
      return Result.EXCEEDS_TRANSACTION_LIMIT;
    }
    if (usedBytes + addedBytes > maxTotalBytes) {
      return Result.EXCEEDS_TOTAL_LIMIT;
    }
    shares.put(id, byteCount);
    addBytes(id, addedBytes);
    return Result.GRANTED;
  }

  /**
   * As {@link #resizeShare}. The oldest transaction that was refused beside others has priority
   * until {@link #endPriority}, so two that fit only alone cannot starve each other.
   *
   * @param age null for an attempt that is not repeated, and so claims no priority
   */
  public synchronized Result resizeShareByAge(
      int partitionId,
      TransactionId id,
      @Nullable TransactionId age,
      long byteCount,
      long maxTransactionBytes,
      long maxTotalBytes,
      long nowMillis) {
    boolean yieldsPriority =
        priorityAge != null
            && nowMillis < priorityEndMillis
            && (age == null || priorityAge.compareTo(age) < 0);
    long totalBytes = yieldsPriority ? maxTotalBytes / YOUNGER_LIMIT_DIVISOR : maxTotalBytes;
    Result result = resizeShare(partitionId, id, byteCount, maxTransactionBytes, totalBytes);
    if (age != null
        && !yieldsPriority
        && (result == Result.EXCEEDS_TOTAL_LIMIT || age.equals(priorityAge))) {
      priorityAge = result == Result.EXCEEDS_TRANSACTION_LIMIT ? null : age;
      priorityEndMillis = nowMillis + PRIORITY_MILLIS;
    }
    return result;
  }

  public synchronized void endPriority(TransactionId age) {
    if (age.equals(priorityAge)) {
      priorityAge = null;
    }
  }

  public synchronized void releaseShare(int partitionId, TransactionId id) {
    Map<TransactionId, Long> shares = sharesByPartitionId.get(partitionId);
    Long byteCount = shares == null ? null : shares.remove(id);
    if (byteCount != null) {
      addBytes(id, -byteCount);
    }
  }

  /** Releases the shares of a partition that this node no longer leads. */
  public synchronized void releasePartition(int partitionId) {
    for (TransactionId id :
        List.copyOf(sharesByPartitionId.getOrDefault(partitionId, Map.of()).keySet())) {
      releaseShare(partitionId, id);
    }
  }

  private void addBytes(TransactionId id, long byteCount) {
    usedBytes += byteCount;
    if (bytesById.merge(id, byteCount, Long::sum) == 0) {
      bytesById.remove(id);
    }
  }
}
