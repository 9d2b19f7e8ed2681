package io.kindb.replication.snapshot;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Paces the blocking work of one node's catch-ups: reading old WAL entries, and reading and
 * installing snapshots.
 *
 * <p>While the node serves clients, that work gets half of one worker's time for each event loop.
 * Its duration includes the waits for the disk, a processor and the loop, so the rate falls when
 * clients need any of them. The loops share one budget, since a few large replicas are unevenly
 * distributed among them. Thread-safe. See journal/design/catch-up.md.
 */
public final class CatchUpThrottle {
  // The rates are for each event loop of the node.
  private static final long IDLE_BYTES_PER_SECOND = 256 << 20;
  private static final long MAX_BUSY_BYTES_PER_SECOND = 32 << 20;

  /** Three senders of three loops then still replace a node of 32 GB in ten minutes. */
  private static final long MIN_BUSY_BYTES_PER_SECOND = 8 << 20;

  private static final int INTERVAL_PER_WORK_DURATION = 2;

  /** Work up to this cost is not delayed, so a member that is just behind catches up at once. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final int loopCount;

  /** The time at which the cost of all work so far has elapsed. */
  private final AtomicLong resumeNanos = new AtomicLong(Long.MIN_VALUE);

  public CatchUpThrottle(int loopCount) {
    this.loopCount = loopCount;
  }

  /**
   * Runs {@code work} on a worker, and delays its result on {@code loop} by its cost.
   *
   * @param byteCounter returns the number of bytes that a result has taken to read or write
   */
  public <T> Promise<T> executeBlocking(
      EventLoop loop, Supplier<T> work, ToLongFunction<T> byteCounter) {
    return executeBlocking(loop, work, byteCounter, INTERVAL_PER_WORK_DURATION);
  }

  /**
   * As {@link #executeBlocking}, for a copy that mostly waits for its own syncs. Only the limit on
   * bytes delays it.
   */
  public <T> Promise<T> executeCopy(
      EventLoop loop, Supplier<T> work, ToLongFunction<T> byteCounter) {
    return executeBlocking(loop, work, byteCounter, /* intervalPerDuration= */ 1);
  }

  private <T> Promise<T> executeBlocking(
      EventLoop loop, Supplier<T> work, ToLongFunction<T> byteCounter, int intervalPerDuration) {
    long startNanos = loop.getMonotonicNanos();
    return loop.executeBlocking(work)
        .then(
            result ->
                chargeWork(loop, startNanos, byteCounter.applyAsLong(result), intervalPerDuration)
                    .map(_ -> result));
  }

  private Promise<Unit> chargeWork(
      EventLoop loop, long startNanos, long byteCount, int intervalPerDuration) {
    long nowNanos = loop.getMonotonicNanos();
    long byteNanos = TimeUnit.SECONDS.toNanos(byteCount);
    long costNanos =
        loop.getScheduler().isServingClients()
            ? Math.clamp(
                intervalPerDuration * (nowNanos - startNanos),
                byteNanos / MAX_BUSY_BYTES_PER_SECOND,
                byteNanos / MIN_BUSY_BYTES_PER_SECOND)
            : byteNanos / IDLE_BYTES_PER_SECOND;
    // A very large entry must not make the recipients of the snapshots behind it time out.
    long maxResumeNanos =
        nowNanos + TimeUnit.MILLISECONDS.toNanos(SnapshotSender.STEP_TIMEOUT_MILLIS / 4);
    long endNanos =
        resumeNanos.updateAndGet(
            previousNanos ->
                Math.min(
                    maxResumeNanos,
                    Math.max(previousNanos, startNanos - BURST_NANOS) + costNanos / loopCount));
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(endNanos - nowNanos);
    return byteCount > 0 && delayMillis > 0 ? loop.sleep(delayMillis) : Promise.done();
  }
}
