package io.kindb.partition.leader.cascade;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.StaleEntryStore;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.function.Consumer;

/** The leader's progress through its partition's replicated queue of stale entries. */
public final class StaleEntryQueue {
  /** Freeing less heap than this is not worth a log entry of its own for a while. */
  private static final int FORGET_BYTES = 16 << 10;

  private static final long FORGET_DELAY_MILLIS = 5_000;

  private final Leadership leadership;
  private final StaleEntryStore store;

  /** The elements at the head of the queue whose entries their partitions have removed. */
  private int removedCount;

  private long removedBytes;
  private long forgetDeadlineMillis;
  private boolean forgetting;

  public StaleEntryQueue(Leadership leadership) {
    this.leadership = leadership;
    store = leadership.state.getStaleEntries();
  }

  /**
   * Passes the entries of ordered indexes among the elements from {@code startIndex} to {@code
   * consumer}.
   */
  public void findOrderedEntries(int startIndex, Consumer<byte[]> consumer) {
    for (byte[] element : store.getElements().subList(startIndex, store.getElements().size())) {
      if (leadership.isOrderedEntry(element)) {
        consumer.accept(element);
      }
    }
  }

  /** Returns the heap of the elements whose entries have not been removed. */
  long getUnremovedBytes() {
    return leadership.isActive() ? store.getHeapBytes() - removedBytes : 0;
  }

  /** Returns the next elements, up to the one whose entry key reaches {@code maxBytes}. */
  List<byte[]> peekElements(long maxBytes) {
    List<byte[]> elements = store.getElements();
    int endIndex = removedCount;
    for (long byteCount = 0; endIndex < elements.size() && byteCount < maxBytes; endIndex++) {
      byteCount += StaleEntryStore.estimateLoadedBytes(elements.get(endIndex));
    }
    return List.copyOf(elements.subList(removedCount, endIndex));
  }

  /** Returns whether {@link #peekElements} would leave elements behind. */
  boolean exceedsBytes(long maxBytes) {
    return leadership.isActive()
        && removedCount + peekElements(maxBytes).size() < store.getElements().size();
  }

  Promise<List<byte[]>> readEntryKeys(List<byte[]> elements) {
    return leadership.storage.readWithoutBlocking(
        reader -> StaleEntryStore.readEntryKeys(reader, elements));
  }

  /** {@code elements} is the last result of {@link #peekElements}. */
  void markRemoved(List<byte[]> elements) {
    if (removedCount == 0) {
      forgetDeadlineMillis = leadership.getMonotonicMillis() + FORGET_DELAY_MILLIS;
    }
    removedCount += elements.size();
    removedBytes += elements.stream().mapToLong(StaleEntryStore::estimateHeapBytes).sum();
  }

  public void forgetIfDue() {
    int count = removedCount;
    long byteCount = removedBytes;
    if (count > 0
        && !forgetting
        && (byteCount >= FORGET_BYTES || leadership.getMonotonicMillis() >= forgetDeadlineMillis)) {
      forgetting = true;
      leadership.proposeLazily(
          new Effect.ForgetStaleEntries(count),
          () -> {
            forgetting = false;
            removedCount -= count;
            removedBytes -= byteCount;
          });
    }
  }
}
