package io.kindb.runtime;

/**
 * The sum of one event loop's {@link ConnectionAccount}s. It takes credit from the node in steps
 * and keeps up to two steps unused, so most changes take no lock. Only its loop changes it; other
 * threads may read stale counters.
 */
final class LoopAccount {
  private static final long MAX_STEP_BYTES = 4 << 20;
  private static final int STEPS_PER_CAPACITY = 512;

  /** What the node has granted for the small or for the large parts of connections. */
  private final class Credit {
    private final boolean isSmall;
    private long grantedBytes;
    private long usedBytes;

    Credit(boolean isSmall) {
      this.isSmall = isSmall;
    }

    boolean tryAcquire(MemoryUse use, long extraBytes) {
      long missingBytes = usedBytes + extraBytes - grantedBytes;
      if (missingBytes > 0) {
        grantedBytes += budget.tryGrantCredit(isSmall, use, missingBytes, missingBytes + stepBytes);
      }
      return usedBytes + extraBytes <= grantedBytes;
    }

    void addBytes(long extraBytes) {
      usedBytes += extraBytes;
      // Unused large credit would keep a pool's overflow holder from reaching its full size.
      long spareBytes = isSmall || usedBytes > 0 ? stepBytes : 0;
      if (grantedBytes < usedBytes || grantedBytes > usedBytes + 2 * spareBytes) {
        budget.adjustCredit(isSmall, usedBytes + spareBytes - grantedBytes);
        grantedBytes = usedBytes + spareBytes;
      }
    }
  }

  private final MemoryBudget budget;
  private final long stepBytes;
  private final Credit smallCredit = new Credit(/* isSmall= */ true);
  private final Credit largeCredit = new Credit(/* isSmall= */ false);
  private final long[] bytesByUse = new long[MemoryUse.values().length];
  private final long[] refusalCountsByUse = new long[MemoryUse.values().length];

  LoopAccount(MemoryBudget budget) {
    this.budget = budget;
    stepBytes = Math.min(budget.getCapacityBytes() / STEPS_PER_CAPACITY, MAX_STEP_BYTES);
  }

  MemoryBudget getBudget() {
    return budget;
  }

  long getUsedBytes(MemoryUse use) {
    return bytesByUse[use.ordinal()];
  }

  long getRefusalCount(MemoryUse use) {
    return refusalCountsByUse[use.ordinal()];
  }

  /** Returns whether the credit covers a following {@link #addBytes} with these sizes. */
  boolean tryAcquireCredit(MemoryUse use, long smallBytes, long largeBytes) {
    if ((!use.isLongLived() || budget.admitsLongLivedBytes(smallBytes, largeBytes))
        && largeCredit.tryAcquire(use, largeBytes)
        && smallCredit.tryAcquire(use, smallBytes)) {
      return true;
    }
    largeCredit.addBytes(0);
    refusalCountsByUse[use.ordinal()]++;
    return false;
  }

  void addBytes(MemoryUse use, long totalBytes, long smallBytes, long largeBytes) {
    bytesByUse[use.ordinal()] += totalBytes;
    smallCredit.addBytes(smallBytes);
    largeCredit.addBytes(largeBytes);
  }
}
