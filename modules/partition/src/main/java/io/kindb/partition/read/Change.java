package io.kindb.partition.read;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** One committed change of a key, with the value that it replaced. */
final class Change {
  /** The vote timestamp of a change that never makes a read uncertain. */
  static final long NEVER_UNCERTAIN = Long.MAX_VALUE;

  final byte[] key;
  final byte[] previousValue;
  final long commitTimestamp;
  final long voteTimestamp;

  /** The tick of the {@link HistoryBudget} at which the retention period began. */
  final long tick;

  /** The adjacent changes of the same key. */
  @Nullable Change older;

  @Nullable Change newer;

  /** The number of pinned and retained states with this object. Only the event loop uses it. */
  private int pinCount;

  private @Nullable Change pinnedCopy;

  Change(byte[] key, byte[] previousValue, long commitTimestamp, long voteTimestamp, long tick) {
    this.tick = tick;
    this.key = key;
    this.previousValue = previousValue;
    this.commitTimestamp = commitTimestamp;
    this.voteTimestamp = voteTimestamp;
  }

  /** Counts a reference to each pinned copy, and returns the heap of those that had none. */
  static long retainAll(Collection<Change> pinnedCopies) {
    long byteCount = 0;
    for (Change change : pinnedCopies) {
      byteCount += change.pinCount++ == 0 ? change.estimateHeapBytes() : 0;
    }
    return byteCount;
  }

  /** Reverts {@link #retainAll}, and returns the heap of the copies that have no reference left. */
  static long releaseAll(Collection<Change> pinnedCopies) {
    long byteCount = 0;
    for (Change change : pinnedCopies) {
      byteCount += --change.pinCount == 0 ? change.estimateHeapBytes() : 0;
    }
    return byteCount;
  }

  private long estimateHeapBytes() {
    return (long) HistoryBudget.OVERHEAD_BYTES + key.length + previousValue.length;
  }

  /** Returns the copy that all pins share. It retains no adjacent change. */
  Change getPinnedCopy() {
    if (pinnedCopy == null) {
      pinnedCopy = new Change(key, previousValue, commitTimestamp, NEVER_UNCERTAIN, tick);
    }
    return pinnedCopy;
  }

  /** Returns the first change of this key after {@code timestamp}, which this one must be after. */
  Change findFirstAfter(long timestamp) {
    Change first = this;
    while (first.older != null && first.older.commitTimestamp > timestamp) {
      first = first.older;
    }
    return first;
  }
}
