package io.kindb.kvclient;

/**
 * The cost of background requests that may be in flight to one peer. They pass through the same
 * sockets, loops and logs as the requests of clients, so their delay above the recent minimum is
 * the queueing that clients see. The limit grows while that is below a target, and shrinks
 * otherwise.
 *
 * <p>A limit below {@link #MIN_BURST_COST} is enforced by pauses between bursts.
 */
final class DelayWindow {
  static final int MIN_BURST_COST = 256;
  static final double MIN_LIMIT = 64;
  static final double INITIAL_LIMIT = 1_024;

  /** The gain from one window of timely responses. One window of late ones loses up to half. */
  private static final double GROWTH_FRACTION = 0.125;

  /** The minimum delay is that of this period and the previous one. */
  private static final long PERIOD_NANOS = 5_000_000_000L;

  private double limit = INITIAL_LIMIT;
  private int inFlightCost;
  private long periodEndNanos = Long.MIN_VALUE;
  private long minDelayNanos = Long.MAX_VALUE;
  private long previousMinDelayNanos = Long.MAX_VALUE;
  private double pauseNanos;

  boolean hasCapacity() {
    return limit < MIN_BURST_COST ? inFlightCost < MIN_BURST_COST : inFlightCost < limit;
  }

  /** Returns whether a burst must end, and be followed by a pause, before the next one starts. */
  boolean needsPause() {
    return pauseNanos >= 1e6;
  }

  /** Returns the pause that the finished requests require. Fractions carry over. */
  long takePauseMillis() {
    long pauseMillis = (long) (pauseNanos / 1e6);
    pauseNanos -= pauseMillis * 1e6;
    return pauseMillis;
  }

  void addRequest(int cost) {
    inFlightCost += cost;
  }

  /** Adjusts the limit to a request that was answered at {@code nowNanos}. */
  void finishRequest(int cost, long delayNanos, long targetNanos, long nowNanos) {
    long excessNanos = delayNanos - updateMinDelay(delayNanos, nowNanos);
    double share = Math.min(1, cost / Math.max(limit, MIN_BURST_COST));
    if (excessNanos > targetNanos) {
      double loss = Math.min(0.5, 1 - (double) targetNanos / excessNanos);
      limit = Math.max(MIN_LIMIT, limit * (1 - share * loss));
    } else if (limit < INITIAL_LIMIT || 2 * inFlightCost >= limit) {
      limit *= 1 + share * GROWTH_FRACTION;
    }
    if (limit < MIN_BURST_COST) {
      pauseNanos += share * delayNanos * (MIN_BURST_COST / limit - 1);
    }
    inFlightCost -= cost;
  }

  private long updateMinDelay(long delayNanos, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
      previousMinDelayNanos = minDelayNanos;
      minDelayNanos = Long.MAX_VALUE;
    }
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
    return Math.min(minDelayNanos, previousMinDelayNanos);
  }
}
