package io.kindb.kvclient;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;

/** Tracks whether one event loop's rounds of requests to all partitions are slow. */
public final class RoundMonitor {
  public static final long MAX_FAST_ROUND_MILLIS = 25;

  private final EventLoop loop;
  private boolean slow;

  /** The expected duration of a round of the last barrier, if a fence refused it, or else 0. */
  private long fencedRoundMillis;

  RoundMonitor(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a round, finished or not, has been slow since the last fast success. */
  public boolean isSlow() {
    return slow;
  }

  public void setFencedRoundMillis(long roundMillis) {
    fencedRoundMillis = roundMillis;
  }

  /** Returns {@code fencedRoundMillis}, and resets it. */
  public long takeFencedRoundMillis() {
    long roundMillis = fencedRoundMillis;
    fencedRoundMillis = 0;
    return roundMillis;
  }

  /** Yields the result of {@code round}, which has just started. */
  public <T> Promise<T> monitorRound(Promise<T> round) {
    long startMillis = loop.getMonotonicMillis();
    EventLoop.Timer timer = loop.schedule(MAX_FAST_ROUND_MILLIS, () -> slow = true);
    return round
        .andFinally(timer::cancel)
        .map(
            result -> {
              slow = loop.getMonotonicMillis() - startMillis > MAX_FAST_ROUND_MILLIS;
              return result;
            });
  }
}
