package io.kindb.partition.leader.admission;

import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The cluster's weighted semaphore for large cascades, on the leader of one partition. It is not
 * replicated: a new leader learns it from the next renewals.
 *
 * <p>A permit is granted while the <i>load</i> that precedes it is below the capacity. Narrow
 * cascades pass wide ones, so no other permit adds more to that load than the waiter's own weight.
 * The oldest waiters count too, so that later ones do not starve them.
 */
public final class CascadePermitTable {
  /** A partition that last renewed the permit of {@code age} at {@code renewalMillis}. */
  record OverdueHolder(TransactionId age, int partitionId, long renewalMillis) {}

  /** For waiters and gateways, which have no successor that could renew the lease. */
  private static final long SHORT_LEASE_MILLIS = 10_000;

  /** Covers the election of the next leader of a root, which continues the renewals. */
  private static final long PARTITION_LEASE_MILLIS = 60_000;

  /** A partition without a renewal for this long is asked, at this interval, about its release. */
  private static final long OVERDUE_MILLIS = 2_000;

  /**
   * A new leader presumes that all permits are held until the holders have had this long to renew.
   */
  private static final long RECOVERY_MILLIS = 3_000;

  /** A stalled cascade stops counting after this long, so every wait for a permit ends. */
  private static final long MAX_HOLD_MILLIS = 300_000;

  private static final long EXPIRY_CHECK_INTERVAL_MILLIS = 100;

  private static final class Lease {
    final Map<Integer, Long> renewalMillisByHolderId = new TreeMap<>();
    int stepCount = UpdateCascadePermit.MAX_STEP_COUNT;
    boolean granted;
    long grantMillis;

    long getDurationMillis(int holderId) {
      return granted && holderId != UpdateCascadePermit.GATEWAY_HOLDER_ID
          ? PARTITION_LEASE_MILLIS
          : SHORT_LEASE_MILLIS;
    }
  }

  private final SortedMap<TransactionId, Lease> leasesByAge = new TreeMap<>();
  private final long startMillis;
  private long nextExpiryCheckMillis = Long.MIN_VALUE;
  private long nextOverdueCheckMillis = Long.MIN_VALUE;

  CascadePermitTable(long startMillis) {
    this.startMillis = startMillis;
  }

  /** No earlier leader has granted a permit, so there are no renewals to wait for. */
  static CascadePermitTable createForFirstLeader(long startMillis) {
    return new CascadePermitTable(startMillis - RECOVERY_MILLIS);
  }

  /** Returns whether the transaction of {@code request} holds a permit afterwards. */
  boolean updatePermit(UpdateCascadePermit request, long nowMillis) {
    removeExpiredHolders(nowMillis);
    Lease lease = leasesByAge.computeIfAbsent(request.age(), _ -> new Lease());
    if (request.action() == UpdateCascadePermit.Action.RELEASE) {
      lease.renewalMillisByHolderId.remove(request.holderId());
      if (lease.renewalMillisByHolderId.isEmpty()) {
        leasesByAge.remove(request.age());
      }
      return false;
    }
    lease.renewalMillisByHolderId.put(request.holderId(), nowMillis);
    if (request.stepCount() > 0) {
      lease.stepCount = request.stepCount();
    }
    if (!lease.granted
        && (request.action() == UpdateCascadePermit.Action.RENEW
            || hasCapacity(request, lease.stepCount, nowMillis))) {
      lease.granted = true;
      lease.grantMillis = nowMillis;
    }
    return lease.granted;
  }

  /**
   * Returns the holders that are due to be asked about their release. A release can be lost with
   * its sender, or be followed by a delayed renewal.
   */
  List<OverdueHolder> pollOverdueHolders(long nowMillis) {
    if (leasesByAge.isEmpty() || nowMillis < nextOverdueCheckMillis) {
      return List.of();
    }
    nextOverdueCheckMillis = nowMillis + OVERDUE_MILLIS;
    removeExpiredHolders(nowMillis);
    var holders = new ArrayList<OverdueHolder>();
    leasesByAge.forEach(
        (age, lease) ->
            lease.renewalMillisByHolderId.forEach(
                (holderId, renewalMillis) -> {
                  if (holderId != UpdateCascadePermit.GATEWAY_HOLDER_ID
                      && nowMillis - renewalMillis >= OVERDUE_MILLIS) {
                    holders.add(new OverdueHolder(age, holderId, renewalMillis));
                  }
                }));
    return holders;
  }

  /** Removes {@code holder}, unless it has renewed its lease since it was overdue. */
  void removeHolder(OverdueHolder holder) {
    Lease lease = leasesByAge.get(holder.age);
    if (lease != null
        && lease.renewalMillisByHolderId.remove(holder.partitionId, holder.renewalMillis)
        && lease.renewalMillisByHolderId.isEmpty()) {
      leasesByAge.remove(holder.age);
    }
  }

  private void removeExpiredHolders(long nowMillis) {
    if (nowMillis < nextExpiryCheckMillis) {
      return;
    }
    nextExpiryCheckMillis = nowMillis + EXPIRY_CHECK_INTERVAL_MILLIS;
    for (Lease lease : leasesByAge.values()) {
      lease
          .renewalMillisByHolderId
          .entrySet()
          .removeIf(
              entry -> nowMillis - entry.getValue() > lease.getDurationMillis(entry.getKey()));
    }
    leasesByAge.values().removeIf(lease -> lease.renewalMillisByHolderId.isEmpty());
  }

  private boolean hasCapacity(UpdateCascadePermit request, int stepCount, long nowMillis) {
    long permitCount = request.permitCount();
    Stream<Lease> holders =
        leasesByAge.values().stream()
            .filter(lease -> lease.granted && nowMillis - lease.grantMillis < MAX_HOLD_MILLIS);
    Stream<Lease> oldestWaiters =
        leasesByAge.headMap(request.age()).values().stream()
            .filter(lease -> !lease.granted)
            .limit(permitCount);
    long load =
        Stream.concat(holders, oldestWaiters)
            .mapToLong(lease -> Math.min(lease.stepCount, stepCount))
            .sum();
    long presumedLoad = nowMillis - startMillis < RECOVERY_MILLIS ? permitCount * stepCount : 0;
    return load + presumedLoad < permitCount * UpdateCascadePermit.MAX_STEP_COUNT;
  }
}
