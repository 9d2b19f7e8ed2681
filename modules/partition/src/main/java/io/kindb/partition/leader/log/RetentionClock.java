package io.kindb.partition.leader.log;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Tells which deletes are older than the retention, by both the wall clock and the monotonic one. A
 * forward step of the wall clock counts only when it has lasted for a whole retention. The time for
 * which the node was down is such a step, since it may be that of a wrong clock. Owned by one loop.
 */
public final class RetentionClock {
  /** Offsets that differ by less are merged. */
  private static final long TOLERANCE_MILLIS = 500;

  /** The wall clock was {@code millis} ahead of the monotonic one, last at {@code endMillis}. */
  private record Offset(long millis, long endMillis) {}

  private final NodeRuntime runtime;
  private final EventLoop loop;

  /** Ascending in both components, so the first is the least since any time up to its end. */
  private final ArrayDeque<Offset> offsets = new ArrayDeque<>();

  public RetentionClock(NodeRuntime runtime, EventLoop loop) {
    this.runtime = runtime;
    this.loop = loop;
    long restartMicros = runtime.getClock().getRestartTimestamp() >> HybridClock.LOGICAL_BITS;
    long nowMillis = loop.getMonotonicMillis();
    offsets.add(new Offset(TimeUnit.MICROSECONDS.toMillis(restartMicros) - nowMillis, nowMillis));
    handleTick();
  }

  public void handleTick() {
    long nowMillis = loop.getMonotonicMillis();
    long readMillis = TimeUnit.MICROSECONDS.toMillis(runtime.getWallClockMicros()) - nowMillis;
    long offsetMillis = readMillis;
    while (!offsets.isEmpty() && offsets.getLast().millis > readMillis - TOLERANCE_MILLIS) {
      offsetMillis = Math.min(offsetMillis, offsets.removeLast().millis);
    }
    offsets.add(new Offset(offsetMillis, nowMillis));
  }

  /** Returns the timestamp before which a delete has expired. */
  long computeExpiryTimestamp(long retentionSeconds) {
    long startMillis = loop.getMonotonicMillis() - TimeUnit.SECONDS.toMillis(retentionSeconds);
    // A full disk gives one partition a retention of 0, while the others keep theirs.
    while (retentionSeconds > 0
        && offsets.size() > 1
        && offsets.getFirst().endMillis < startMillis) {
      offsets.removeFirst();
    }
    Offset offset = retentionSeconds > 0 ? offsets.getFirst() : offsets.getLast();
    return TimeUnit.MILLISECONDS.toMicros(Math.max(0, startMillis + offset.millis))
        << HybridClock.LOGICAL_BITS;
  }
}
