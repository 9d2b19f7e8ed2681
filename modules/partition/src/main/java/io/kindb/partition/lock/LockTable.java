package io.kindb.partition.lock;

import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Grants row locks in arrival order. A waiting owner's claims conflict with later requests just as
 * held locks do, so a stream of key-share locks cannot starve a delete.
 */
public final class LockTable {
  /** One lock of an owner, in a list with the other sharers or the other writers of its key. */
  static final class Claim {
    final LockOwner owner;
    final RowLock lock;
    @Nullable Claim older;
    @Nullable Claim newer;

    private Claim(LockOwner owner, RowLock lock) {
      this.owner = owner;
      this.lock = lock;
    }
  }

  static final Claim[] NO_CLAIMS = {};

  // Each map holds the newest claim of a key. A hot parent has many key-share claims, which another
  // key-share request never examines.
  private final Map<byte[], Claim> sharersByKey = KeyMap.createLookupMap();
  private final Map<byte[], Claim> writersByKey = KeyMap.createLookupMap();

  /** Returns the owners, holding or waiting, that conflict with {@code lock}. */
  public List<LockOwner> findConflicts(RowLock lock) {
    Claim writer = writersByKey.isEmpty() ? null : writersByKey.get(lock.key());
    Claim sharer =
        !sharersByKey.isEmpty() && lock.mode().conflictsWith(LockMode.KEY_SHARE)
            ? sharersByKey.get(lock.key())
            : null;
    if (writer == null && sharer == null) {
      return List.of();
    }
    var conflicts = new ArrayList<LockOwner>();
    collectConflicts(writer, lock.mode(), conflicts);
    collectConflicts(sharer, lock.mode(), conflicts);
    return conflicts;
  }

  /** Adds the claims of {@code owner}, and grants them once all {@code blockers} are released. */
  public void enqueue(LockOwner owner, List<LockOwner> blockers) {
    addClaims(owner, owner.locks);
    owner.blockerCount = blockers.size() + 1;
    for (LockOwner blocker : blockers) {
      if (!blocker.canBeAwaitedBy(owner.effectiveAge)) {
        owner.effectiveAge = blocker.effectiveAge;
      }
      blocker.requestRelease().onValue(_ -> removeBlocker(owner));
    }
    removeBlocker(owner);
  }

  /** Adds claims without a wait. Once {@code owner} is enqueued, they must have no conflicts. */
  public void addClaims(LockOwner owner, List<RowLock> locks) {
    int claimCount = owner.claims.length;
    owner.claims = Arrays.copyOf(owner.claims, claimCount + locks.size());
    for (RowLock lock : locks) {
      var claim = new Claim(owner, lock);
      owner.claims[claimCount++] = claim;
      claim.older = getClaims(lock).put(lock.key(), claim);
      if (claim.older != null) {
        claim.older.newer = claim;
      }
    }
  }

  /** Removes the claims of a holding or waiting owner. */
  public void release(LockOwner owner) {
    for (Claim claim : owner.claims) {
      removeClaim(claim);
    }
    owner.claims = NO_CLAIMS;
    owner.released.complete(Unit.VALUE);
  }

  private void removeClaim(Claim claim) {
    if (claim.older != null) {
      claim.older.newer = claim.newer;
    }
    if (claim.newer != null) {
      claim.newer.older = claim.older;
    } else if (claim.older != null) {
      getClaims(claim.lock).put(claim.lock.key(), claim.older);
    } else {
      getClaims(claim.lock).remove(claim.lock.key());
    }
  }

  private Map<byte[], Claim> getClaims(RowLock lock) {
    return lock.mode() == LockMode.KEY_SHARE ? sharersByKey : writersByKey;
  }

  private static void collectConflicts(
      @Nullable Claim newest, LockMode mode, List<LockOwner> conflicts) {
    for (Claim claim = newest; claim != null; claim = claim.older) {
      if (claim.lock.mode().conflictsWith(mode)) {
        conflicts.add(claim.owner);
      }
    }
  }

  private static void removeBlocker(LockOwner owner) {
    if (--owner.blockerCount == 0 && !owner.released.isDone()) {
      owner.granted.complete(Unit.VALUE);
    }
  }
}
