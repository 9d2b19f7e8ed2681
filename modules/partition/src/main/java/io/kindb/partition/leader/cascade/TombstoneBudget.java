package io.kindb.partition.leader.cascade;

import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bounds the heap of the tombstones that the leaders of one event loop drive. No step waits for it:
 * a tombstone that does not fit is spilled, and a delete whose roots do not fit is refused before
 * it commits.
 */
public final class TombstoneBudget {
  /** The estimated bytes of some tombstones. */
  static final class Pool {
    private final Map<TransactionId, Long> bytesByCascadeId = new HashMap<>();
    private long totalBytes;

    /** A negative {@code byteCount} releases memory. */
    void addBytes(TransactionId cascadeId, long byteCount) {
      totalBytes += byteCount;
      if (bytesByCascadeId.merge(cascadeId, byteCount, Long::sum) == 0) {
        bytesByCascadeId.remove(cascadeId);
      }
    }

    private long getBytes(TransactionId cascadeId) {
      return bytesByCascadeId.getOrDefault(cascadeId, 0L);
    }
  }

  /** A tombstone's objects on its leader, with its driver's and those of its creator step. */
  private static final int OVERHEAD_BYTES = 1_400;

  private static final int OVERHEAD_BYTES_PER_RANGE = 200;

  /** The loaded tombstones have this fraction of the limit of the other pools. */
  private static final int LOADED_POOL_DIVISOR = 2;

  /** Above this fraction of the limit, the tombstones that only wait are spilled. */
  private static final int WAITING_SHARE_DIVISOR = 4;

  /** Unlike the other limits, that of the roots delays clients. */
  private static final long MIN_ROOT_LIMIT_BYTES = 1 << 20;

  final Pool roots = new Pool();
  final Pool descendants = new Pool();

  /** The spilled tombstones that are being driven. */
  final Pool loaded = new Pool();

  private final EventLoop loop;
  private final CascadeThresholds thresholds;

  /** The oldest cascade is served first. */
  private final Map<TransactionId, ArrayDeque<SpillRunner>> waitersByCascadeId = new TreeMap<>();

  private boolean dispatchScheduled;

  public TombstoneBudget(EventLoop loop, CascadeThresholds thresholds) {
    this.loop = loop;
    this.thresholds = thresholds;
  }

  static long estimateBytes(Tombstone tombstone) {
    return OVERHEAD_BYTES
        + (long) OVERHEAD_BYTES_PER_RANGE * tombstone.childRanges().size()
        + tombstone.computeKeyBytes();
  }

  static long estimateBytes(List<Tombstone> tombstones) {
    return tombstones.stream().mapToLong(TombstoneBudget::estimateBytes).sum();
  }

  /** Forgets the waiters whose leadership has ended. */
  public void handleTick() {
    waitersByCascadeId.values().forEach(waiters -> waiters.removeIf(waiter -> !waiter.isActive()));
    scheduleDispatch();
  }

  /** Returns whether only small deletes may add roots. */
  public boolean isRootLimitReached() {
    return roots.totalBytes >= getRootLimitBytes();
  }

  /**
   * Returns whether a delete of about {@code rootCount} rows may commit. The largest running delete
   * does not count against a small one. Half as much again as the limit is reserved for small
   * deletes that reach no unavailable partition, so that stalled cascades do not block them.
   */
  public boolean admitsRoots(int rootCount, boolean reachesUnavailablePartition) {
    long limitBytes = getRootLimitBytes();
    return !isRootLimitReached()
        || (thresholds.isWithinReserve((long) rootCount * OVERHEAD_BYTES)
            && roots.totalBytes - Collections.max(roots.bytesByCascadeId.values())
                < limitBytes + (reachesUnavailablePartition ? 0 : limitBytes / 2));
  }

  private long getRootLimitBytes() {
    return Math.max(MIN_ROOT_LIMIT_BYTES, thresholds.memoryLimitBytes());
  }

  boolean admitsDescendant(TransactionId cascadeId) {
    return thresholds.hasMemory(descendants.totalBytes, descendants.getBytes(cascadeId));
  }

  /** Returns whether a descendant may stay in the heap while it waits for its overlaps. */
  boolean admitsOverlapWait(TransactionId cascadeId) {
    return descendants.totalBytes < thresholds.memoryLimitBytes() / WAITING_SHARE_DIVISOR
        || (thresholds.isWithinReserve(descendants.getBytes(cascadeId))
            && admitsDescendant(cascadeId));
  }

  /** Calls {@link SpillRunner#startRound} in a later task, when {@link #loaded} has memory. */
  void enqueueRound(TransactionId cascadeId, SpillRunner runner) {
    waitersByCascadeId.computeIfAbsent(cascadeId, _ -> new ArrayDeque<>()).add(runner);
    scheduleDispatch();
  }

  void scheduleDispatch() {
    if (!dispatchScheduled && !waitersByCascadeId.isEmpty()) {
      dispatchScheduled = true;
      loop.execute(this::dispatchRounds);
    }
  }

  private void dispatchRounds() {
    dispatchScheduled = false;
    for (var entry : List.copyOf(waitersByCascadeId.entrySet())) {
      ArrayDeque<SpillRunner> waiters = entry.getValue();
      while (!waiters.isEmpty()
          && thresholds.hasMemory(
              LOADED_POOL_DIVISOR * loaded.totalBytes,
              LOADED_POOL_DIVISOR * loaded.getBytes(entry.getKey()))) {
        waiters.remove().startRound();
      }
    }
    waitersByCascadeId.values().removeIf(ArrayDeque::isEmpty);
  }
}
