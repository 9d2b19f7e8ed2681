package io.kindb.partition.leader.read;

import io.kindb.partition.protocol.BarrierScope;

/**
 * Limits the share of time for which the barriers of one scope delay the commits of one partition.
 * Readers wait while the partition reports a debt. No safety property depends on it.
 */
final class BarrierBudget {
  /** Lets barriers delay the commits of an idle partition for 200 ms or more without a debt. */
  private static final long MAX_CREDIT_MILLIS = 1_000;

  /** The inverse of the share. */
  private final int debtPerDelay;

  /** Limits the wait of a reader, which is at most the next power of two. */
  private final long maxDebtMillis;

  private long debtEndMillis = Long.MIN_VALUE;
  private long lastDelayEndMillis = Long.MIN_VALUE;

  private BarrierBudget(int debtPerDelay, long maxDebtMillis) {
    this.debtPerDelay = debtPerDelay;
    this.maxDebtMillis = maxDebtMillis;
  }

  static BarrierBudget create(BarrierScope scope) {
    return switch (scope) {
      case WIDE -> new BarrierBudget(5, 4_000);
      // It delays few of the cluster's commits.
      case NARROW -> new BarrierBudget(2, 1_000);
      // A long one has an arbiter, and delays each commit only briefly.
      case GLOBAL -> new BarrierBudget(5, 1_000);
    };
  }

  /** Counts the part of the interval that follows the earlier ones. */
  void recordDelay(long startMillis, long endMillis) {
    long firstMillis = Math.max(startMillis, lastDelayEndMillis);
    if (firstMillis < endMillis) {
      lastDelayEndMillis = endMillis;
      long addedEndMillis =
          Math.max(debtEndMillis, firstMillis - MAX_CREDIT_MILLIS)
              + debtPerDelay * (endMillis - firstMillis);
      debtEndMillis = Math.min(addedEndMillis, endMillis + maxDebtMillis);
    }
  }

  /** Returns the time without a delay after which the partition is within its share again. */
  long getDebtMillis(long nowMillis) {
    return Math.max(debtEndMillis, nowMillis) - nowMillis;
  }
}
