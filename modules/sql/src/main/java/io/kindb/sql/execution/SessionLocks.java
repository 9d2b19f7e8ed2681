package io.kindb.sql.execution;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.advisory.AdvisoryKey;
import io.kindb.kvclient.advisory.AdvisoryLocks;
import io.kindb.partition.protocol.Condition;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.activity.SessionStatus;
import io.kindb.transaction.CommitGuard;
import io.kindb.transaction.Database;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The advisory locks of one session. A session may take a key many times, for its transaction or
 * for itself; the cluster-wide lock is held while any of those acquisitions lasts.
 */
public final class SessionLocks implements CommitGuard {
  private static final int MAX_KEY_COUNT = 1_000;
  private static final long HEAP_BYTES_PER_KEY = 256;

  private static final class HeldLock {
    final AdvisoryLocks.Lock lock;
    long sessionHoldCount;
    boolean heldByTransaction;
    long savedSessionHoldCount;
    boolean savedHeldByTransaction;

    HeldLock(AdvisoryLocks.Lock lock) {
      this.lock = lock;
    }
  }

  private final Database database;
  private final int processId;
  private final MemoryAccount memory;
  private final Map<AdvisoryKey, HeldLock> locksByKey = new LinkedHashMap<>();

  private Promise<Boolean> lastCall = Promise.of(false);
  private AdvisoryLocks.@Nullable Conflict awaitedConflict;
  private @Nullable AdvisoryKey lastRequestedKey;

  public SessionLocks(Database database, int processId, ConnectionAccount account) {
    memory = account.openAccount(MemoryUse.SESSIONS);
    this.database = database;
    this.processId = processId;
  }

  /** Yields the session whose advisory lock this one waits for, if there is one. */
  public Promise<List<Integer>> listBlockers() {
    return awaitedConflict == null ? Promise.of(List.of()) : awaitedConflict.listHolders();
  }

  void setAwaitedConflict(AdvisoryLocks.@Nullable Conflict conflict) {
    awaitedConflict = conflict;
  }

  /** Returns the held keys, and last the one that the session waits for. */
  public List<SessionStatus.AdvisoryLock> describeLocks() {
    var locks = new ArrayList<SessionStatus.AdvisoryLock>();
    locksByKey
        .keySet()
        .forEach(key -> locks.add(new SessionStatus.AdvisoryLock(key, /* isGranted= */ true)));
    if (awaitedConflict != null && lastRequestedKey != null) {
      locks.add(new SessionStatus.AdvisoryLock(lastRequestedKey, /* isGranted= */ false));
    }
    return locks;
  }

  public boolean isEmpty() {
    return locksByKey.isEmpty();
  }

  @Override
  public List<Condition> listConditions() {
    if (locksByKey.isEmpty()) {
      return List.of();
    }
    // Of the locks that share a row, the first acquired has the oldest condition.
    var conditionsByKey = new TreeMap<byte[], Condition>(Bytes.ORDER);
    for (HeldLock held : locksByKey.values()) {
      Condition condition = held.lock.createCondition();
      conditionsByKey.putIfAbsent(condition.key(), condition);
    }
    return List.copyOf(conditionsByKey.values());
  }

  /** Fails with 08006 if another session has taken a lock while this node was declared dead. */
  @Override
  public Promise<Unit> confirmLocks() {
    return Promise.all(locksByKey.values().stream().map(held -> held.lock.confirm()).toList())
        .map(
            confirmations -> {
              if (confirmations.contains(false)) {
                throw new SqlException(
                        SqlState.CONNECTION_FAILURE,
                        "this session lost an advisory lock while its node was unreachable")
                    .withField(SqlException.Field.HINT, "Open a new connection.");
              }
              return Unit.VALUE;
            });
  }

  @Override
  public void recordUnknownCommit() {
    locksByKey.values().forEach(held -> held.lock.recordUnknownCommit());
  }

  public void createCheckpoint() {
    for (HeldLock held : locksByKey.values()) {
      held.savedSessionHoldCount = held.sessionHoldCount;
      held.savedHeldByTransaction = held.heldByTransaction;
    }
  }

  /** Ends the acquisitions since the checkpoint. A key that was unlocked since stays unlocked. */
  public void restoreCheckpoint(boolean includesSessionLevel) {
    for (HeldLock held : locksByKey.values()) {
      if (includesSessionLevel) {
        held.sessionHoldCount = Math.min(held.sessionHoldCount, held.savedSessionHoldCount);
      }
      held.heldByTransaction &= held.savedHeldByTransaction;
    }
    releaseUnusedLocks();
  }

  public void endTransaction() {
    if (!locksByKey.isEmpty()) {
      locksByKey.values().forEach(held -> held.heldByTransaction = false);
      releaseUnusedLocks();
    }
  }

  /** Ends all session-level acquisitions. Those of the current transaction remain. */
  public void unlockAll() {
    locksByKey.values().forEach(held -> held.sessionHoldCount = 0);
    releaseUnusedLocks();
  }

  /**
   * Calls that acquire a key take turns, with their waits. So a session never conflicts with
   * itself, and takes the keys of a statement in the order of its rows.
   */
  Promise<Boolean> runSerially(Supplier<Promise<Boolean>> call) {
    lastCall = lastCall.handle(_ -> call.get(), _ -> call.get());
    return lastCall;
  }

  /**
   * Must be called {@linkplain #runSerially in turn}.
   *
   * @param statementCheck throws if the statement has ended, which then acquires nothing
   */
  Promise<AdvisoryLocks.Acquisition> tryLock(
      AdvisoryKey key, int databaseId, boolean forTransaction, Runnable statementCheck) {
    return acquireKey(key, databaseId, statementCheck)
        .map(
            acquisition -> {
              if (acquisition instanceof AdvisoryLocks.Lock lock) {
                recordAcquisition(
                    locksByKey.computeIfAbsent(key, _ -> acceptLock(lock, statementCheck)),
                    forTransaction);
              }
              return acquisition;
            })
        .andFinally(this::updateMemory);
  }

  /** Ends one session-level acquisition, and returns false if there is none. */
  boolean unlock(AdvisoryKey key) {
    HeldLock held = locksByKey.get(key);
    if (held == null || held.sessionHoldCount == 0) {
      return false;
    }
    held.sessionHoldCount--;
    releaseUnusedLocks();
    return true;
  }

  private Promise<AdvisoryLocks.Acquisition> acquireKey(
      AdvisoryKey key, int databaseId, Runnable statementCheck) {
    statementCheck.run();
    HeldLock existing = locksByKey.get(key);
    if (existing != null) {
      return Promise.of(existing.lock);
    }
    if (locksByKey.size() >= MAX_KEY_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can hold at most %d advisory locks".formatted(MAX_KEY_COUNT));
    }
    MemoryRefusals.resizeOrRefuse(memory, (locksByKey.size() + 1) * HEAP_BYTES_PER_KEY);
    lastRequestedKey = key;
    return database.tryAdvisoryLock(key, databaseId, processId);
  }

  private static HeldLock acceptLock(AdvisoryLocks.Lock lock, Runnable statementCheck) {
    try {
      statementCheck.run();
    } catch (SqlException ended) {
      lock.release();
      throw ended;
    }
    return new HeldLock(lock);
  }

  private static void recordAcquisition(HeldLock held, boolean forTransaction) {
    if (forTransaction) {
      held.heldByTransaction = true;
    } else {
      held.sessionHoldCount++;
    }
  }

  private void releaseUnusedLocks() {
    for (Iterator<HeldLock> iterator = locksByKey.values().iterator(); iterator.hasNext(); ) {
      HeldLock held = iterator.next();
      if (held.sessionHoldCount == 0 && !held.heldByTransaction) {
        iterator.remove();
        held.lock.release();
      }
    }
    updateMemory();
  }

  private void updateMemory() {
    memory.forceResize(locksByKey.size() * HEAP_BYTES_PER_KEY);
  }
}
