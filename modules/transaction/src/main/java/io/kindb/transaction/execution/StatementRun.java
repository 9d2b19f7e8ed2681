package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.constraint.InsertPlan;
import io.kindb.transaction.execution.AttemptMode.Progress;
import io.kindb.transaction.execution.AttemptMode.Repetition;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats attempts at one statement until one succeeds or fails for good. {@link AttemptMode}
 * decides what each attempt repeats.
 *
 * <p>Invariant: under READ COMMITTED, a snapshot is read under one catalog version only, unless it
 * is pinned and the tables are the same in both, or it is a fixed {@link TargetSnapshot}.
 */
public final class StatementRun<T> {
  /** After this many, the body reads a global snapshot, which outlasts its catalog version. */
  private static final int MAX_SUPERSEDED_COUNT = 2;

  private final TransactionState state;
  private final CompletionMode kind;
  private final StatementSettings settings;
  private final StatementBody<T> body;
  private Snapshot snapshot;
  private AttemptMode mode;
  private @Nullable RetryWait retries;
  private int conflictCount;

  /**
   * Whether the next body reads a new snapshot, unless the statement is bound to the current one.
   */
  private boolean snapshotOutdated;

  /** How often a new catalog version has ended the body after its first read. */
  private int supersededCount;

  /** Whether a new catalog version has repeated a body that requests locks. */
  private boolean lockingBodySuperseded;

  /** Whether one has repeated a body that reads. The commit of an insert plan passes no version. */
  private boolean readingBodySuperseded;

  private @Nullable StatementAttempt statementAttempt;
  private @Nullable WriteAttempt writeAttempt;

  /** The result of {@code statementAttempt}, or null if the body has to run. */
  private @Nullable T result;

  /** The position between the locks of the body and those of the checks. */
  private long checkLockMark;

  /** Whether the checks have retained locks after {@code checkLockMark} from earlier attempts. */
  private boolean hasAwaitedLocks;

  /** The position between those locks and the ones of the latest attempt's checks. */
  private long attemptLockMark;

  public StatementRun(
      TransactionState state,
      CompletionMode kind,
      StatementSettings settings,
      StatementBody<T> body) {
    this.state = state;
    this.kind = kind;
    this.settings = settings;
    this.body = body;
    snapshot =
        isRepeatableRead()
            ? requireNonNull(state.getRepeatableSnapshot())
            : new Snapshot(state.getGateway());
    mode = AttemptMode.selectFirstMode(kind);
  }

  public Promise<T> execute() {
    state.retainLocks();
    return Promise.repeatWhile(this::runAttempt)
        .andFinally(this::closeSnapshot)
        .map(_ -> requireNonNull(result));
  }

  /** Yields whether another attempt follows. */
  private Promise<Boolean> runAttempt() {
    settings.cancellation().throwIfCancelled();
    Schema schema = state.getTransactionSchema().selectSchema(kind);
    writeAttempt = null;
    state.beginAttempt(settings, mode.isLocking(), kind == CompletionMode.AUTOCOMMIT);
    return Promise.start(() -> runBody(schema))
        .handle(value -> continueAttempt(schema, value), failure -> failAttempt(schema, failure));
  }

  /** The later steps are chained only now, since those of most reads complete at once. */
  private Promise<Boolean> continueAttempt(Schema schema, T value) {
    StatementAttempt attempt = requireNonNull(statementAttempt);
    boolean isReused = result != null;
    result = value;
    return Promise.start(
            () ->
                isReused
                    ? runWrites(schema, attempt)
                    : attempt.finishBody().then(_ -> runWrites(schema, attempt)))
        .handle(_ -> completeAttempt(schema), failure -> failAttempt(schema, failure));
  }

  private Promise<Boolean> completeAttempt(Schema schema) {
    if (kind == CompletionMode.IN_BLOCK
        && !state.getResources().openBlocks().isAdmitted(state, schema)) {
      return handleFailure(schema, new RetryException(Reason.SCHEMA_CHANGING));
    }
    return needsConfirmation() ? endAttempt(schema, this::confirmVersion) : finish();
  }

  private Promise<Boolean> failAttempt(Schema schema, RuntimeException failure) {
    return endAttempt(schema, () -> confirmError(schema, failure));
  }

  private Promise<Boolean> endAttempt(Schema schema, Supplier<Promise<Unit>> confirmation) {
    return Promise.start(confirmation)
        .handle(_ -> finish(), failure -> handleFailure(schema, failure));
  }

  /** Yields the body's result, which is that of an earlier attempt if its writes are reused. */
  private Promise<T> runBody(Schema schema) {
    if (schema.getVersion() < settings.minCatalogVersion()) {
      throw new RetryException(Reason.STALE_CATALOG);
    }
    state.getTransactionSchema().adoptSchema(schema);
    if (result != null && canReuseWrites(requireNonNull(statementAttempt), schema)) {
      return Promise.of(result);
    }
    if (hasAwaitedLocks) {
      hasAwaitedLocks = false;
      return state.releaseStatementLocks(checkLockMark).then(_ -> runBody(schema));
    }
    // An older snapshot may precede the backfill of an index or table that this version reads.
    if (statementAttempt != null && statementAttempt.getCatalogVersion() != schema.getVersion()) {
      supersededCount +=
          result == null && statementAttempt.getKeyReader().isVersionConfirmed() ? 1 : 0;
      readingBodySuperseded |= statementAttempt.getKeyReader().isVersionConfirmed();
      lockingBodySuperseded |= statementAttempt.hasLockRequest();
      snapshotOutdated = true;
    }
    result = null;
    if (statementAttempt != null) {
      statementAttempt.getKeyReader().stopRecording();
    }
    TargetSnapshot targetSnapshot =
        statementAttempt == null ? null : statementAttempt.findTargetSnapshot();
    if (targetSnapshot != null) {
      targetSnapshot.beginAttempt(schema);
      if (targetSnapshot.repeatsSelection(snapshot.getTimestamp())) {
        snapshot.settleTimestamp();
      }
    }
    if (snapshotOutdated
        && (targetSnapshot == null || !targetSnapshot.isFixedAt(snapshot.getTimestamp()))) {
      replaceSnapshot();
    }
    var attempt =
        new StatementAttempt(
            state, schema, snapshot, settings, mode.access(), findPinnedView(), targetSnapshot);
    statementAttempt = attempt;
    // Pinned reads confirm no version, and an unconfirmed lock request fails on any newer one.
    if (lockingBodySuperseded && snapshot.hasNoUncertaintyInterval()) {
      return attempt.confirmCatalog().then(_ -> runValidatedBody(attempt));
    }
    return supersededCount >= MAX_SUPERSEDED_COUNT
            || (kind == CompletionMode.IN_BLOCK && isRepeatableRead())
        ? attempt.getKeyReader().requireGlobalTimestamp().then(_ -> runValidatedBody(attempt))
        : runValidatedBody(attempt);
  }

  /** An error may result from inconsistent reads too. */
  private Promise<T> runValidatedBody(StatementAttempt attempt) {
    return body.run(attempt)
        .handle(
            value -> attempt.validateReads().map(_ -> value),
            failure ->
                failure instanceof SqlException error
                        && !isIndependentOfCatalog(error.getSqlState())
                    ? attempt.validateReads().then(_ -> Promise.failed(failure))
                    : Promise.failed(failure));
  }

  /** Writes that cannot be recomputed move to a new catalog version. */
  private static boolean canReuseWrites(StatementAttempt attempt, Schema schema) {
    if (attempt.isRetryDisabled()) {
      attempt.moveWrites(schema);
      return true;
    }
    return attempt.getCatalogVersion() == schema.getVersion();
  }

  private Promise<Unit> runWrites(Schema schema, StatementAttempt attempt) {
    attemptLockMark = state.getLockMark();
    if (!hasAwaitedLocks) {
      checkLockMark = attemptLockMark;
    }
    Write.PatchRow patch = attempt.findPatchToCommit();
    if (patch != null) {
      return createWriteAttempt(schema).commitPatch(patch);
    }
    StatementWrites writes = attempt.getWrites();
    InsertPlan insertPlan = writes.findInsertPlan();
    // The request of the plan is reused, so an attempt must not add conditions to it.
    if (insertPlan != null
        && !readingBodySuperseded
        && !mode.verifies()
        && !mode.isLocking()
        && settings.commitGuard().listConditions().isEmpty()) {
      return createWriteAttempt(schema).commitInserts(insertPlan);
    }
    if (writes.mixesBlindDeletes()) {
      throw new RetryException(Reason.WRITE_CONFLICT);
    }
    return checksBuffer() || !writes.isEmpty()
        ? createWriteAttempt(schema).execute(attempt, !mode.verifies())
        : Promise.done();
  }

  private boolean checksBuffer() {
    return kind == CompletionMode.RECHECK || kind == CompletionMode.COMMIT;
  }

  /** What was derived from the catalog alone needs a partition's confirmation (I13). */
  private boolean needsConfirmation() {
    return statementAttempt != null
        && statementAttempt.needsConfirmation()
        && (writeAttempt == null || !writeAttempt.isVersionConfirmed());
  }

  private Promise<Unit> confirmVersion() {
    return needsConfirmation()
        ? requireNonNull(statementAttempt).getKeyReader().confirmVersion()
        : Promise.done();
  }

  private Promise<Unit> confirmError(Schema schema, RuntimeException failure) {
    if (!(failure instanceof SqlException error) || isIndependentOfCatalog(error.getSqlState())) {
      return Promise.failed(failure);
    }
    if (writeAttempt != null && writeAttempt.wasOptimistic()) {
      return Promise.failed(new RetryException(Reason.CHECK_CONFLICT));
    }
    if (state.getTransactionSchema().awaitsConstraint(schema, error)) {
      return Promise.failed(new RetryException(Reason.SCHEMA_CHANGING));
    }
    return confirmVersion().then(_ -> Promise.failed(failure));
  }

  private static boolean isIndependentOfCatalog(SqlState sqlState) {
    return sqlState == SqlState.SERIALIZATION_FAILURE
        || sqlState == SqlState.STATEMENT_COMPLETION_UNKNOWN
        || sqlState == SqlState.LOCK_NOT_AVAILABLE
        || sqlState == SqlState.QUERY_CANCELED;
  }

  private Promise<Boolean> finish() {
    if (writeAttempt != null) {
      writeAttempt.finish();
    }
    if (kind == CompletionMode.AUTOCOMMIT) {
      return state.releaseStatementLocks(0).map(_ -> false);
    }

    state.retainLocks();
    return Promise.of(false);
  }

  private Promise<Boolean> handleFailure(Schema schema, RuntimeException failure) {
    if (statementAttempt != null) {
      statementAttempt.endLockWaits();
    }
    if (writeAttempt != null) {
      writeAttempt.undoWrites();
      writeAttempt.finish();
      // Its commit conditions are not retained during the wait for the next attempt.
      writeAttempt = null;
    }
    Promise<Unit> retried =
        failure instanceof RetryException retry
            ? Promise.start(() -> prepareRetry(schema, retry))
            : Promise.failed(failure);
    return retried.handle(
        _ -> Promise.of(true),
        error -> state.releaseStatementLocks(0).then(_ -> Promise.failed(error)));
  }

  /** Completes when the next attempt may begin, or fails with the client's error. */
  private Promise<Unit> prepareRetry(Schema schema, RetryException retry) {
    settings.cancellation().throwIfCancelled();
    AttemptMode.Transition transition = mode.selectTransition(describeFailure(retry.getReason()));
    // An attempt that was not locking finds the lock again, and waits for it, in its new mode.
    LockTarget blockedLock = mode.isLocking() ? retry.findLockTarget() : null;
    mode = transition.nextMode();
    hasAwaitedLocks = retry.retainsLock() && transition.repetition() == Repetition.CHECKS;
    if (retries == null) {
      retries = new RetryWait(state, settings.lockSettings());
    }
    RetryWait wait = retries;
    return undoAttempt(transition.repetition(), retry)
        .then(_ -> checkBlockCanCommit(retry.getReason()))
        .then(
            _ ->
                kind.commits() && retry.getReason() == Reason.CHECK_CONFLICT
                    ? settings.commitGuard().confirmLocks()
                    : Promise.done())
        .then(
            _ ->
                blockedLock == null
                    ? wait.awaitRetry(retry, schema)
                    : awaitLock(schema, blockedLock));
  }

  private AttemptMode.Failure describeFailure(Reason reason) {
    Progress progress = Progress.UNFINISHED;
    if (result != null) {
      progress =
          requireNonNull(statementAttempt).hasOnlyPlainInserts()
              ? Progress.PLAIN_INSERTS
              : Progress.FINISHED;
    }
    boolean needsNewSnapshot =
        reason == Reason.READ_RESTART
            || reason == Reason.WRITE_CONFLICT
            || reason == Reason.KEY_CONFLICT;
    boolean canRunBody =
        statementAttempt == null
            || !(statementAttempt.isRetryDisabled()
                || (needsNewSnapshot && findPinnedView() != null));
    return new AttemptMode.Failure(reason, kind, isRepeatableRead(), progress, canRunBody);
  }

  private Promise<Unit> undoAttempt(Repetition repetition, RetryException retry) {
    return switch (repetition) {
      case NONE -> Promise.failed(retry.toSqlException());
      // The checks lock the written rows again, and the commit compares their versions.
      case CHECKS ->
          state.releaseStatementLocks(
              retry.getReason() == Reason.LOCKS_LOST || retry.getReason() == Reason.DEADLOCK
                  ? 0
                  : retry.retainsLock() ? attemptLockMark : checkLockMark);
      case READS -> {
        result = null;
        yield Promise.done();
      }
      case BODY -> {
        result = null;
        snapshotOutdated = true;
        // The old snapshot would lead to the same key again.
        if (retry.getReason() == Reason.KEY_CONFLICT) {
          replaceSnapshot();
        }
        yield state.releaseStatementLocks(0);
      }
    };
  }

  /**
   * A conflict that repeats may come from an earlier statement's lock, which is lost or holds up
   * the awaited cascade. No retry changes that. The check asks every partition with a lock, so it
   * runs when the count of conflicts has doubled.
   */
  private Promise<Unit> checkBlockCanCommit(Reason reason) {
    boolean awaitsCascade = reason == Reason.CASCADE_RUNNING;
    boolean isBlockConflict =
        kind != CompletionMode.AUTOCOMMIT
            && (awaitsCascade
                || reason == Reason.WRITE_CONFLICT
                || reason == Reason.KEY_CONFLICT
                || reason == Reason.CHECK_CONFLICT);
    return isBlockConflict && ++conflictCount > 1 && Integer.bitCount(conflictCount) == 1
        ? state.verifyLocks(awaitsCascade)
        : Promise.done();
  }

  /** Waits until {@code target} is free, and keeps it only if {@code hasAwaitedLocks} is set. */
  private Promise<Unit> awaitLock(Schema schema, LockTarget target) {
    long mark = state.getLockMark();
    return state
        .createAttemptLocks(
            state.createFence(schema, Set.of(Keys.getRelationId(target.key()))),
            state.createCancellationCheck(settings.cancellation()))
        .acquireLocks(List.of(target), OnConflict.WAIT)
        .handle(
            _ -> {
              state.recordAwaitedRow(target.key());
              return hasAwaitedLocks ? Promise.done() : state.releaseStatementLocks(mark);
            },
            failure ->
                failure instanceof RetryException retry
                    ? prepareRetry(schema, retry)
                    : Promise.failed(failure));
  }

  /** Has no effect under REPEATABLE READ, or on a pinned snapshot. */
  private void replaceSnapshot() {
    snapshotOutdated = false;
    if (!isRepeatableRead() && findPinnedView() == null) {
      snapshot.close();
      snapshot = snapshot.createSuccessor();
    }
  }

  private WriteAttempt createWriteAttempt(Schema schema) {
    writeAttempt = new WriteAttempt(state, kind, settings, schema);
    return writeAttempt;
  }

  private void closeSnapshot() {
    if (!isRepeatableRead()) {
      snapshot.close();
    }
  }

  private StatementAttempt.@Nullable PinnedView findPinnedView() {
    return statementAttempt == null ? null : statementAttempt.findPinnedView();
  }

  private boolean isRepeatableRead() {
    return state.getRepeatableSnapshot() != null;
  }
}
