package io.kindb.replication.snapshot;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Paces the blocking work of one event loop's catch-ups: reading old WAL entries, and reading and
 * installing snapshots.
 *
 * <p>While the loop serves clients, that work gets a third of the time. Its duration includes the
 * waits for the disk, a processor and the loop, so the rate falls when clients need any of them.
 * See journal/design/catch-up.md.
 */
public final class CatchUpThrottle {
  private static final long IDLE_BYTES_PER_SECOND = 256 << 20;
  private static final long MAX_BUSY_BYTES_PER_SECOND = 32 << 20;

  /** A repair must also finish under overload. */
  private static final long MIN_BUSY_BYTES_PER_SECOND = 4 << 20;

  private static final int INTERVAL_PER_WORK_DURATION = 3;

  /** Work up to this cost is not delayed, so a member that is just behind catches up at once. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EventLoop loop;

  /** The time at which the cost of all work so far has elapsed. */
  private long resumeNanos = Long.MIN_VALUE;

  public CatchUpThrottle(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Runs {@code work} on a worker, and delays its result by its cost.
   *
   * @param byteCounter returns the number of bytes that a result has taken to read or write
   */
  public <T> Promise<T> executeBlocking(Supplier<T> work, ToLongFunction<T> byteCounter) {
    return executeBlocking(work, byteCounter, INTERVAL_PER_WORK_DURATION);
  }

  /**
   * As {@link #executeBlocking}, for a copy that mostly waits for its own syncs. Only the limit on
   * bytes delays it.
   */
  public <T> Promise<T> executeCopy(Supplier<T> work, ToLongFunction<T> byteCounter) {
    return executeBlocking(work, byteCounter, /* intervalPerDuration= */ 1);
  }

  private <T> Promise<T> executeBlocking(
      Supplier<T> work, ToLongFunction<T> byteCounter, int intervalPerDuration) {
    long startNanos = loop.getMonotonicNanos();
    return loop.executeBlocking(work)
        .then(
            result ->
                chargeWork(startNanos, byteCounter.applyAsLong(result), intervalPerDuration)
                    .map(_ -> result));
  }

  private Promise<Unit> chargeWork(long startNanos, long byteCount, int intervalPerDuration) {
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
    resumeNanos =
        Math.min(maxResumeNanos, Math.max(resumeNanos, startNanos - BURST_NANOS) + costNanos);
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(resumeNanos - nowNanos);
    return byteCount > 0 && delayMillis > 0 ? loop.sleep(delayMillis) : Promise.done();
  }
}
