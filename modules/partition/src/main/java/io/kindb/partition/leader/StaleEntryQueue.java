package io.kindb.partition.leader;

import io.kindb.partition.state.Effect;
import java.util.List;

/** The leader's progress through its partition's replicated queue of stale entries. */
public final class StaleEntryQueue {
  /** Forgetting fewer entries than this is not worth a log entry of its own for a while. */
  private static final int FORGET_COUNT = 256;

  private static final long FORGET_DELAY_MILLIS = 5_000;

  private final Leadership leadership;

  /** The entries at the head of the queue that have been removed from their partitions. */
  private int removedCount;

  private long forgetDeadlineMillis;
  private boolean forgetting;

  StaleEntryQueue(Leadership leadership) {
    this.leadership = leadership;
  }

  int getUnremovedCount() {
    return leadership.state.getStaleEntryKeys().size() - removedCount;
  }

  /** Returns the next entries to remove. The view is valid until the state changes. */
  List<byte[]> peekEntries(int maxCount) {
    return leadership
        .state
        .getStaleEntryKeys()
        .subList(removedCount, removedCount + Math.min(maxCount, getUnremovedCount()));
  }

  void markRemoved(int count) {
    if (removedCount == 0) {
      forgetDeadlineMillis = leadership.getMonotonicMillis() + FORGET_DELAY_MILLIS;
    }
    removedCount += count;
  }

  void forgetIfDue() {
    int count = removedCount;
    if (count > 0
        && !forgetting
        && (count >= FORGET_COUNT || leadership.getMonotonicMillis() >= forgetDeadlineMillis)) {
      forgetting = true;
      leadership.proposeLazily(
          new Effect.ForgetStaleEntries(count),
          () -> {
            forgetting = false;
            removedCount -= count;
          });
    }
  }
}
