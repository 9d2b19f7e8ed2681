package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.kvclient.StatementWaits.Phase;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.execution.AttemptMode.Flag;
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

  private static final Set<Reason> CATALOG_REASONS =
      Set.of(
          Reason.STALE_CATALOG,
          Reason.CATALOG_SUPERSEDED,
          Reason.PARTITION_BEHIND,
          Reason.SCHEMA_CHANGING);

  /** After this many, an attempt confirms its catalog version before its body, and not after it. */
  private static final int MAX_UNCONFIRMED_ATTEMPT_COUNT = 2;

  private final TransactionState state;
  private final CompletionMode kind;
  private final StatementSettings settings;
  private final StatementBody<T> body;
  private Snapshot snapshot;
  private AttemptMode mode;
  private boolean isNested;

  /** Counts the attempts whose catalog version was replaced before a partition confirmed it. */
  private int unconfirmedAttemptCount;

  private @Nullable RetryWait retries;

  private @Nullable StatementAttempt statementAttempt;
  private @Nullable WriteAttempt writeAttempt;

  /** The result of {@code statementAttempt}, or null if the body has to run. */
  private @Nullable T result;

  /** The position between the locks of the body and those of the checks. */
  private long checkLockMark;

  /** The position between the checks' awaited locks and those of the latest attempt's checks. */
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
    Phase callerPhase = settings.waits().startPhase(Phase.BODY);
    return Promise.repeatWhile(this::runAttempt)
        .andFinally(
            () -> {
              closeSnapshot();
              settings.waits().startPhase(callerPhase);
            })
        .map(_ -> requireNonNull(result));
  }

  /** As {@link #execute}, for a statement of a function or trigger. */
  public Promise<T> executeNested() {
    isNested = true;
    return execute();
  }

  /** Yields whether another attempt follows. */
  private Promise<Boolean> runAttempt() {
    settings.cancellation().throwIfCancelled();
    if (!isNested) {
      state.clearConfirmedCaller();
    }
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
    return endAttempt(
        schema,
        () -> confirmError(schema, failure instanceof StatementFailure own ? own.error : failure));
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
    if (mode.hasFlag(Flag.HOLDS_AWAITED_LOCKS)) {
      mode = mode.withoutFlag(Flag.HOLDS_AWAITED_LOCKS);
      return state.releaseStatementLocks(checkLockMark).then(_ -> runBody(schema));
    }
    // An older snapshot may precede the backfill of an index or table that this version reads.
    if (statementAttempt != null && statementAttempt.getCatalogVersion() != schema.getVersion()) {
      unconfirmedAttemptCount += statementAttempt.getKeyReader().isVersionConfirmed() ? 0 : 1;
      mode =
          mode.withNewCatalog(
              statementAttempt.getKeyReader().isVersionConfirmed(),
              /* hadFinished= */ result != null,
              statementAttempt.hasLockRequest());
    }
    result = null;
    if (statementAttempt != null) {
      prepareSnapshot(schema, statementAttempt.getReads());
    }
    snapshot.setWaits(settings.waits());
    var attempt = new StatementAttempt(state, schema, snapshot, settings, mode, statementAttempt);
    statementAttempt = attempt;
    // Pinned reads confirm no version, and an unconfirmed lock request fails on any newer one.
    if (mode.hasFlag(Flag.LOCKING_BODY_SUPERSEDED) && snapshot.hasNoUncertaintyInterval()) {
      return attempt.confirmCatalog().then(_ -> runValidatedBody(attempt));
    }
    return mode.needsGlobalSnapshot() || (kind == CompletionMode.IN_BLOCK && isRepeatableRead())
        ? attempt.getKeyReader().requireGlobalTimestamp().then(_ -> startBody(attempt))
        : startBody(attempt);
  }

  /** A body that outlasts each catalog version before its first request would never finish. */
  private Promise<T> startBody(StatementAttempt attempt) {
    return unconfirmedAttemptCount >= MAX_UNCONFIRMED_ATTEMPT_COUNT
        ? attempt.confirmCatalog().then(_ -> runValidatedBody(attempt))
        : runValidatedBody(attempt);
  }

  /** Keeps or replaces the snapshot that {@code previous} has read. */
  private void prepareSnapshot(Schema schema, StatementReads previous) {
    previous.getKeyReader().stopRecording();
    TargetSnapshot targets = previous.findTargetSnapshot();
    if (targets != null) {
      targets.beginAttempt(schema);
      if (targets.repeatsSelection(snapshot.getTimestamp())) {
        snapshot.settleTimestamp();
      }
    }
    if (mode.hasFlag(Flag.NEEDS_NEW_SNAPSHOT)
        && (targets == null || !targets.isFixedAt(snapshot.getTimestamp()))) {
      replaceSnapshot();
    }
  }

  private Promise<T> runValidatedBody(StatementAttempt attempt) {
    Promise<T> value = runBodyAndValidateReads(attempt);
    return isNested || !StagedColumnWait.isNeeded(state, attempt.schema)
        ? value
        : value.map(
            bodyResult -> {
              StagedColumnWait.checkStatement(attempt);
              return bodyResult;
            });
  }

  /** An error may result from inconsistent reads too. */
  private Promise<T> runBodyAndValidateReads(StatementAttempt attempt) {
    return body.run(attempt)
        .handle(
            value -> attempt.getReads().validateReads().map(_ -> value),
            failure ->
                failure instanceof SqlException error
                        && !isIndependentOfCatalog(error.getSqlState())
                    ? attempt.getReads().validateReads().then(_ -> Promise.failed(failure))
                    : Promise.failed(failure));
  }

  /** Writes that cannot be recomputed move to a new catalog version. */
  private static boolean canReuseWrites(StatementAttempt attempt, Schema schema) {
    if (attempt.isRetryDisabled()) {
      attempt.getWrites().moveToSchema(schema);
      return true;
    }
    return attempt.getCatalogVersion() == schema.getVersion();
  }

  private Promise<Unit> runWrites(Schema schema, StatementAttempt attempt) {
    attemptLockMark = state.getLockMark();
    if (!mode.hasFlag(Flag.HOLDS_AWAITED_LOCKS)) {
      checkLockMark = attemptLockMark;
    }
    WriteSet writeSet = attempt.createWriteSet(mode);
    if (writeSet.isEmpty() && kind != CompletionMode.RECHECK && kind != CompletionMode.COMMIT) {
      return Promise.done();
    }
    writeAttempt = new WriteAttempt(attempt, kind, schema);
    settings.waits().startPhase(Phase.CHECKS);
    return writeAttempt.execute(writeSet, !mode.hasFlag(Flag.VERIFIES_CHECKS));
  }

  /** What was derived from the catalog alone needs a partition's confirmation (I13). */
  private boolean needsConfirmation() {
    return statementAttempt != null
        && statementAttempt.needsConfirmation()
        && !(isNested && state.isConfirmedByCaller(statementAttempt.getCatalogVersion()))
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
    // The body's result includes the changes of its nested statements.
    if (statementAttempt != null && statementAttempt.undoNestedChanges()) {
      result = null;
    }
    settings.waits().startPhase(Phase.RETRY);
    Promise<Unit> retried =
        failure instanceof RetryException retry
            ? Promise.start(() -> prepareRetry(schema, retry))
            : Promise.failed(failure);
    return retried.handle(
        _ -> {
          settings.waits().startPhase(Phase.BODY);
          return Promise.of(true);
        },
        error -> state.releaseStatementLocks(0).then(_ -> Promise.failed(error)));
  }

  /** Completes when the next attempt may begin, or fails with the client's error. */
  private Promise<Unit> prepareRetry(Schema schema, RetryException retry) {
    settings.cancellation().throwIfCancelled();
    if (isNested && restartsBlock(retry)) {
      throw retry;
    }
    AttemptMode.Transition transition = mode.selectTransition(describeFailure(retry));
    // An attempt that was not locking finds the lock again, and waits for it, in its new mode.
    LockTarget blockedLock = mode.isLocking() ? retry.findLockTarget() : null;
    mode = transition.nextMode();
    settings.waits().recordRetry(retry.getReason());

    if (retries == null) {
      retries = new RetryWait(state, settings.lockSettings());
    }
    RetryWait wait = retries;
    Promise<Unit> ancestorsLocked =
        blockedLock != null && mode.hasFlag(Flag.HOLDS_AWAITED_LOCKS)
            ? new AncestorLockWait(
                    state, schema, state.createCancellationCheck(settings.cancellation()))
                .tryAcquireLocks(retry.getRetainedTargets())
            : null;
    if (ancestorsLocked != null) {
      state.recordAwaitedRow(requireNonNull(blockedLock).key());
      return ancestorsLocked.recover(failure -> handleWaitFailure(schema, failure));
    }
    return undoAttempt(transition.repetition(), retry)
        .then(
            _ ->
                transition.verifiesLocks()
                    ? state.verifyLocks(retry.getReason() == Reason.CASCADE_RUNNING)
                    : Promise.done())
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

  private AttemptMode.Failure describeFailure(RetryException retry) {
    Reason reason = retry.getReason();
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
            || !(statementAttempt.isRetryDisabled() || (needsNewSnapshot && hasPinnedView()));
    if (statementAttempt != null && statementAttempt.hasFixedNestedTargets()) {
      canRunBody &= !(restartsBlock(retry) || CATALOG_REASONS.contains(reason));
    }
    return restartsBlock(retry)
        ? new AttemptMode.Failure(
            reason,
            false,
            CompletionMode.AUTOCOMMIT,
            isRepeatableRead(),
            Progress.UNFINISHED,
            canRunBody)
        : new AttemptMode.Failure(
            reason, retry.retainsLock(), kind, isRepeatableRead(), progress, canRunBody);
  }

  /**
   * Returns whether a block's only statement runs again, where an earlier one would forbid that.
   */
  private boolean restartsBlock(RetryException retry) {
    return state.isSoleStatementRunning()
        && (retry.getReason() == Reason.DEADLOCK || retry.getReason() == Reason.LOCKS_LOST);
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

        // The old snapshot would lead to the same key again.
        if (retry.getReason() == Reason.KEY_CONFLICT) {
          replaceSnapshot();
        }
        yield state.releaseStatementLocks(0);
      }
    };
  }

  /**
   * Waits until {@code target} is free, and keeps it only with {@link Flag#HOLDS_AWAITED_LOCKS}.
   */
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
              return mode.hasFlag(Flag.HOLDS_AWAITED_LOCKS)
                  ? Promise.done()
                  : state.releaseStatementLocks(mark);
            },
            failure -> handleWaitFailure(schema, failure));
  }

  private Promise<Unit> handleWaitFailure(Schema schema, RuntimeException failure) {
    return failure instanceof RetryException retry
        ? prepareRetry(schema, retry)
        : Promise.failed(failure);
  }

  /** Has no effect under REPEATABLE READ, or on a pinned snapshot. */
  private void replaceSnapshot() {
    mode = mode.withoutFlag(Flag.NEEDS_NEW_SNAPSHOT);
    if (!isRepeatableRead() && !hasPinnedView()) {
      snapshot = snapshot.createReplacement();
    }
  }

  private void closeSnapshot() {
    if (!isRepeatableRead()) {
      snapshot.close();
    }
  }

  private boolean hasPinnedView() {
    return statementAttempt != null && statementAttempt.getReads().findPinnedView() != null;
  }

  private boolean isRepeatableRead() {
    return state.getRepeatableSnapshot() != null;
  }
}
