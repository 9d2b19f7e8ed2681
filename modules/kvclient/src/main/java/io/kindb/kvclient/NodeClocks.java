package io.kindb.kvclient;

import io.kindb.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * By node id, the highest clock that the node has reported to one event loop. Every later vote of
 * that node has a higher timestamp, so a vote up to it precedes every later statement (I6).
 */
public final class NodeClocks {
  /** Limits the cost of copies in a large cluster. */
  private static final int COPIED_CLOCKS_PER_MILLI = 64;

  private final EventLoop loop;
  private final Int2LongOpenHashMap clocks = new Int2LongOpenHashMap();
  private Int2LongMap copy = new Int2LongOpenHashMap(0);
  private long nextCopyMillis = Long.MIN_VALUE;

  NodeClocks(EventLoop loop) {
    this.loop = loop;
  }

  void recordClock(int nodeId, long clock) {
    if (clock > clocks.get(nodeId)) {
      clocks.put(nodeId, clock);
    }
  }

  /** Returns a map that never changes, and may lack the latest reports. */
  public Int2LongMap getRecentCopy() {
    return loop.getMonotonicMillis() < nextCopyMillis ? copy : createCopy();
  }

  /** Returns a map that never changes. */
  public Int2LongMap createCopy() {
    copy = clocks.clone();
    nextCopyMillis = loop.getMonotonicMillis() + 1 + clocks.size() / COPIED_CLOCKS_PER_MILLI;
    return copy;
  }
}
