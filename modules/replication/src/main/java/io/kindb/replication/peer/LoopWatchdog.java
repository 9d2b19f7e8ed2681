package io.kindb.replication.peer;

import io.kindb.runtime.EventLoop;
import io.kindb.storage.Storage;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Measures the delay of each event loop, and detects one that runs no tasks. Runs on loop 0. */
final class LoopWatchdog {
  static final int NO_LOOP = -1;

  private final List<EventLoop> loops;
  private final Storage storage;
  private final int timeoutTicks;
  private final List<LoopDelayMeter> delayMeters;

  /** For each loop, the ticks for which a probe has been waiting there, or zero if none is. */
  private final AtomicIntegerArray waitTicks;

  LoopWatchdog(List<EventLoop> loops, Storage storage, int timeoutTicks) {
    this.loops = loops;
    this.storage = storage;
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
    recordDelay(loops.getFirst(), timerDelayNanos);
    for (EventLoop loop : loops.subList(1, loops.size())) {
      int tickCount = waitTicks.getAndIncrement(loop.getIndex());
      if (tickCount == 0) {
        loop.execute(
            () -> {
              waitTicks.set(loop.getIndex(), 0);
              recordDelay(loop, loop.getMonotonicNanos() - startNanos);
            });
      } else if (tickCount >= timeoutTicks) {
        stalledIndex = loop.getIndex();
      }
    }
    return stalledIndex;
  }

  /** Called on {@code loop}. */
  private void recordDelay(EventLoop loop, long delayNanos) {
    delayMeters
        .get(loop.getIndex())
        .recordDelay(
            delayNanos,
            loop.getMonotonicNanos(),
            loop.getCpuTimeNanos(),
            storage.getSession(loop).getStatistics().readDelayNanos());
  }
}
