package io.kindb.kvclient;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.concurrent.TimeUnit;

/** Tracks how slow one event loop's barriers have been, and delays the next ones accordingly. */
public final class RoundMonitor {
  public static final long MAX_FAST_ROUND_MILLIS = 25;

  private static final long MAX_PERIOD_MILLIS = 4_096;

  private final EventLoop loop;
  private final HybridClock clock;
  private boolean slow;
  private long lastRoundMillis;
  private long debtEndMillis = Long.MIN_VALUE;

  RoundMonitor(EventLoop loop, HybridClock clock) {
    this.clock = clock;
    this.loop = loop;
  }

  /** Returns whether a round, finished or not, has been slow since the last fast success. */
  public boolean isSlow() {
    return slow;
  }

  /** Returns the duration of the last successful round. */
  public long getLastRoundMillis() {
    return lastRoundMillis;
  }

  /** Records a successful round, which another loop may have run. */
  void recordRound(long durationMillis) {
    lastRoundMillis = durationMillis;
    slow = durationMillis > MAX_FAST_ROUND_MILLIS;
  }

  /** Records that barriers have exceeded their share of some partition's time. */
  public void recordDebt(long debtMillis) {
    debtEndMillis = Math.max(debtEndMillis, loop.getMonotonicMillis() + debtMillis);
  }

  /** Waits for the recorded debt, and resets it, so that a barrier waits for it only once. */
  public Promise<Unit> awaitRecordedDebt() {
    long nowMillis = loop.getMonotonicMillis();
    long debtMillis = Math.max(debtEndMillis, nowMillis) - nowMillis;
    debtEndMillis = Long.MIN_VALUE;
    return awaitBarrierPeriod(debtMillis);
  }

  /**
   * Waits until the hybrid clock is a multiple of a period that grows with {@code debtMillis}.
   * Periods are powers of two, so the barriers of all gateways coincide, and commits run freely
   * between them. The wait ends whatever other readers do.
   */
  public Promise<Unit> awaitBarrierPeriod(long debtMillis) {
    if (debtMillis == 0) {
      return Promise.done();
    }
    long periodMillis = Math.min(2 * Long.highestOneBit(debtMillis), MAX_PERIOD_MILLIS);
    long clockMillis =
        TimeUnit.MICROSECONDS.toMillis(clock.nextTimestamp() >> HybridClock.LOGICAL_BITS);
    return loop.sleep(Math.floorMod(-clockMillis, periodMillis));
  }

  /** Yields the result of {@code round}, which has just started. */
  public <T> Promise<T> monitorRound(Promise<T> round) {
    long startMillis = loop.getMonotonicMillis();
    EventLoop.Timer timer = loop.schedule(MAX_FAST_ROUND_MILLIS, () -> slow = true);
    return round
        .andFinally(timer::cancel)
        .map(
            result -> {
              recordRound(loop.getMonotonicMillis() - startMillis);
              return result;
            });
  }
}
