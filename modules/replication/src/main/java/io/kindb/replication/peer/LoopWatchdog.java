package io.kindb.replication.peer;

import io.kindb.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Measures the delay of each event loop, and detects one that runs no tasks. Runs on loop 0. */
final class LoopWatchdog {
  static final int NO_LOOP = -1;

  private final List<EventLoop> loops;
  private final int timeoutTicks;
  private final List<LoopDelayMeter> delayMeters;

  /** For each loop, the ticks for which a probe has been waiting there, or zero if none is. */
  private final AtomicIntegerArray waitTicks;

  LoopWatchdog(List<EventLoop> loops, int timeoutTicks) {
    this.loops = loops;
    this.timeoutTicks = timeoutTicks;
    delayMeters = loops.stream().map(_ -> new LoopDelayMeter()).toList();
    waitTicks = new AtomicIntegerArray(loops.size());
  }

  /** Returns the mean delay of the slowest loop. */
  LoopDelay getLoopDelay() {
    return delayMeters.stream()
        .map(LoopDelayMeter::getMeanDelay)
        .reduce(LoopDelay.NONE, LoopDelay::mergeMaximum);
  }

  /**
   * Probes every loop. Returns the index of one that exceeds the timeout, or {@link #NO_LOOP}.
   *
   * @param timerDelayNanos the time by which loop 0 makes this call late
   */
  int findStalledLoopIndex(long timerDelayNanos) {
    long startNanos = loops.getFirst().getMonotonicNanos();
    int stalledIndex = NO_LOOP;
    for (EventLoop loop : loops) {
      int tickCount = waitTicks.getAndIncrement(loop.getIndex());
      if (tickCount == 0) {
        loop.execute(
            () -> {
              waitTicks.set(loop.getIndex(), 0);
              long nowNanos = loop.getMonotonicNanos();
              long delayNanos = loop.getIndex() == 0 ? timerDelayNanos : nowNanos - startNanos;
              delayMeters
                  .get(loop.getIndex())
                  .recordDelay(delayNanos, nowNanos, loop.getCpuTimeNanos());
            });
      } else if (tickCount >= timeoutTicks) {
        stalledIndex = loop.getIndex();
      }
    }
    return stalledIndex;
  }
}
