package io.kindb.kvclient;

/**
 * The cost of background requests that one event loop may have in flight, to all peers together.
 * They pass through the same sockets, loops and logs as the requests of clients, so their delay
 * rises with the queueing that clients see.
 *
 * <p>The <i>base delay</i> is their mean delay while the limit is low. It is a mean because on a
 * busy cluster nearly every delay exceeds the minimum by far, whatever the background work does.
 * The limit grows while delays are below an allowed delay, which the caller derives from the base,
 * and shrinks otherwise. It also grows by a constant in each round trip, which leaves a share to a
 * loop that has measured a lower base than the others.
 */
final class DelayWindow {
  private static final double GROWTH_PER_ROUND_TRIP = 32;
  private static final double BASE_DELAY_FACTOR = 1.25;

  /** One round trip multiplies or divides the limit by at most this. */
  private static final double MAX_DELAY_RATIO = 2;

  /** The requests whose delays are averaged for the base have this cost in all. */
  private static final int BASE_SAMPLE_COST = 4_096;

  /** After this time, the base is measured again if the limit is low. */
  private static final long BASE_LIFETIME_NANOS = 5_000_000_000L;

  private final double minLimit;
  private double limit;
  private int inFlightCost;
  private double baseDelayNanos;
  private long baseExpiryNanos = Long.MIN_VALUE;
  private int sampleCost;
  private double sampleLogSum;

  DelayWindow(double minLimit) {
    this.minLimit = minLimit;
    limit = minLimit;
  }

  double getLimit() {
    return limit;
  }

  /** Returns {@code targetNanos} until the base is known. */
  double computeAllowedDelayNanos(long targetNanos, double baseDelayFactor) {
    return Math.max(
        BASE_DELAY_FACTOR * baseDelayNanos + targetNanos, baseDelayFactor * baseDelayNanos);
  }

  boolean hasCapacity() {
    return inFlightCost < limit;
  }

  void addRequest(int cost) {
    inFlightCost += cost;
  }

  /** Adjusts the limit to a request that was answered at {@code nowNanos}. */
  void finishRequest(int cost, long delayNanos, double allowedNanos, long nowNanos) {
    double ratio =
        Math.clamp(allowedNanos / Math.max(1, delayNanos), 1 / MAX_DELAY_RATIO, MAX_DELAY_RATIO);
    double share = Math.min(1, cost / limit);
    double newLimit = limit * StrictMath.pow(ratio, share) + share * GROWTH_PER_ROUND_TRIP;
    // Delays say nothing about a limit that is not used.
    limit = Math.clamp(newLimit, minLimit, 2 * inFlightCost >= limit ? Double.MAX_VALUE : limit);
    if (nowNanos >= baseExpiryNanos && limit <= 2 * minLimit) {
      addBaseSample(cost, delayNanos, nowNanos);
    }
    inFlightCost -= cost;
  }

  /** The mean is geometric, so that one slow peer or one pause hardly changes it. */
  private void addBaseSample(int cost, long delayNanos, long nowNanos) {
    sampleCost += cost;
    sampleLogSum += cost * StrictMath.log1p((double) Math.max(0, delayNanos));
    if (sampleCost >= BASE_SAMPLE_COST) {
      baseDelayNanos = StrictMath.expm1(sampleLogSum / sampleCost);
      baseExpiryNanos = nowNanos + BASE_LIFETIME_NANOS;
      sampleCost = 0;
      sampleLogSum = 0;
    }
  }
}
