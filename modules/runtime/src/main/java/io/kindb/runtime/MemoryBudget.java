package io.kindb.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The root of a node's memory accounts. Thread-safe. See docs/internals/memory.md.
 *
 * <p>Its children are a {@link LoopAccount} for the clients of each event loop, and the pools.
 * Nothing is granted beyond three quarters of the capacity, except to the overflow holder of a
 * guaranteed pool, and to the small parts of connections, which have a reserve of another quarter.
 *
 * <p>The reservations of a {@link MemoryClass} have its share in common. One more, the <em>overflow
 * holder</em>, is counted apart and may grow to a share by itself. So some reservation can always
 * reach its full size, and those that grow in steps cannot deadlock.
 */
public final class MemoryBudget {
  /** The state of one pool or use. {@code refusalCount} includes the refusals that were retried. */
  public record Usage(long reservedBytes, int waiterCount, long refusalCount) {}

  static final double ADMISSION_SHARE = 0.75;

  private static final int REGION_BYTES = 1 << 20;

  private record Waiter(MemoryReservation reservation, long byteCount, Runnable grantListener) {}

  private static final class PoolState {
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    @Nullable MemoryReservation overflowHolder;
    long reservedBytes;
    long refusalCount;
  }

  private final long capacityBytes;
  private final Map<MemoryClass, PoolState> poolStates = new EnumMap<>(MemoryClass.class);
  private final List<LoopAccount> loopAccounts = new CopyOnWriteArrayList<>();
  private final ConnectionRegistry connections;

  /** The reservations of all pools, and the loops' credit for the large parts of connections. */
  private long reservedBytes;

  private long smallCreditBytes;
  private long partialInputBytes;
  private volatile boolean isSmallReserveLow;
  private volatile boolean isUnderPressure;
  private final AtomicBoolean hasCollectionRequest = new AtomicBoolean();
  private volatile Runnable youngCollector = () -> {};

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    connections = new ConnectionRegistry(capacityBytes);
    for (MemoryClass memoryClass : MemoryClass.values()) {
      poolStates.put(memoryClass, new PoolState());
    }
  }

  /** Returns an empty reservation. */
  public MemoryReservation createReservation(MemoryClass memoryClass) {
    return new MemoryReservation(this, memoryClass, null);
  }

  /**
   * Returns an empty account on the loop {@code loopIndex}. That of a client is also added to
   * {@link #getConnections}.
   */
  public ConnectionAccount createConnectionAccount(int loopIndex) {
    if (loopAccounts.size() <= loopIndex) {
      addLoopAccounts(loopIndex + 1);
    }
    return new ConnectionAccount(loopAccounts.get(loopIndex));
  }

  public ConnectionRegistry getConnections() {
    return connections;
  }

  public void setYoungCollector(Runnable collector) {
    youngCollector = collector;
  }

  /**
   * Declares that tens of megabytes of new objects will stay live. A collection soon keeps the next
   * ones from adding to one long pause.
   */
  public void requestYoungCollection() {
    hasCollectionRequest.set(true);
    youngCollector.run();
  }

  /** Returns whether {@link #requestYoungCollection} was called since the last poll. */
  public boolean pollCollectionRequest() {
    return hasCollectionRequest.getAndSet(false);
  }

  /**
   * Returns the heap that an array of {@code byteCount} makes unusable. G1 gives one of half a
   * region or more whole regions, which have 1 MiB in a small heap.
   */
  public static long estimateWastedBytes(long byteCount) {
    return byteCount < REGION_BYTES / 2 ? 0 : Math.floorMod(-byteCount, REGION_BYTES);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /**
   * Returns the size of each structure that bounds itself by eviction or by pausing its producer:
   * before-images, stale entries and a backfill's buffer.
   */
  public long getCacheBytes() {
    return capacityBytes / 16;
  }

  /** Returns the limit on all large work together, and so on one connection. */
  public long getAdmissionLimitBytes() {
    return (long) (capacityBytes * ADMISSION_SHARE);
  }

  /** Returns the limit on one {@link MemoryAccount} of {@code use}. */
  public long getLimitBytes(MemoryUse use) {
    return use.computeLimitBytes(capacityBytes);
  }

  /**
   * Returns whether half of the reserve for small work is in use, so that read-ahead should stop.
   */
  public boolean isSmallReserveLow() {
    return isSmallReserveLow || isUnderPressure;
  }

  /**
   * Returns whether the {@link HeapGovernor} has found the heap nearly full. The budget then counts
   * as full too.
   */
  public boolean isUnderPressure() {
    return isUnderPressure;
  }

  synchronized void setPressure(boolean hasPressure) {
    isUnderPressure = hasPressure;
    poolStates.values().forEach(this::grantWaiters);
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
    PoolState state = getState(memoryClass);
    long overflowBytes = state.overflowHolder == null ? 0 : state.overflowHolder.grantedBytes;
    return Math.min(
        getShareBytes(memoryClass) - (state.reservedBytes - overflowBytes), getFreeBytes());
  }

  /** Returns what the node can still grant to large work. It may be negative. */
  public synchronized long getFreeBytes() {
    return isUnderPressure
        ? 0
        : getAdmissionLimitBytes() - reservedBytes + Math.min(0, getFreeSmallBytes());
  }

  /**
   * Returns how far all accounts of {@code use} are below the limit of one, if the node has that
   * much free.
   */
  public long getFreeBytes(MemoryUse use) {
    return Math.min(getLimitBytes(use) - sumUsedBytes(use), getFreeBytes());
  }

  /** The result may lack the latest changes of other loops. */
  public Usage getUsage(MemoryUse use) {
    return new Usage(
        sumUsedBytes(use),
        0,
        loopAccounts.stream().mapToLong(loop -> loop.getRefusalCount(use)).sum());
  }

  public synchronized Usage getUsage(MemoryClass memoryClass) {
    PoolState state = getState(memoryClass);
    return new Usage(state.reservedBytes, state.waiters.size(), state.refusalCount);
  }

  /**
   * Limits what idle sessions can hold to half of the capacity, so that statements still run. The
   * last eighth is left to small connections.
   */
  boolean admitsLongLivedBytes(long smallBytes, long largeBytes) {
    long usedBytes = sumUsedBytes(MemoryUse.SESSIONS) + sumUsedBytes(MemoryUse.HELD_RESULTS);
    return usedBytes + smallBytes + largeBytes <= capacityBytes / 8 * (largeBytes > 0 ? 3 : 4);
  }

  /**
   * Returns a loop's new credit, from {@code minBytes} to {@code maxBytes}, or 0 if it is refused.
   */
  synchronized long tryGrantCredit(boolean isSmall, MemoryUse use, long minBytes, long maxBytes) {
    // Under pressure, a message that has already been read waits instead of failing.
    if (isUnderPressure && use != MemoryUse.CLIENT_INPUT) {
      return 0;
    }
    long overdraftBytes = use == MemoryUse.DUMPS ? getLimitBytes(use) : 0;
    long freeBytes =
        Math.max(0, getFreeBytes() + overdraftBytes)
            + (isSmall ? Math.max(0, getFreeSmallBytes()) : 0);
    long grantedBytes = freeBytes < minBytes ? 0 : Math.min(freeBytes, maxBytes);
    adjustCredit(isSmall, grantedBytes);
    return grantedBytes;
  }

  /** Changes a loop's credit unconditionally. */
  synchronized void adjustCredit(boolean isSmall, long extraBytes) {
    if (isSmall) {
      smallCreditBytes += extraBytes;
      isSmallReserveLow = smallCreditBytes > getFreeSmallBytes();
    } else {
      reservedBytes += extraBytes;
    }
    if (extraBytes < 0) {
      poolStates.values().forEach(this::grantWaiters);
    }
  }

  synchronized boolean tryGrow(MemoryReservation reservation, long byteCount) {
    boolean granted = grantIfPossible(reservation, byteCount);
    getState(reservation.memoryClass).refusalCount += granted ? 0 : 1;
    return granted;
  }

  /** Returns false if {@code reservation} waits. {@code grantListener} may run on any thread. */
  synchronized boolean growOrEnqueue(
      MemoryReservation reservation, long byteCount, Runnable grantListener) {
    if (grantIfPossible(reservation, byteCount)) {
      return true;
    }
    getState(reservation.memoryClass)
        .waiters
        .add(new Waiter(reservation, byteCount, grantListener));
    return false;
  }

  /** Ends the wait of {@code reservation}, if it has one, and sets its size unconditionally. */
  synchronized void setSize(MemoryReservation reservation, long byteCount, boolean mayBeWaiting) {
    PoolState state = getState(reservation.memoryClass);
    if (mayBeWaiting) {
      state.waiters.removeIf(waiter -> waiter.reservation.equals(reservation));
    }
    recordSize(reservation, byteCount);
    MemoryReservation overflowHolder = state.overflowHolder;
    if (overflowHolder != null
        && (overflowHolder.grantedBytes == 0
            || (state.reservedBytes <= getShareBytes(reservation.memoryClass)
                && getFreeBytes() >= 0))) {
      state.overflowHolder = null;
    }
    poolStates.values().forEach(this::grantWaiters);
  }

  /** The overflow holder passes the queue, since those before it may wait for its end. */
  private void grantWaiters(PoolState state) {
    while (!state.waiters.isEmpty() && grantWaiter(state.waiters.getFirst())) {
      state.waiters.removeFirst();
    }
    if (!state.waiters.isEmpty()) {
      state.waiters.removeIf(
          waiter -> waiter.reservation.equals(state.overflowHolder) && grantWaiter(waiter));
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
    PoolState state = getState(memoryClass);
    long extraBytes = byteCount - reservation.grantedBytes;
    if (reservation.equals(state.overflowHolder) || extraBytes > getFreeBytes(memoryClass)) {
      boolean fits =
          memoryClass.isGuaranteed()
              || (byteCount <= getShareBytes(memoryClass) && extraBytes <= getFreeBytes());
      if (!fits || (state.overflowHolder != null && !reservation.equals(state.overflowHolder))) {
        return false;
      }
      state.overflowHolder = reservation;
    }
    recordSize(reservation, byteCount);
    return true;
  }

  private void recordSize(MemoryReservation reservation, long byteCount) {
    long extraBytes = byteCount - reservation.grantedBytes;
    reservation.grantedBytes = byteCount;
    getState(reservation.memoryClass).reservedBytes += extraBytes;
    reservedBytes += extraBytes;
  }

  private long getFreeSmallBytes() {
    return capacityBytes - getAdmissionLimitBytes() - smallCreditBytes;
  }

  private long sumUsedBytes(MemoryUse use) {
    long byteCount = 0;
    for (LoopAccount loop : loopAccounts) {
      byteCount += loop.getUsedBytes(use);
    }
    return byteCount;
  }

  private synchronized void addLoopAccounts(int loopCount) {
    while (loopAccounts.size() < loopCount) {
      loopAccounts.add(new LoopAccount(this));
    }
  }

  private PoolState getState(MemoryClass memoryClass) {
    return requireNonNull(poolStates.get(memoryClass));
  }
}
