package io.kindb.partition.read;

import java.util.ArrayDeque;

/**
 * Bounds the age and the total size of the before-images of one event loop, evicting the oldest.
 */
public final class HistoryBudget {
  private record Retained(VersionHistory history, Change change, long tick) {}

  private static final int OVERHEAD_BYTES = 160;

  private final ArrayDeque<Retained> queue = new ArrayDeque<>();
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
    while (!queue.isEmpty() && tick - queue.getFirst().tick > retentionTicks) {
      evictOldest();
    }
  }

  /** Returns the number of retention periods that have passed. */
  long getPeriod() {
    return tick / retentionTicks;
  }

  void retain(VersionHistory history, Change change) {
    queue.add(new Retained(history, change, tick));
    usedBytes += computeSizeBytes(change);
    while (usedBytes > capacityBytes) {
      evictOldest();
    }
  }

  private void evictOldest() {
    Retained oldest = queue.remove();
    usedBytes -= computeSizeBytes(oldest.change);
    oldest.history.evict(oldest.change);
  }

  private static int computeSizeBytes(Change change) {
    return OVERHEAD_BYTES + change.key.length + change.previousValue.length;
  }
}
