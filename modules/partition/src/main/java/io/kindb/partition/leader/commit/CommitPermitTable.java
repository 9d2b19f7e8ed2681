package io.kindb.partition.leader.commit;

import io.kindb.partition.protocol.CommitPermitRequest;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * Admits the large commits that a node leads or follows, before their gateways send them. A prepare
 * fills the heap from its first byte, so a refusal after its arrival is too late.
 *
 * <p>Invariant: a transaction gets a permit only if it fits beside all holders and older waiters.
 * One alone always fits, so each waiter gets its turn.
 */
public final class CommitPermitTable {
  private record Lease(long byteCount, boolean isGranted, long endMillis) {}

  /** The limit is about the encoded size of the largest transaction that a gateway accepts. */
  private static final int LIMIT_DIVISOR = 8;

  private final long limitBytes;
  private final Map<TransactionId, Lease> leasesByAge = new HashMap<>();

  public CommitPermitTable(MemoryBudget budget) {
    limitBytes = budget.getCapacityBytes() / LIMIT_DIVISOR;
  }

  /** Returns whether the transaction of {@code request} holds a permit afterwards. */
  public boolean updatePermit(CommitPermitRequest request, long nowMillis) {
    leasesByAge.values().removeIf(lease -> lease.endMillis < nowMillis);
    Lease previous = leasesByAge.remove(request.age());
    if (request.action() == Action.RELEASE) {
      return false;
    }
    // The last quarter lets smaller commits pass one huge commit.
    long byteCount = Math.min(request.byteCount(), limitBytes / 4 * 3);
    boolean isGranted =
        request.action() == Action.RENEW
            || (previous != null && previous.isGranted)
            || sumPrecedingBytes(request.age()) + byteCount <= limitBytes;
    leasesByAge.put(
        request.age(),
        new Lease(byteCount, isGranted, nowMillis + CommitPermitRequest.LEASE_MILLIS));
    return isGranted;
  }

  private long sumPrecedingBytes(TransactionId age) {
    return leasesByAge.entrySet().stream()
        .filter(entry -> entry.getValue().isGranted || entry.getKey().compareTo(age) < 0)
        .mapToLong(entry -> entry.getValue().byteCount)
        .sum();
  }
}
