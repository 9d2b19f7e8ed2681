package io.kindb.partition;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The size of the change logs of each event loop of a node. Thread-safe. */
public final class ChangeLogSizes {
  private final AtomicLongArray bytesByLoopIndex;

  public ChangeLogSizes(int loopCount) {
    bytesByLoopIndex = new AtomicLongArray(loopCount);
  }

  /** Records the size of one loop, and returns that of the node. */
  long updateSize(int loopIndex, long byteCount) {
    bytesByLoopIndex.set(loopIndex, byteCount);
    return IntStream.range(0, bytesByLoopIndex.length()).mapToLong(bytesByLoopIndex::get).sum();
  }
}
