package io.kindb.partition.leader;

import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.TransactionId;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The cluster's semaphore for large cascades, on the leader of one partition. The oldest
 * transaction is served first. It is not replicated: a new leader learns it from the next renewals.
 */
final class CascadePermitTable {
  private static final long WAITER_LEASE_MILLIS = 10_000;

  /** Covers the election of the next leader of a root, which continues the renewals. */
  private static final long HOLDER_LEASE_MILLIS = 60_000;

  /** A new leader grants nothing until the holders have had this long to renew. */
  private static final long RECOVERY_MILLIS = 3_000;

  /** A stalled cascade stops counting after this long, so every wait for a permit ends. */
  private static final long MAX_HOLD_MILLIS = 300_000;

  private static final long EXPIRY_CHECK_INTERVAL_MILLIS = 100;

  private static final class Lease {
    final Map<Integer, Long> renewalMillisByHolderId = new HashMap<>();
    boolean granted;
    long grantMillis;
  }

  private final SortedMap<TransactionId, Lease> leasesByAge = new TreeMap<>();
  private final long startMillis;
  private long nextExpiryCheckMillis = Long.MIN_VALUE;

  CascadePermitTable(long startMillis) {
    this.startMillis = startMillis;
  }

  /** No earlier leader has granted a permit, so there are no renewals to wait for. */
  static CascadePermitTable createForFirstLeader(long startMillis) {
    return new CascadePermitTable(startMillis - RECOVERY_MILLIS);
  }

  /** Returns whether the transaction of {@code request} holds a permit afterwards. */
  boolean updatePermit(UpdateCascadePermit request, long nowMillis) {
    if (nowMillis >= nextExpiryCheckMillis) {
      nextExpiryCheckMillis = nowMillis + EXPIRY_CHECK_INTERVAL_MILLIS;
      removeExpiredHolders(nowMillis);
    }
    Lease lease = leasesByAge.computeIfAbsent(request.age(), _ -> new Lease());
    if (request.action() == UpdateCascadePermit.Action.RELEASE) {
      lease.renewalMillisByHolderId.remove(request.holderId());
      if (lease.renewalMillisByHolderId.isEmpty()) {
        leasesByAge.remove(request.age());
      }
      return false;
    }
    lease.renewalMillisByHolderId.put(request.holderId(), nowMillis);
    if (!lease.granted
        && (request.action() == UpdateCascadePermit.Action.RENEW
            || (nowMillis - startMillis >= RECOVERY_MILLIS
                && countPredecessors(request.age(), nowMillis) < request.permitCount()))) {
      lease.granted = true;
      lease.grantMillis = nowMillis;
    }
    return lease.granted;
  }

  private void removeExpiredHolders(long nowMillis) {
    for (Lease lease : leasesByAge.values()) {
      long leaseMillis = lease.granted ? HOLDER_LEASE_MILLIS : WAITER_LEASE_MILLIS;
      lease.renewalMillisByHolderId.values().removeIf(millis -> nowMillis - millis > leaseMillis);
    }
    leasesByAge.values().removeIf(lease -> lease.renewalMillisByHolderId.isEmpty());
  }

  /** Counts the granted permits, and the waiters that are older than {@code age}. */
  private long countPredecessors(TransactionId age, long nowMillis) {
    return leasesByAge.values().stream()
            .filter(lease -> lease.granted && nowMillis - lease.grantMillis < MAX_HOLD_MILLIS)
            .count()
        + leasesByAge.headMap(age).values().stream().filter(lease -> !lease.granted).count();
  }
}
