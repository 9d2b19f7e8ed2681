package io.kindb.kvclient.lock;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.LockWait;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Waits for one row lock. The lock stays in the leader's queue while the request is repeated, and
 * between two requests the waiter notices cancellation, its timeout and deadlocks.
 */
final class LockWaiter {
  private static final long POLL_MILLIS = 100;

  /** A restartable statement checks early, since its client does not notice if it is the victim. */
  private static final long RESTARTABLE_DEADLOCK_TIMEOUT_MILLIS = 50;

  private static final long MIN_DEADLOCK_INTERVAL_MILLIS = 50;
  private static final long MAX_DEADLOCK_INTERVAL_MILLIS = 1_000;

  private final Gateway gateway;
  private final LockContext context;
  private final LockTarget target;
  private final LockRequest lock;
  private final LockWait wait;
  private final long firstCatalogVersion;
  private final long startMillis;
  private final long deadlineMillis;
  private long deadlockCheckMillis;
  private PartitionResponse.@Nullable Locks response;
  private boolean queued;
  private boolean blockedByMigration;

  LockWaiter(
      Gateway gateway,
      LockContext context,
      TransactionId owner,
      LockTarget target,
      LockRequest lock) {
    this.target = target;
    this.gateway = gateway;
    this.context = context;
    this.lock = lock;
    wait =
        new LockWait(
            owner,
            Keys.getPartitionId(lock.key()),
            gateway.clock().nextTimestamp(),
            context.restartable());
    firstCatalogVersion = context.fence().getTag().version();
    startMillis = gateway.loop().getMonotonicMillis();
    LockSettings settings = context.settings();
    deadlineMillis =
        settings.lockTimeoutMillis() == 0
            ? Long.MAX_VALUE
            : startMillis + settings.lockTimeoutMillis();
    deadlockCheckMillis =
        startMillis
            + (context.restartable()
                ? Math.min(settings.deadlockTimeoutMillis(), RESTARTABLE_DEADLOCK_TIMEOUT_MILLIS)
                : settings.deadlockTimeoutMillis());
  }

  LockWait getWait() {
    return wait;
  }

  /** Adds this wait to {@code counts}, unless the first request has found the lock free. */
  WaitCounts addWaitTo(WaitCounts counts) {
    return queued || response == null || context.fence().getTag().version() != firstCatalogVersion
        ? counts.addWait(blockedByMigration)
        : counts;
  }

  long getElapsedMillis() {
    return gateway.loop().getMonotonicMillis() - startMillis;
  }

  /**
   * Yields a response that is not {@code BUSY}. After a failure, the lock may be held or queued.
   */
  Promise<PartitionResponse.Locks> awaitLock() {
    return Promise.repeatWhile(this::poll).map(_ -> requireNonNull(response));
  }

  /** Yields whether the lock is still busy. */
  private Promise<Boolean> poll() {
    context.cancellationCheck().run();
    long remainingMillis =
        Math.min(deadlineMillis, deadlockCheckMillis) - gateway.loop().getMonotonicMillis();
    return gateway
        .lockRegistry()
        .requestLocks(
            context.fence(),
            context.cancellationCheck(),
            wait.owner(),
            List.of(lock),
            Math.clamp(remainingMillis, 1, POLL_MILLIS),
            /* probes= */ false,
            context.stagesSchema())
        .then(this::handleResponse);
  }

  private Promise<Boolean> handleResponse(PartitionResponse.Locks answer) {
    response = answer;
    boolean isBusy = answer.results().getFirst().status() == LockResult.Status.BUSY;
    queued |= isBusy || answer.waited();
    blockedByMigration |= answer.blockedByMigration();
    if (!isBusy) {
      return Promise.of(false);
    }
    target.checkResult(response.results().getFirst());
    long nowMillis = gateway.loop().getMonotonicMillis();
    if (nowMillis >= deadlineMillis) {
      throw LockSettings.createTimeoutError();
    }
    if (nowMillis < deadlockCheckMillis) {
      return Promise.of(true);
    }
    // A cycle can also close later: when another wait begins, or when a lock passes to a waiter.
    deadlockCheckMillis =
        nowMillis
            + Math.clamp(
                nowMillis - startMillis,
                MIN_DEADLOCK_INTERVAL_MILLIS,
                MAX_DEADLOCK_INTERVAL_MILLIS);
    Promise<?> schemaWaitsEnded =
        context.endsSchemaWaits()
            ? DeadlockSearch.endSchemaWaits(gateway.lockRegistry(), wait)
            : Promise.done();
    return schemaWaitsEnded
        .then(_ -> DeadlockSearch.isVictim(gateway.lockRegistry(), wait))
        .then(
            victim ->
                victim
                    ? Promise.failed(new RetryException(RetryException.Reason.DEADLOCK))
                    : Promise.of(true));
  }
}
