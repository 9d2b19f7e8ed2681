package io.kindb.partition.leader.read;

/**
 * Limits the share of time for which global barriers delay the commits of one partition. Readers
 * wait while the partition reports a debt. No safety property depends on it.
 */
final class BarrierBudget {
  /** Lets barriers delay the commits of an idle partition for 200 ms or more without a debt. */
  private static final long MAX_CREDIT_MILLIS = 1_000;

  /** The inverse of the share. */
  private static final int DEBT_PER_DELAY = 5;

  /** Limits the wait of a reader, which is at most the next power of two. */
  private static final long MAX_DEBT_MILLIS = 1_000;

  private long debtEndMillis = Long.MIN_VALUE;
  private long lastDelayEndMillis = Long.MIN_VALUE;

  /** Counts the part of the interval that follows the earlier ones. */
  void recordDelay(long startMillis, long endMillis) {
    long firstMillis = Math.max(startMillis, lastDelayEndMillis);
    if (firstMillis < endMillis) {
      lastDelayEndMillis = endMillis;
      long addedEndMillis =
          Math.max(debtEndMillis, firstMillis - MAX_CREDIT_MILLIS)
              + DEBT_PER_DELAY * (endMillis - firstMillis);
      debtEndMillis = Math.min(addedEndMillis, endMillis + MAX_DEBT_MILLIS);
    }
  }

  /** Returns the time without a delay after which the partition is within its share again. */
  long getDebtMillis(long nowMillis) {
    return Math.max(debtEndMillis, nowMillis) - nowMillis;
  }
}
