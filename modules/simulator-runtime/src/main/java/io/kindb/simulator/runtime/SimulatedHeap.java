package io.kindb.simulator.runtime;

import io.kindb.runtime.Heap;

/** A heap of 100 MiB whose usage a test sets. */
public final class SimulatedHeap implements Heap {
  private static final long MAX_BYTES = 100 << 20;

  private long liveBytes;
  private long garbageBytes;

  public void setUsage(int livePercent, int garbagePercent) {
    liveBytes = MAX_BYTES * livePercent / 100;
    garbageBytes = MAX_BYTES * garbagePercent / 100;
  }

  @Override
  public long getMaxBytes() {
    return MAX_BYTES;
  }

  @Override
  public long getRetainedBytes() {
    return liveBytes + garbageBytes;
  }

  @Override
  public long measureLiveBytes() {
    garbageBytes = 0;
    return liveBytes;
  }
}
