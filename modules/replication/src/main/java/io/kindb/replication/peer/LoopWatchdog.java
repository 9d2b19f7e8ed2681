package io.kindb.replication.peer;

import io.kindb.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Detects an event loop that runs no tasks, from the ticks of another loop. */
final class LoopWatchdog {
  static final int NO_LOOP = -1;

  private final List<EventLoop> loops;
  private final int timeoutTicks;

  /** For each loop, the ticks for which a probe has been waiting there, or zero if none is. */
  private final AtomicIntegerArray waitTicks;

  LoopWatchdog(List<EventLoop> loops, int timeoutTicks) {
    this.loops = loops;
    this.timeoutTicks = timeoutTicks;
    waitTicks = new AtomicIntegerArray(loops.size());
  }

  /** Probes every loop. Returns the index of one that exceeds the timeout, or {@link #NO_LOOP}. */
  int findStalledLoopIndex() {
    int stalledIndex = NO_LOOP;
    for (EventLoop loop : loops) {
      int tickCount = waitTicks.getAndIncrement(loop.getIndex());
      if (tickCount == 0) {
        loop.execute(() -> waitTicks.set(loop.getIndex(), 0));
      } else if (tickCount >= timeoutTicks) {
        stalledIndex = loop.getIndex();
      }
    }
    return stalledIndex;
  }
}
