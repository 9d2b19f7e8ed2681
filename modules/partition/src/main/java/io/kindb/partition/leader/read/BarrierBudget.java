package io.kindb.partition.leader.read;

/**
 * Limits the share of time for which barriers delay the commits of one partition. Readers wait
 * while the partition reports a debt. No safety property depends on it.
 */
final class BarrierBudget {
  /** What a millisecond of a barrier costs, from the least to the most. */
  enum Cost {
    /** A barrier with an arbiter delays each commit only briefly, however long its rounds are. */
    ARBITRATED(5, 1_000),
    /** A barrier at few partitions delays few of the cluster's commits. */
    NARROW(2, 2_000),
    WIDE(5, 5_000);

    /** The inverse of the share. */
    private final int debtPerDelay;

    /** Limits the debt that such a barrier causes, and so the wait of a reader. */
    private final long maxDebtMillis;

    Cost(int debtPerDelay, long maxDebtMillis) {
      this.debtPerDelay = debtPerDelay;
      this.maxDebtMillis = maxDebtMillis;
    }
  }

  /** Lets barriers delay the commits of an idle partition for 200 ms or more without a debt. */
  private static final long MAX_CREDIT_MILLIS = 1_000;

  private long debtEndMillis = Long.MIN_VALUE;
  private long lastDelayEndMillis = Long.MIN_VALUE;

  /** Counts the part of the interval that follows the earlier ones. */
  void recordDelay(long startMillis, long endMillis, Cost cost) {
    long firstMillis = Math.max(startMillis, lastDelayEndMillis);
    if (firstMillis < endMillis) {
      lastDelayEndMillis = endMillis;
      long addedEndMillis =
          Math.max(debtEndMillis, firstMillis - MAX_CREDIT_MILLIS)
              + cost.debtPerDelay * (endMillis - firstMillis);
      long maxEndMillis = endMillis + cost.maxDebtMillis;
      debtEndMillis = Math.max(debtEndMillis, Math.min(addedEndMillis, maxEndMillis));
    }
  }

  /** Returns the time without a delay after which the partition is within its share again. */
  long getDebtMillis(long nowMillis) {
    return Math.max(debtEndMillis, nowMillis) - nowMillis;
  }
}
