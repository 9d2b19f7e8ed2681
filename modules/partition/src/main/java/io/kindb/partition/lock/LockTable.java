package io.kindb.partition.lock;

import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Grants row locks in arrival order. A waiting owner's claims conflict with later requests just as
 * held locks do, so a stream of key-share locks cannot starve a delete.
 */
public final class LockTable {
  private record Claim(LockOwner owner, LockMode mode) {}

  /** A hot parent has many key-share claims, which another key-share request never examines. */
  private static final class KeyClaims {
    final List<LockOwner> sharers = new ArrayList<>(2);
    final List<Claim> writers = new ArrayList<>(2);
  }

  private final Map<byte[], KeyClaims> claimsByKey = KeyMap.createMap();

  /** Returns the owners, holding or waiting, that conflict with {@code lock}. */
  public List<LockOwner> findConflicts(RowLock lock) {
    KeyClaims claims = claimsByKey.isEmpty() ? null : claimsByKey.get(lock.key());
    if (claims == null) {
      return List.of();
    }
    var conflicts = new ArrayList<LockOwner>();
    for (Claim claim : claims.writers) {
      if (claim.mode.conflictsWith(lock.mode())) {
        conflicts.add(claim.owner);
      }
    }
    if (lock.mode().conflictsWith(LockMode.KEY_SHARE)) {
      conflicts.addAll(claims.sharers);
    }
    return conflicts;
  }

  /** Adds the claims of {@code owner}, and grants them once all {@code blockers} are released. */
  public void enqueue(LockOwner owner, List<LockOwner> blockers) {
    for (RowLock lock : owner.locks) {
      KeyClaims claims = claimsByKey.computeIfAbsent(lock.key(), _ -> new KeyClaims());
      if (lock.mode() == LockMode.KEY_SHARE) {
        claims.sharers.add(owner);
      } else {
        claims.writers.add(new Claim(owner, lock.mode()));
      }
    }
    owner.blockerCount = blockers.size() + 1;
    for (LockOwner blocker : blockers) {
      if (!blocker.canBeAwaitedBy(owner.effectiveAge)) {
        owner.effectiveAge = blocker.effectiveAge;
      }
      blocker.released.onValue(_ -> removeBlocker(owner));
    }
    removeBlocker(owner);
  }

  /** Removes the claims of a holding or waiting owner. */
  public void release(LockOwner owner) {
    if (owner.released.isDone()) {
      return;
    }
    for (RowLock lock : owner.locks) {
      KeyClaims claims = claimsByKey.get(lock.key());
      if (claims == null) {
        continue;
      }
      if (lock.mode() == LockMode.KEY_SHARE) {
        claims.sharers.remove(owner);
      } else {
        claims.writers.removeIf(claim -> claim.owner == owner);
      }
      if (claims.sharers.isEmpty() && claims.writers.isEmpty()) {
        claimsByKey.remove(lock.key());
      }
    }
    owner.released.complete(Unit.VALUE);
  }

  private static void removeBlocker(LockOwner owner) {
    if (--owner.blockerCount == 0 && !owner.released.isDone()) {
      owner.granted.complete(Unit.VALUE);
    }
  }
}
