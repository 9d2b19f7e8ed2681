package io.kindb.partition.read;

import java.util.ArrayDeque;

/**
 * Bounds the age and the total size of the before-images of one event loop, evicting the oldest.
 */
public final class HistoryBudget {
  /** The size of a decoded change, apart from its key and value. */
  static final int OVERHEAD_BYTES = 160;

  private final ArrayDeque<ChangeGroup> queue = new ArrayDeque<>();
  private final long capacityBytes;
  private final long retentionTicks;
  private long usedBytes;
  private long tick;

  public HistoryBudget(long capacityBytes, long retentionTicks) {
    this.capacityBytes = capacityBytes;
    this.retentionTicks = retentionTicks;
  }

  public void advanceTick() {
    tick++;
    while (!queue.isEmpty() && hasExpired(queue.getFirst().tick)) {
      evictOldest();
    }
  }

  long getTick() {
    return tick;
  }

  boolean hasExpired(long startTick) {
    return tick - startTick > retentionTicks;
  }

  /** Returns the number of retention periods that have passed. */
  long getPeriod() {
    return tick / retentionTicks;
  }

  ChangeGroup createGroup(
      VersionHistory history,
      long commitTimestamp,
      long maxTimestamp,
      long startTick,
      int firstSizeBytes) {
    queue.add(new ChangeGroup(history, commitTimestamp, maxTimestamp, startTick, firstSizeBytes));
    return queue.getLast();
  }

  /** Accounts for a change of {@code sizeBytes} that was added to {@code group}. */
  void retain(ChangeGroup group, int sizeBytes) {
    group.sizeBytes += OVERHEAD_BYTES + sizeBytes;
    usedBytes += OVERHEAD_BYTES + sizeBytes;
    while (usedBytes > capacityBytes) {
      evictOldest();
    }
  }

  private void evictOldest() {
    ChangeGroup oldest = queue.remove();
    usedBytes -= oldest.sizeBytes;
    oldest.history.evict(oldest);
  }
}
