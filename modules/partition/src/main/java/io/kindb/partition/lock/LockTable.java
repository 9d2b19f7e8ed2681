package io.kindb.partition.lock;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Grants commit locks, which last from a vote until its outcome is applied, in arrival order. A
 * waiting owner's claims conflict with later requests just as held locks do, so a stream of
 * key-share locks cannot starve a delete.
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

  /**
   * All locks of a large owner, as a bit for each mode under the 64-bit hash of each key. A hash
   * collision can only add a conflict.
   */
  private record HashedClaims(LockOwner owner, Long2IntOpenHashMap modesByKeyHash) {}

  static final Claim[] NO_CLAIMS = {};

  private static final int MIN_HASHED_LOCK_COUNT = 16;

  /** Bounds the lookups of {@link #findConflicts}. */
  private static final int MAX_HASHED_OWNER_COUNT = 32;

  private static final LockMode[] MODES = LockMode.values();

  private final List<HashedClaims> hashedClaims = new ArrayList<>(0);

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
    List<LockOwner> hashedConflicts =
        hashedClaims.isEmpty() ? List.of() : findHashedConflicts(lock);
    if (writer == null && sharer == null) {
      return hashedConflicts;
    }
    var conflicts = new ArrayList<>(hashedConflicts);
    collectConflicts(writer, lock.mode(), conflicts);
    collectConflicts(sharer, lock.mode(), conflicts);
    return conflicts;
  }

  /** Adds the claims of {@code owner}, and grants them once all {@code blockers} are released. */
  public void enqueue(LockOwner owner, List<LockOwner> blockers) {
    if (owner.locks.size() >= MIN_HASHED_LOCK_COUNT
        && hashedClaims.size() < MAX_HASHED_OWNER_COUNT) {
      addHashedClaims(owner);
    } else {
      addClaims(owner, owner.locks);
    }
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
    if (!hashedClaims.isEmpty()) {
      hashedClaims.removeIf(claims -> claims.owner == owner);
    }
    owner.claims = NO_CLAIMS;
    owner.released.complete(Unit.VALUE);
  }

  private void addHashedClaims(LockOwner owner) {
    var modesByKeyHash = new Long2IntOpenHashMap(owner.locks.size(), Hash.FAST_LOAD_FACTOR);
    for (RowLock lock : owner.locks) {
      long keyHash = Keys.computeHash(lock.key());
      modesByKeyHash.put(keyHash, modesByKeyHash.get(keyHash) | getBit(lock.mode()));
    }
    hashedClaims.add(new HashedClaims(owner, modesByKeyHash));
    owner.locks = List.of();
  }

  private List<LockOwner> findHashedConflicts(RowLock lock) {
    long keyHash = Keys.computeHash(lock.key());
    int conflictingModes = 0;
    for (LockMode mode : MODES) {
      conflictingModes |= mode.conflictsWith(lock.mode()) ? getBit(mode) : 0;
    }
    var conflicts = new ArrayList<LockOwner>(0);
    for (HashedClaims claims : hashedClaims) {
      if ((claims.modesByKeyHash.get(keyHash) & conflictingModes) != 0) {
        conflicts.add(claims.owner);
      }
    }
    return conflicts;
  }

  @SuppressWarnings("EnumOrdinal") // The bits are never stored.
  private static int getBit(LockMode mode) {
    return 1 << mode.ordinal();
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
