package io.kindb.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The memory, in bytes, that all large work of one node reserves from. Thread-safe. See
 * journal/design/memory-budget.md.
 *
 * <p>The reservations of a {@link MemoryClass} have its share in common. One more, the <em>overflow
 * holder</em>, is counted apart and may grow to a share by itself. So some reservation can always
 * reach its full size, and those that grow in steps cannot deadlock. Nothing is granted while three
 * quarters of the capacity are in use, except to the overflow holder of a guaranteed class.
 */
public final class MemoryBudget {
  /** The state of one class. {@code refusalCount} includes the refusals that were retried. */
  public record Usage(long reservedBytes, int waiterCount, long refusalCount) {}

  private static final double ADMISSION_SHARE = 0.75;

  private record Waiter(MemoryReservation reservation, long byteCount, Runnable grantListener) {}

  private static final class Account {
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    @Nullable MemoryReservation overflowHolder;
    long reservedBytes;
    long refusalCount;
  }

  private final long capacityBytes;
  private final Map<MemoryClass, Account> accounts = new EnumMap<>(MemoryClass.class);
  private long reservedBytes;
  private long partialInputBytes;

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    for (MemoryClass memoryClass : MemoryClass.values()) {
      accounts.put(memoryClass, new Account());
    }
  }

  /** Returns an empty reservation. */
  public MemoryReservation createReservation(MemoryClass memoryClass) {
    return new MemoryReservation(this, memoryClass);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /**
   * Returns the size of each structure that bounds itself by eviction or by pausing its producer:
   * before-images, stale entries and a backfill's buffer. They use the quarter that is not granted.
   */
  public long getCacheBytes() {
    return capacityBytes / 16;
  }

  /** Returns the limit on the decoded values of one client message, which is most of the heap. */
  public long getDecodedInputLimitBytes() {
    return getShareBytes(MemoryClass.SYNTAX_TREES);
  }

  /**
   * Changes the total size of the partly received client input that has no reservation, unless it
   * would exceed a quarter of the capacity. It is outside the heap, so no class competes with it. A
   * negative {@code deltaBytes} always succeeds.
   */
  public synchronized boolean tryAddPartialInput(long deltaBytes) {
    if (partialInputBytes + deltaBytes > capacityBytes / 4) {
      return false;
    }
    partialInputBytes += deltaBytes;
    return true;
  }

  /** Returns the class's share, which also limits one reservation unless it is guaranteed. */
  public long getShareBytes(MemoryClass memoryClass) {
    return memoryClass.computeShareBytes(capacityBytes);
  }

  /** Returns what the class can still grant without an overflow holder. It may be negative. */
  public synchronized long getFreeBytes(MemoryClass memoryClass) {
    Account account = getAccount(memoryClass);
    long overflowBytes = account.overflowHolder == null ? 0 : account.overflowHolder.grantedBytes;
    return Math.min(
        getShareBytes(memoryClass) - (account.reservedBytes - overflowBytes),
        getAdmissibleBytes(memoryClass));
  }

  public synchronized Usage getUsage(MemoryClass memoryClass) {
    Account account = getAccount(memoryClass);
    return new Usage(account.reservedBytes, account.waiters.size(), account.refusalCount);
  }

  synchronized boolean tryGrow(MemoryReservation reservation, long byteCount) {
    boolean granted = grantIfPossible(reservation, byteCount);
    getAccount(reservation.memoryClass).refusalCount += granted ? 0 : 1;
    return granted;
  }

  /** Returns false if {@code reservation} waits. {@code grantListener} may run on any thread. */
  synchronized boolean growOrEnqueue(
      MemoryReservation reservation, long byteCount, Runnable grantListener) {
    if (grantIfPossible(reservation, byteCount)) {
      return true;
    }
    getAccount(reservation.memoryClass)
        .waiters
        .add(new Waiter(reservation, byteCount, grantListener));
    return false;
  }

  /** Ends the wait of {@code reservation}, if it has one, and sets its size unconditionally. */
  synchronized void setSize(MemoryReservation reservation, long byteCount, boolean mayBeWaiting) {
    Account account = getAccount(reservation.memoryClass);
    if (mayBeWaiting) {
      account.waiters.removeIf(waiter -> waiter.reservation.equals(reservation));
    }
    recordSize(reservation, byteCount);
    MemoryReservation overflowHolder = account.overflowHolder;
    if (overflowHolder != null
        && (overflowHolder.grantedBytes == 0
            || (account.reservedBytes <= getShareBytes(reservation.memoryClass)
                && getAdmissibleBytes(reservation.memoryClass) >= 0))) {
      account.overflowHolder = null;
    }
    accounts.values().forEach(this::grantWaiters);
  }

  /** The overflow holder passes the queue, since those before it may wait for its end. */
  private void grantWaiters(Account account) {
    while (!account.waiters.isEmpty() && grantWaiter(account.waiters.getFirst())) {
      account.waiters.removeFirst();
    }
    if (!account.waiters.isEmpty()) {
      account.waiters.removeIf(
          waiter -> waiter.reservation.equals(account.overflowHolder) && grantWaiter(waiter));
    }
  }

  private boolean grantWaiter(Waiter waiter) {
    boolean granted = grantIfPossible(waiter.reservation, waiter.byteCount);
    if (granted) {
      waiter.grantListener.run();
    }
    return granted;
  }

  private boolean grantIfPossible(MemoryReservation reservation, long byteCount) {
    MemoryClass memoryClass = reservation.memoryClass;
    Account account = getAccount(memoryClass);
    long extraBytes = byteCount - reservation.grantedBytes;
    if (reservation.equals(account.overflowHolder) || extraBytes > getFreeBytes(memoryClass)) {
      boolean fits =
          memoryClass.isGuaranteed()
              || (byteCount <= getShareBytes(memoryClass)
                  && extraBytes <= getAdmissibleBytes(memoryClass));
      if (!fits
          || (account.overflowHolder != null && !reservation.equals(account.overflowHolder))) {
        return false;
      }
      account.overflowHolder = reservation;
    }
    recordSize(reservation, byteCount);
    return true;
  }

  private void recordSize(MemoryReservation reservation, long byteCount) {
    long extraBytes = byteCount - reservation.grantedBytes;
    reservation.grantedBytes = byteCount;
    getAccount(reservation.memoryClass).reservedBytes += extraBytes;
    reservedBytes += reservation.memoryClass.isSeparate() ? 0 : extraBytes;
  }

  private long getAdmissibleBytes(MemoryClass memoryClass) {
    return memoryClass.isSeparate()
        ? Long.MAX_VALUE
        : (long) (capacityBytes * ADMISSION_SHARE) - reservedBytes;
  }

  private Account getAccount(MemoryClass memoryClass) {
    return requireNonNull(accounts.get(memoryClass));
  }
}
