package io.kindb.partition.leader;

import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.TransactionId;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The cluster's semaphore for large cascades, on the leader of one partition. The oldest
 * transaction is served first. It is not replicated: a new leader learns it from the next renewals.
 */
final class CascadePermitTable {
  private static final long WAITER_LEASE_MILLIS = 10_000;

  /** The cascade of a failed holder continues under another leader. */
  private static final long HOLDER_LEASE_MILLIS = 60_000;

  /** A new leader grants nothing until the holders have had this long to renew. */
  private static final long RECOVERY_MILLIS = 3_000;

  /** A stalled cascade stops counting after this long, so every wait for a permit ends. */
  private static final long MAX_HOLD_MILLIS = 300_000;

  private static final class Lease {
    boolean granted;
    long grantMillis;
    long renewalMillis;
  }

  private final SortedMap<TransactionId, Lease> leasesByAge = new TreeMap<>();
  private final long startMillis;

  CascadePermitTable(long startMillis) {
    this.startMillis = startMillis;
  }

  /** Returns whether the transaction of {@code request} holds a permit afterwards. */
  boolean updatePermit(UpdateCascadePermit request, long nowMillis) {
    leasesByAge
        .values()
        .removeIf(
            lease ->
                nowMillis - lease.renewalMillis
                    > (lease.granted ? HOLDER_LEASE_MILLIS : WAITER_LEASE_MILLIS));
    if (request.action() == UpdateCascadePermit.Action.RELEASE) {
      leasesByAge.remove(request.age());
      return false;
    }
    Lease lease = leasesByAge.computeIfAbsent(request.age(), _ -> new Lease());
    lease.renewalMillis = nowMillis;
    if (!lease.granted
        && (request.action() == UpdateCascadePermit.Action.RENEW
            || (nowMillis - startMillis >= RECOVERY_MILLIS
                && countPredecessors(request.age(), nowMillis) < request.permitCount()))) {
      lease.granted = true;
      lease.grantMillis = nowMillis;
    }
    return lease.granted;
  }

  /** Counts the holders, and the waiters that are older than {@code age}. */
  private long countPredecessors(TransactionId age, long nowMillis) {
    return leasesByAge.values().stream()
            .filter(lease -> lease.granted && nowMillis - lease.grantMillis < MAX_HOLD_MILLIS)
            .count()
        + leasesByAge.headMap(age).values().stream().filter(lease -> !lease.granted).count();
  }
}
