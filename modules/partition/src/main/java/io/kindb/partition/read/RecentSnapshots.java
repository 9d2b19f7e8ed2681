package io.kindb.partition.read;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The global snapshots that the partitions of one event loop may still have to pin. A barrier that
 * is open counts as a snapshot at any later timestamp.
 */
public final class RecentSnapshots {
  /** The barrier's snapshot will follow {@code openTimestamp}. */
  record Barrier(BooleanSupplier isOpen, long openTick, long openTimestamp) {}

  private final HistoryBudget budget;

  /** In the order of their opening. Some may have ended. */
  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();

  private long oldestTimestamp;
  private long newestTimestamp;
  private long lastSnapshotTick;

  RecentSnapshots(HistoryBudget budget) {
    this.budget = budget;
  }

  /** Must be called when a barrier opens, whose snapshot will follow {@code clockTimestamp}. */
  public void recordBarrier(BooleanSupplier isOpen, long clockTimestamp) {
    oldestTimestamp =
        hasSnapshotFrom(1) ? Math.min(oldestTimestamp, clockTimestamp) : clockTimestamp;
    barriers.add(new Barrier(isOpen, budget.getTick(), clockTimestamp));
  }

  /** Records that a barrier has chosen {@code timestamp} for a snapshot. */
  public void recordSnapshot(long timestamp) {
    oldestTimestamp = Math.min(oldestTimestamp, timestamp);
    newestTimestamp = Math.max(newestTimestamp, timestamp);
    lastSnapshotTick = budget.getTick();
  }

  /**
   * Records the snapshots of a partition's previous leader, which may have any earlier timestamp.
   */
  void recordInheritedSnapshots(long inheritedNewestTimestamp) {
    recordSnapshot(inheritedNewestTimestamp);
    oldestTimestamp = 0;
  }

  /** Returns at most the timestamp of every recent snapshot. */
  long getOldestTimestamp() {
    return oldestTimestamp;
  }

  long getNewestTimestamp() {
    return newestTimestamp;
  }

  boolean hasSnapshotFrom(long timestamp) {
    return findOldestOpenBarrier() != null
        || (newestTimestamp >= timestamp && !budget.hasExpired(lastSnapshotTick));
  }

  @Nullable Barrier findOldestOpenBarrier() {
    while (!barriers.isEmpty() && !barriers.getFirst().isOpen.getAsBoolean()) {
      barriers.removeFirst();
    }
    return barriers.peekFirst();
  }
}
