package io.kindb.partition.leader.commit;

import io.kindb.partition.protocol.ParticipantLists;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PartitionState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which large prepared transactions get one event loop's part of {@link
 * MemoryClass#PREPARED}. They cannot wait for it, since they hold memory on other nodes meanwhile.
 * It counts followers as well as leaders, because a node replicates the writes of every gateway.
 *
 * <p>Invariant: only one transaction, the <em>exempt</em> one, is admitted beyond the capacity, and
 * only while the others fit. So any that {@link CommitMemory} admits can commit. The exemption goes
 * to the oldest transaction that did not fit and outlasts its retries, so large transactions cannot
 * starve each other. Leaders on other nodes admit concurrently, so usage can reach the capacity
 * times the replication factor.
 */
public final class PreparedBudget {
  private record ShareKey(PartitionState replicaState, TransactionId id) {}

  /** A transaction below this size, extrapolated to all its participants, is never counted. */
  private static final long MIN_COUNTED_BYTES = 256 << 10;

  /** A leader holds a small transaction as objects, and a larger one encoded. */
  private static final int MAX_DECODED_KEY_COUNT = 32;

  private static final long HEAP_BYTES_PER_DECODED_KEY = 150;
  private static final long HEAP_BYTES_PER_ENCODED_KEY = 30;

  /** The exemption of a transaction that has stopped retrying ends after this time. */
  private static final long EXEMPTION_MILLIS = 3_000;

  private final MemoryReservation reservation;
  private final long capacityBytes;
  private final Map<ShareKey, Long> bytesByShare = new LinkedHashMap<>();
  private final Map<TransactionId, Long> bytesById = new HashMap<>();
  private long usedBytes;
  private @Nullable TransactionId exemptAge;
  private @Nullable TransactionId exemptId;
  private long exemptionEndMillis;

  public PreparedBudget(MemoryBudget budget, int loopCount) {
    reservation = budget.createReservation(MemoryClass.PREPARED);
    capacityBytes = budget.getShareBytes(MemoryClass.PREPARED) / loopCount;
  }

  /** Follows the log of the replica that has {@code state}. */
  public void recordEffect(PartitionState state, Effect effect) {
    if (effect instanceof Effect.Prepare prepare) {
      addShare(state, prepare.id(), computeCountedBytes(prepare, 0));
    } else if (usedBytes > 0 && effect instanceof Effect.Resolve resolve) {
      removeShare(new ShareKey(state, resolve.id()));
      if (resolve.commitTimestamp() != PartitionRequest.Resolve.ABORT
          && resolve.id().equals(exemptId)) {
        exemptAge = null;
      }
    }
  }

  /**
   * Counts exactly the transactions of {@code state}, without the votes that were only proposed.
   */
  public void resetReplica(PartitionState state) {
    removeReplica(state);
    state.getPrepared().forEach(prepare -> recordEffect(state, prepare));
  }

  public boolean hasLargeTransaction() {
    return usedBytes > 0;
  }

  public void removeReplica(PartitionState state) {
    bytesByShare.keySet().stream()
        .filter(key -> key.replicaState.equals(state))
        .toList()
        .forEach(this::removeShare);
  }

  /**
   * Returns whether {@code prepare} belongs to a transaction that is large enough to be counted.
   */
  static boolean isCounted(Effect.Prepare prepare) {
    return computeCountedBytes(prepare, 0) > 0;
  }

  /**
   * Returns whether the leader may propose {@code prepare}, and counts it if so, with the {@code
   * beforeImageBytes} that only the leader holds.
   */
  boolean admitPrepare(
      PartitionState state, Effect.Prepare prepare, long beforeImageBytes, long nowMillis) {
    long sizeBytes = computeCountedBytes(prepare, beforeImageBytes);
    if (sizeBytes > 0 && usedBytes + sizeBytes > capacityBytes) {
      long otherBytes = usedBytes - bytesById.getOrDefault(prepare.id(), 0L);
      if (!claimExemption(prepare, nowMillis) || otherBytes > capacityBytes) {
        return false;
      }
    } else if (prepare.age().equals(exemptAge)) {
      exemptId = prepare.id();
    }
    addShare(state, prepare.id(), sizeBytes);
    return true;
  }

  private boolean claimExemption(Effect.Prepare prepare, long nowMillis) {
    if (exemptAge != null
        && nowMillis < exemptionEndMillis
        && exemptAge.compareTo(prepare.age()) < 0) {
      return false;
    }
    exemptAge = prepare.age();
    exemptId = prepare.id();
    exemptionEndMillis = nowMillis + EXEMPTION_MILLIS;
    return true;
  }

  private void addShare(PartitionState state, TransactionId id, long sizeBytes) {
    if (sizeBytes > 0 && bytesByShare.putIfAbsent(new ShareKey(state, id), sizeBytes) == null) {
      bytesById.merge(id, sizeBytes, Long::sum);
      usedBytes += sizeBytes;
      reservation.forceResize(usedBytes);
    }
  }

  private void removeShare(ShareKey key) {
    Long sizeBytes = bytesByShare.remove(key);
    if (sizeBytes != null) {
      bytesById.merge(
          key.id, -sizeBytes, (total, delta) -> total + delta == 0 ? null : total + delta);
      usedBytes -= sizeBytes;
      reservation.forceResize(usedBytes);
    }
  }

  private static long computeCountedBytes(Effect.Prepare prepare, long beforeImageBytes) {
    int keyCount = prepare.content().getKeyCount();
    long sizeBytes =
        beforeImageBytes
            + prepare.content().getDataBytes()
            + Math.max(
                HEAP_BYTES_PER_DECODED_KEY * Math.min(keyCount, MAX_DECODED_KEY_COUNT),
                HEAP_BYTES_PER_ENCODED_KEY * keyCount);
    int participantCount = ParticipantLists.getParticipantCount(prepare.participantIds());
    return sizeBytes * participantCount < MIN_COUNTED_BYTES ? 0 : sizeBytes;
  }
}
