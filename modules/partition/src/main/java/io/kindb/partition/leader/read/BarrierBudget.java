package io.kindb.partition.leader.read;

/**
 * Limits the share of time for which barriers delay the commits of one partition. Readers wait
 * while the partition reports a debt. No safety property depends on it.
 */
final class BarrierBudget {
  /** The inverse of the share. */
  private static final int DEBT_PER_DELAY = 5;

  /** Lets barriers delay the commits of an idle partition for 200 ms without a debt. */
  private static final long MAX_CREDIT_MILLIS = 1_000;

  /** A reader waits for a shorter time anyway, so more would only outlast its cause. */
  private static final long MAX_DEBT_MILLIS = 5_000;

  /** A barrier with an arbiter delays each commit only briefly, however long its rounds are. */
  private static final long MAX_ARBITER_DEBT_MILLIS = 1_000;

  private long debtEndMillis = Long.MIN_VALUE;
  private long lastDelayEndMillis = Long.MIN_VALUE;

  /** Counts the part of the interval that follows the earlier ones. */
  void recordDelay(long startMillis, long endMillis, boolean isBlocking) {
    long firstMillis = Math.max(startMillis, lastDelayEndMillis);
    if (firstMillis < endMillis) {
      lastDelayEndMillis = endMillis;
      long addedEndMillis =
          Math.max(debtEndMillis, firstMillis - MAX_CREDIT_MILLIS)
              + DEBT_PER_DELAY * (endMillis - firstMillis);
      long maxEndMillis = endMillis + (isBlocking ? MAX_DEBT_MILLIS : MAX_ARBITER_DEBT_MILLIS);
      debtEndMillis = Math.max(debtEndMillis, Math.min(addedEndMillis, maxEndMillis));
    }
  }

  /** Returns the time without a delay after which the partition is within its share again. */
  long getDebtMillis(long nowMillis) {
    return Math.max(debtEndMillis, nowMillis) - nowMillis;
  }
}
