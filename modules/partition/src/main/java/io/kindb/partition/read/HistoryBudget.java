package io.kindb.partition.read;

import io.kindb.runtime.Promise;
import java.util.ArrayDeque;

/**
 * Bounds the age and the total size of the before-images of one event loop, evicting the oldest.
 */
public final class HistoryBudget {
  /** The size of a decoded change, apart from its key and value. */
  static final int OVERHEAD_BYTES = 160;

  /** A suspension lasts at most this many retention periods. */
  private static final int MAX_SUSPENSION_PERIOD_COUNT = 20;

  private record Suspension(long startTick, Promise<?> end) {}

  private final ArrayDeque<ChangeGroup> queue = new ArrayDeque<>();
  private final ArrayDeque<Suspension> suspensions = new ArrayDeque<>();
  private final RecentSnapshots snapshots = new RecentSnapshots(this);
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
    suspensions.removeIf(
        suspension ->
            suspension.end.isDone()
                || tick - suspension.startTick > MAX_SUSPENSION_PERIOD_COUNT * retentionTicks);
    while (!queue.isEmpty() && hasExpired(queue.getFirst().tick)) {
      evictOldest();
    }
  }

  /** Lets nothing expire that is unexpired now, until {@code end} completes. */
  public void suspendExpiry(Promise<?> end) {
    suspensions.add(new Suspension(tick, end));
  }

  public RecentSnapshots getSnapshots() {
    return snapshots;
  }

  long getRetentionTicks() {
    return retentionTicks;
  }

  long getTick() {
    return tick;
  }

  boolean hasExpired(long startTick) {
    long expiryTick = suspensions.isEmpty() ? tick : suspensions.getFirst().startTick;
    return expiryTick - startTick > retentionTicks;
  }

  /** Returns whether {@code byteCount} is more than one commit may record. */
  boolean exceedsCommitLimit(long byteCount) {
    return byteCount > capacityBytes / 2;
  }

  /** Returns whether unexpired changes may soon be evicted, once {@code byteCount} is added. */
  boolean isUnderPressure(long byteCount) {
    return exceedsCommitLimit(usedBytes + byteCount);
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
      queue.getFirst().history.prepareEviction(queue.getFirst());
      evictOldest();
    }
  }

  private void evictOldest() {
    ChangeGroup oldest = queue.remove();
    usedBytes -= oldest.sizeBytes;
    oldest.history.evict(oldest);
  }
}
