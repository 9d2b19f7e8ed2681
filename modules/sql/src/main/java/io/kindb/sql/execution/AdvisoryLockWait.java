package io.kindb.sql.execution;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.advisory.AdvisoryLocks;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** One wait for an advisory lock, by polling. It ends a deadlock that the session is part of. */
final class AdvisoryLockWait {
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long MAX_SEARCH_JITTER_MILLIS = 200;

  private final EventLoop loop;
  private final SessionContext session;
  private final LockSettings settings;
  private final long startMillis;
  private long nextSearchMillis;

  AdvisoryLockWait(Frame frame) {
    loop = frame.getExecution().getServices().loop();
    session = frame.getSession();
    settings = session.getLockSettings();
    startMillis = loop.getMonotonicMillis();
    nextSearchMillis = startMillis + settings.deadlockTimeoutMillis();
  }

  /** Repeats {@code attempt} until it acquires the lock. */
  Promise<Unit> awaitLock(Supplier<Promise<AdvisoryLocks.Acquisition>> attempt) {
    return Promise.repeatWhile(
            () ->
                attempt
                    .get()
                    .then(
                        acquisition ->
                            acquisition instanceof AdvisoryLocks.Conflict conflict
                                ? awaitNextAttempt(conflict).map(_ -> true)
                                : Promise.of(false)))
        .andFinally(() -> session.getAdvisoryLocks().setAwaitedConflict(null));
  }

  private Promise<Unit> awaitNextAttempt(AdvisoryLocks.Conflict conflict) {
    long nowMillis = loop.getMonotonicMillis();
    if (settings.lockTimeoutMillis() > 0
        && nowMillis - startMillis >= settings.lockTimeoutMillis()) {
      throw LockSettings.createTimeoutError();
    }
    session.getAdvisoryLocks().setAwaitedConflict(conflict);
    if (nowMillis < nextSearchMillis) {
      return loop.sleep(POLL_INTERVAL_MILLIS);
    }
    nextSearchMillis =
        nowMillis
            + settings.deadlockTimeoutMillis()
            + loop.getRandom().nextLong(MAX_SEARCH_JITTER_MILLIS);
    return findCycle(conflict).then(found -> found ? confirmDeadlock(conflict) : Promise.done());
  }

  /** Hides this wait during a second search, so that no other waiter of the cycle fails as well. */
  private Promise<Unit> confirmDeadlock(AdvisoryLocks.Conflict conflict) {
    session.getAdvisoryLocks().setAwaitedConflict(null);
    return findCycle(conflict)
        .then(
            found ->
                found
                    ? Promise.failed(
                        new SqlException(SqlState.DEADLOCK_DETECTED, "deadlock detected"))
                    : Promise.done());
  }

  private Promise<Boolean> findCycle(AdvisoryLocks.Conflict conflict) {
    return conflict.listHolders().then(holderIds -> reachesSession(holderIds, new HashSet<>()));
  }

  /**
   * Yields whether this session is among {@code processIds} or their direct or indirect blockers.
   */
  private Promise<Boolean> reachesSession(List<Integer> processIds, Set<Integer> visitedIds) {
    if (processIds.isEmpty() || processIds.contains(settings.processId())) {
      return Promise.of(!processIds.isEmpty());
    }
    return Promise.all(
            processIds.stream().filter(visitedIds::add).map(session::listBlockers).toList())
        .then(
            blockers ->
                reachesSession(blockers.stream().flatMap(List::stream).toList(), visitedIds));
  }
}
