package io.kindb.partition.protocol;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionResponse.Page;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges pages of one range in different partitions. The result has at most {@code limit} keys, and
 * ends where the first unfinished page does.
 */
public final class PageMerger {
  private final Comparator<byte[]> order;
  private final int limit;
  private final TreeMap<byte[], byte @Nullable []> valuesByKey;

  /** Null unless the range may have keys after this one that the result lacks. */
  private byte @Nullable [] lastKey;

  public PageMerger(boolean descending, int limit) {
    order = descending ? Keys.LOGICAL_ORDER.reversed() : Keys.LOGICAL_ORDER;
    this.limit = limit;
    valuesByKey = new TreeMap<>(order);
  }

  public void addPage(Page page) {
    for (int index = 0;
        index < page.keys().size() && !excludesKey(page.keys().get(index));
        index++) {
      valuesByKey.put(page.keys().get(index), page.values().get(index));
      if (valuesByKey.size() > limit) {
        valuesByKey.pollLastEntry();
      }
      if (valuesByKey.size() == limit) {
        lastKey = valuesByKey.lastKey();
      }
    }
    if (page.hasMore() && !excludesKey(page.keys().getLast())) {
      lastKey = page.keys().getLast();
      valuesByKey.tailMap(lastKey, false).clear();
    }
  }

  /** Returns whether the result ends before {@code key}, whatever pages are still added. */
  public boolean excludesKey(byte[] key) {
    return lastKey != null && order.compare(key, lastKey) > 0;
  }

  public boolean hasMore() {
    return lastKey != null;
  }

  public Page createPage(long timestamp) {
    return new Page(
        timestamp,
        /* observedClock= */ 0,
        new ArrayList<>(valuesByKey.keySet()),
        new ArrayList<>(valuesByKey.values()),
        hasMore());
  }
}
