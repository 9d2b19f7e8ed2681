package io.kindb.partition.lock;

import static java.util.Objects.requireNonNull;

import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The row locks of one leader. They last for a transaction, unlike those of the {@link LockTable},
 * which last for a commit.
 *
 * <p>Waiters are granted in arrival order. As in PostgreSQL, a request that conflicts with no
 * holder overtakes them. Unlike there, a waiter is overtaken only {@link #MAX_OVERTAKEN_COUNT}
 * times, so a stream of references cannot starve a delete.
 */
public final class RowLockTable {
  static final int MAX_OVERTAKEN_COUNT = 64;

  /** The released claims that leave their queues in one turn. */
  private static final int SWEEP_CLAIM_COUNT = 4_096;

  /** The claims on one key. {@code granted} may have released ones, which block nothing. */
  private static final class Queue {
    final List<RowLockClaim> granted = new ArrayList<>(1);
    final List<RowLockClaim> waiting = new ArrayList<>(0);
  }

  private final LongSupplier tokenGenerator;
  private final Executor executor;
  private final Map<TransactionId, RowLockHolder> holdersByOwner = new LinkedHashMap<>();
  private final Map<byte[], Queue> queuesByKey = KeyMap.createMap();

  /**
   * {@code tokenGenerator} returns random numbers other than 0. {@code executor} runs a task in a
   * later turn of the event loop.
   */
  public RowLockTable(LongSupplier tokenGenerator, Executor executor) {
    this.executor = executor;
    this.tokenGenerator = tokenGenerator;
  }

  public Collection<RowLockHolder> getHolders() {
    return holdersByOwner.values();
  }

  public boolean isEmpty() {
    return queuesByKey.isEmpty();
  }

  public @Nullable RowLockHolder findHolder(TransactionId owner) {
    return holdersByOwner.isEmpty() ? null : holdersByOwner.get(owner);
  }

  public RowLockHolder getOrAddHolder(TransactionId owner) {
    RowLockHolder holder = holdersByOwner.get(owner);
    return holder != null ? holder : addHolder(owner, tokenGenerator.getAsLong());
  }

  /** Restores a holder of the previous leader, whose granted locks follow in any order. */
  public void adoptHolder(TransactionId owner, long token, List<LockRequest> locks) {
    RowLockHolder holder = addHolder(owner, token);
    for (LockRequest lock : locks) {
      var claim = new RowLockClaim(holder, lock, false);
      holder.claimsByNumber.put(lock.number(), claim);
      grantClaim(queuesByKey.computeIfAbsent(lock.key(), _ -> new Queue()), claim);
    }
  }

  /**
   * Returns whether a transaction other than {@code owner} holds a lock that blocks {@code mode}.
   */
  public boolean isBlocked(byte[] key, RowLockMode mode, @Nullable TransactionId owner) {
    return isBlockedBy(key, mode, holder -> !holder.getOwner().equals(owner));
  }

  /** As {@link #isBlocked}, for the holders that satisfy {@code filter}. */
  public boolean isBlockedBy(byte[] key, RowLockMode mode, Predicate<RowLockHolder> filter) {
    Queue queue = queuesByKey.isEmpty() ? null : queuesByKey.get(key);
    if (queue != null) {
      for (RowLockClaim claim : queue.granted) {
        if (claim.isGranted()
            && mode.isBlockedBy(claim.request.mode())
            && filter.test(claim.holder)) {
          return true;
        }
      }
    }
    return false;
  }

  public boolean hasLockedKey(Predicate<byte[]> predicate) {
    return queuesByKey.keySet().stream().anyMatch(predicate);
  }

  /**
   * Grants {@code request}, or with {@code waits} queues it. Repeating a request returns the same
   * claim, and repeating it in its {@link RowLockMode#getReadMode read mode} downgrades the claim.
   * An {@code urgent} one goes to the head of the queue.
   */
  public RowLockClaim acquire(
      RowLockHolder holder, LockRequest request, boolean waits, boolean urgent) {
    RowLockClaim claim = holder.claimsByNumber.get(request.number());
    if (claim != null) {
      if (request.mode() != claim.request.mode()
          && request.mode() == claim.request.mode().getReadMode()) {
        claim.request = request;
        grantWaiters(requireNonNull(queuesByKey.get(request.key())));
      }
      return claim;
    }
    claim = new RowLockClaim(holder, request, urgent);
    Queue queue = queuesByKey.get(request.key());
    boolean blocked = queue != null && !listBlockers(queue, claim).isEmpty();
    boolean obsolete =
        request.number() < holder.minNumber || !holder.equals(findHolder(holder.getOwner()));
    if (obsolete || (blocked && !waits)) {
      endWait(claim, RowLockClaim.Phase.REMOVED);
      return claim;
    }
    if (queue == null) {
      queue = new Queue();
      queuesByKey.put(request.key(), queue);
    }
    holder.claimsByNumber.put(request.number(), claim);
    if (blocked) {
      // A duplicate check holds nothing, and must not wait for the later writers of the row too.
      boolean goesFirst = urgent || request.mode() == RowLockMode.DUPLICATE_CHECK;
      queue.waiting.add(goesFirst ? 0 : queue.waiting.size(), claim);
    } else {
      countOvertaken(queue.waiting, claim);
      grantClaim(queue, claim);
    }
    return claim;
  }

  /** Returns the transactions that a waiting claim waits for. */
  public List<RowLockHolder> listBlockers(RowLockClaim claim) {
    return listBlockers(requireNonNull(queuesByKey.get(claim.request.key())), claim);
  }

  public boolean blocksUrgentClaim(RowLockHolder holder) {
    return holder.claimsByNumber.values().stream()
        .filter(RowLockClaim::isGranted)
        .anyMatch(
            held ->
                requireNonNull(queuesByKey.get(held.request.key())).waiting.stream()
                    .anyMatch(waiter -> waiter.urgent && waiter.isBlockedBy(held)));
  }

  /** Releases the holder's claims whose numbers are in {@code [startNumber, endNumber)}. */
  public void releaseRange(RowLockHolder holder, long startNumber, long endNumber) {
    holder.minNumber = Math.max(holder.minNumber, endNumber);
    releaseClaims(holder.claimsByNumber.subMap(startNumber, endNumber));
  }

  public void releaseClaim(RowLockClaim claim) {
    if (claim.phase != RowLockClaim.Phase.REMOVED) {
      long number = claim.request.number();
      releaseClaims(claim.holder.claimsByNumber.subMap(number, true, number, true));
    }
  }

  /** Releases all claims of {@code holder}, and invalidates its token. */
  public void removeHolder(RowLockHolder holder) {
    if (holdersByOwner.remove(holder.getOwner(), holder)) {
      releaseClaims(holder.claimsByNumber);
    }
  }

  private RowLockHolder addHolder(TransactionId owner, long token) {
    var holder = new RowLockHolder(owner, token);
    holdersByOwner.put(owner, holder);
    return holder;
  }

  /** All claims go before any waiter is granted, since a transaction may have several on a key. */
  private void releaseClaims(Map<Long, RowLockClaim> claimsByNumber) {
    List<RowLockClaim> claims = List.copyOf(claimsByNumber.values());
    claimsByNumber.clear();
    for (RowLockClaim claim : claims) {
      if (claim.isWaiting()) {
        requireNonNull(queuesByKey.get(claim.request.key())).waiting.remove(claim);
      }
      endWait(claim, RowLockClaim.Phase.REMOVED);
    }
    sweepClaims(claims, 0);
  }

  /** Removes the released {@code claims} from their queues, and grants the waiters. */
  private void sweepClaims(List<RowLockClaim> claims, int startIndex) {
    int endIndex = Math.min(claims.size(), startIndex + SWEEP_CLAIM_COUNT);
    if (endIndex < claims.size()) {
      executor.execute(() -> sweepClaims(claims, endIndex));
    }
    for (RowLockClaim claim : claims.subList(startIndex, endIndex)) {
      Queue queue = queuesByKey.get(claim.request.key());
      if (queue != null) {
        queue.granted.remove(claim);
      }
      if (queue != null && !queue.waiting.isEmpty()) {
        grantWaiters(queue);
      } else if (queue != null && queue.granted.isEmpty()) {
        queuesByKey.remove(claim.request.key());
      }
    }
  }

  private static void grantWaiters(Queue queue) {
    List<RowLockClaim> candidates = List.copyOf(queue.waiting);
    queue.waiting.clear();
    for (RowLockClaim claim : candidates) {
      if (queue.granted.stream().anyMatch(claim::isBlockedBy)
          || !listBlockers(queue, claim).isEmpty()) {
        queue.waiting.add(claim);
      } else {
        countOvertaken(queue.waiting, claim);
        grantClaim(queue, claim);
      }
    }
  }

  /** A holder of the key is delayed by no waiter, since that waiter may be waiting for it. */
  private static List<RowLockHolder> listBlockers(Queue queue, RowLockClaim claim) {
    var blockers = new ArrayList<RowLockHolder>(0);
    boolean holdsKey = false;
    for (RowLockClaim other : queue.granted) {
      holdsKey |= other.isGranted() && other.holder.equals(claim.holder);
      if (claim.isBlockedBy(other)) {
        blockers.add(other.holder);
      }
    }
    for (RowLockClaim other : holdsKey || claim.urgent ? List.<RowLockClaim>of() : queue.waiting) {
      if (other.equals(claim)) {
        break;
      }
      if ((other.urgent || other.overtakenCount >= MAX_OVERTAKEN_COUNT)
          && other.isBlockedBy(claim)) {
        blockers.add(other.holder);
      }
    }
    return blockers;
  }

  private static void countOvertaken(List<RowLockClaim> earlierWaiters, RowLockClaim claim) {
    for (RowLockClaim waiter : earlierWaiters) {
      waiter.overtakenCount += waiter.isBlockedBy(claim) ? 1 : 0;
    }
  }

  private static void grantClaim(Queue queue, RowLockClaim claim) {
    queue.granted.add(claim);
    endWait(claim, RowLockClaim.Phase.GRANTED);
  }

  private static void endWait(RowLockClaim claim, RowLockClaim.Phase phase) {
    claim.phase = phase;
    claim.waitEnded.complete(Unit.VALUE);
  }
}
