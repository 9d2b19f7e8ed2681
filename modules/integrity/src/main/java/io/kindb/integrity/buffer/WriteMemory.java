package io.kindb.integrity.buffer;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The heap that all large transactions of a node share. Thread-safe. */
public final class WriteMemory {
  private final long budgetBytes;

  /** In the order of their first reservations. */
  private final SequencedSet<WriteQuota> holders = new LinkedHashSet<>();

  private long usedBytes;

  public WriteMemory(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  synchronized boolean tryReserve(WriteQuota holder, long byteCount) {
    if (usedBytes + byteCount > budgetBytes) {
      return false;
    }
    usedBytes += byteCount;
    holders.add(holder);
    return true;
  }

  synchronized void release(WriteQuota holder, long byteCount) {
    usedBytes -= byteCount;
    holders.remove(holder);
  }

  /** Returns whether {@code holder} should stop growing, to leave half the budget to the oldest. */
  synchronized boolean isScarceFor(WriteQuota holder) {
    return usedBytes > budgetBytes / 2 && !holders.getFirst().equals(holder);
  }
}
