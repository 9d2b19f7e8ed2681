package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.AttemptFence;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.DiskSpaceCheck;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.IndexWork;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.kvclient.StatementWaits.Phase;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowChange.Kind;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.TransactionSize;
import io.kindb.transaction.constraint.CheckMode;
import io.kindb.transaction.constraint.CheckRequest;
import io.kindb.transaction.constraint.ConstraintChecker;
import io.kindb.transaction.constraint.DeleteTree;
import io.kindb.transaction.constraint.EarlyWrites;
import io.kindb.transaction.constraint.InsertPlan;
import io.kindb.transaction.constraint.WriteApplier;
import io.kindb.transaction.constraint.WriteScope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt to buffer a statement's writes, check them and, if the transaction ends, commit. */
final class WriteAttempt {
  private static final int NOT_APPLIED = -1;
  private static final String INTEGRITY_VIOLATION_CLASS = "23";

  /** Exceeds the time for which a commit waits for a missing vote. */
  private static final long MIN_TREE_WAIT_MILLIS = 30_000;

  private final TransactionState state;
  private final CompletionMode kind;
  private final StatementSettings settings;
  private final KeyReader bodyKeys;
  private final WriteScope scope;

  private int startPosition = NOT_APPLIED;
  private @Nullable ConstraintChecker checker;
  private CommitOutcome.@Nullable Committed committedOutcome;

  /** The only deleted row, while its descendants may still be searched for a tree delete. */
  private @Nullable RowDelta unsearchedRoot;

  private EarlyWrites earlyWrites = EarlyWrites.NONE;

  /** Whether the writes join {@link #earlyWrites}, or else complete them. */
  private boolean isEarly;

  /** Whether referential actions have made the early writes. */
  private boolean areActions;

  WriteAttempt(StatementAttempt body, CompletionMode kind, Schema schema) {
    state = body.state;
    this.kind = kind;
    settings = body.settings;
    bodyKeys = body.getKeyReader();
    scope =
        state.createCheckScope(
            schema,
            body.isRetryDisabled() && !kind.commits()
                ? CheckedCatalog.ObjectScope.RUNNING_BODY
                : CheckedCatalog.ObjectScope.ALL,
            state.createCancellationCheck(settings.cancellation()));
  }

  /** With {@code isOptimistic}, the checks assume whatever a commit condition can verify. */
  Promise<Unit> execute(WriteSet writeSet, boolean isOptimistic) {
    return switch (writeSet) {
      case WriteSet.Patch(Write.PatchRow patch) -> commitPatch(patch);
      case WriteSet.Inserts(InsertPlan plan) -> commitInserts(plan);
      case WriteSet.BlindDeletes(List<RowWrite> deletes) ->
          checkWrites(deletes, _ -> false, isOptimistic);
      case WriteSet.Buffered buffered ->
          checkIndexValues(buffered.uncheckedPuts())
              .then(_ -> checkWrites(buffered.writes(), buffered.assumedAbsent(), isOptimistic));
    };
  }

  /** Buffers {@code writes} and adds them to {@code early}. It checks only their own keys. */
  Promise<Unit> executeEarlyWrites(
      EarlyWrites early, WriteSet.Buffered writes, boolean areActions) {
    this.areActions = areActions;
    earlyWrites = early;
    isEarly = true;
    return execute(writes, /* isOptimistic= */ false);
  }

  /**
   * Buffers the last {@code writes} of a statement, with the actions and checks of {@code early}.
   */
  Promise<Unit> executeLastWrites(EarlyWrites early, WriteSet.Buffered writes) {
    earlyWrites = early;
    // An expansion must not change the rows that an earlier cascade removes.
    Promise<Unit> expanded =
        early.needsExpansion(scope.buffer())
            ? state.expandCascades(
                scope.schema(), scope.buffer().getTombstoneTableIds(), settings.cancellation())
            : Promise.done();
    return expanded.then(_ -> execute(writes, /* isOptimistic= */ false));
  }

  /** Checks the references and deferrable keys of early {@code puts}, and buffers nothing. */
  Promise<Unit> checkPuts(List<RowWrite.Put> puts) {
    return state
        .prepareWrites(scope.schema(), List.copyOf(puts), settings.cancellation())
        .then(
            _ -> {
              state.getExpander().beginWrites();
              startPosition = scope.buffer().getSize();
              var request =
                  new CheckRequest(
                      CheckMode.QUEUED_PUTS,
                      startPosition,
                      state.getTiming(),
                      _ -> false,
                      state.getResources().chains());
              return runChecks(
                  ConstraintChecker.createForPuts(scope, request, puts), /* isOptimistic= */ false);
            });
  }

  private Promise<Unit> checkIndexValues(List<RowWrite.Put> puts) {
    return IndexWork.forEach(
        state.getGateway().loop(),
        puts,
        RowWrite.Put::estimateKeyWork,
        RowWrite.Put::checkIndexValues,
        (_, _) -> settings.cancellation().throwIfCancelled());
  }

  private Promise<Unit> checkWrites(
      List<RowWrite> writes, Predicate<byte[]> assumedAbsent, boolean isOptimistic) {
    EarlyWrites completed = isEarly ? EarlyWrites.NONE : earlyWrites;
    return state
        .prepareWrites(scope.schema(), completed.concatenateWrites(writes), settings.cancellation())
        .then(_ -> bufferWrites(writes))
        .then(
            _ -> {
              // An action has locked its rows, and their deletes take no key.
              if (areActions && writes.stream().allMatch(RowWrite.Delete.class::isInstance)) {
                writes.forEach(write -> ConstraintChecker.checkDeletable(write.table()));
                return Promise.done();
              }
              return ConstraintChecker.create(
                      scope, createCheckRequest(assumedAbsent, isOptimistic), completed)
                  .then(check -> runChecks(check, isOptimistic));
            })
        .recover(this::confirmViolation);
  }

  private Promise<Unit> bufferWrites(List<RowWrite> writes) {
    state.getExpander().beginWrites();
    startPosition = scope.buffer().getSize();
    scope.buffer().beginStatement();
    return isEarly
        ? earlyWrites.bufferWrites(scope, writes, areActions)
        : WriteApplier.applyWrites(scope, earlyWrites, writes);
  }

  private Promise<Unit> runChecks(ConstraintChecker check, boolean isOptimistic) {
    checker = check;
    // All writes are buffered, so the fence can tell which schema changes are unrelated.
    if (bodyKeys.isVersionConfirmed()) {
      scope.keys().getFence().recordConfirmation();
    }
    state.checkTableLocks(check);
    // An earlier attempt has already searched the tree.
    unsearchedRoot = isOptimistic && mayDeleteTree(check) ? check.getDeltas().getFirst() : null;
    return unsearchedRoot == null
        ? checkAndCommit(check)
        : tryDeleteTree(unsearchedRoot, /* isLarge= */ false)
            .then(isDeleted -> isDeleted ? Promise.done() : checkAndCommit(check));
  }

  /** A client that limits its wait gets a commit that needs only the partition of the root. */
  private boolean mayDeleteTree(ConstraintChecker check) {
    if (kind != CompletionMode.AUTOCOMMIT || check.getDeltas().size() != 1) {
      return false;
    }
    RowDelta root = check.getDeltas().getFirst();
    return CascadeWait.isRoot(root)
        && !scope.locks().isLocking()
        && (settings.cascadeWaitMillis() < 0
            || settings.cascadeWaitMillis() >= MIN_TREE_WAIT_MILLIS)
        && !root.table().reachesChangingEdge()
        && scope.schema().listExclusiveTableIds().isEmpty();
  }

  /** Yields false if nothing has changed, so that the delete needs a tombstone. */
  private Promise<Boolean> tryDeleteTree(RowDelta root, boolean isLarge) {
    TreeDeletePolicy policy = state.getResources().treeDeletes();
    if (!policy.tryStartSearch(root.table(), isLarge)) {
      return Promise.of(false);
    }
    unsearchedRoot = null;
    var tree =
        new DeleteTree(
            state.getGateway(),
            root.table(),
            root.change().key(),
            policy.getMaxEntryCount(),
            settings);
    Row base = root.change().base();
    long rootVersion = base == null ? Condition.ANY : base.version();
    AttemptFence fence = scope.keys().getFence();
    Supplier<Promise<Unit>> treeCommit =
        () -> commit(tree.createRequest(fence.getTag(), rootVersion, settings.roleId()), List.of());
    return tree.searchDescendants(this::confirmVersion)
        .then(
            isComplete -> isComplete ? tryCommit(fence.runRequests(treeCommit)) : Promise.of(false))
        .andFinally(() -> policy.finishSearch(root.table(), tree, committedOutcome != null))
        // The entry would fail the conditions of an optimistic commit.
        .then(
            isDeleted ->
                tree.hasBlockingEntry() && wasOptimistic()
                    ? Promise.failed(new RetryException(Reason.CHECK_CONFLICT))
                    : Promise.of(isDeleted));
  }

  private static Promise<Boolean> tryCommit(Promise<Unit> commit) {
    return commit.handle(
        _ -> Promise.of(true),
        failure -> failure instanceof RetryException ? Promise.of(false) : Promise.failed(failure));
  }

  private Promise<Unit> confirmVersion() {
    AttemptFence fence = scope.keys().getFence();
    return fence.isConfirmed()
        ? Promise.done()
        : scope
            .keys()
            .confirmVersion()
            .map(
                unit -> {
                  fence.recordConfirmation();
                  return unit;
                });
  }

  /** A refusal for a permit shows a large cascade, whose search the policy may have skipped. */
  private Promise<CommitOutcome> deleteTreeIfLarge(CommitOutcome outcome) {
    return unsearchedRoot != null
            && outcome instanceof CommitOutcome.Aborted aborted
            && aborted.reason() == AbortReason.CASCADE_PERMIT_REQUIRED
        ? tryDeleteTree(unsearchedRoot, /* isLarge= */ true)
            .map(isDeleted -> isDeleted ? requireNonNull(committedOutcome) : outcome)
        : Promise.of(outcome);
  }

  private Promise<Unit> checkAndCommit(ConstraintChecker check) {
    AttemptFence fence = scope.keys().getFence();
    Promise<Unit> checked = check.checkConstraints();
    return kind.commits()
        ? checked.then(
            _ -> fence.runRequests(() -> commitChecked(check), state::getPermitWaitMillis))
        : checked;
  }

  private Promise<Unit> commitChecked(ConstraintChecker check) {
    return check
        .createCommitRequest()
        .then(request -> addEvents(request).map(_ -> request))
        .then(
            request ->
                commit(state.completeRequest(request, check.getDeltas()), check.getDeltas()));
  }

  private Promise<Unit> addEvents(CommitRequest request) {
    return RowEventWriter.addEvents(
        scope, state.getTransactionSchema().getPublicationHistory(), request);
  }

  private Promise<Unit> commitInserts(InsertPlan plan) {
    plan.addEvents();
    return commit(plan.getRequest(), List.of());
  }

  /** Commits a statement that consists of {@code patch}, which needs no buffer and no checks. */
  private Promise<Unit> commitPatch(Write.PatchRow patch) {
    var request = new CommitRequest(FenceTag.forTransaction(scope.schema().getVersion()));
    request.addCondition(patch.createCondition());
    request.addWrite(patch);
    if (!patch.patch().assignsOnlyNulls()) {
      request.recordNewData();
    }
    return commit(request, List.of());
  }

  boolean isVersionConfirmed() {
    return committedOutcome != null || scope.keys().isVersionConfirmed();
  }

  /** Returns whether the check skipped reads that could have found an earlier violation. */
  boolean wasOptimistic() {
    return committedOutcome == null && checker != null && checker.isOptimistic();
  }

  /** Waits until {@code target}, which has failed this attempt's checks, is free. */
  Promise<Unit> awaitLock(LockTarget target) {
    long lockMark = state.getLockMark();
    return scope
        .locks()
        .acquireLocks(List.of(target), OnConflict.WAIT)
        .then(
            _ -> {
              state.recordAwaitedRow(target.key());
              return state.releaseStatementLocks(lockMark);
            });
  }

  /** Lets expansions change the buffer again. */
  void finish() {

    state.getExpander().endWrites();
  }

  /** Removes the attempt's changes from the buffer. */
  void undoWrites() {
    if (startPosition != NOT_APPLIED) {
      scope.buffer().truncate(startPosition);
    }
  }

  /**
   * A violation is found later than the rows were read. It counts only if those rows are still
   * unchanged, since otherwise it may never have held for them.
   */
  private Promise<Unit> confirmViolation(RuntimeException failure) {
    if (!(failure instanceof SqlException error
            && error.getSqlState().getCode().startsWith(INTEGRITY_VIOLATION_CLASS))
        || startPosition == NOT_APPLIED
        || wasOptimistic()) {
      return Promise.failed(failure);
    }
    int firstPosition = kind == CompletionMode.COMMIT ? 0 : startPosition;
    return new StaleChangeCheck(scope)
        .checkReplacedRows(firstPosition)
        .then(_ -> Promise.failed(failure));
  }

  private CheckRequest createCheckRequest(Predicate<byte[]> assumedAbsent, boolean optimistic) {
    CheckMode commitMode = optimistic ? CheckMode.OPTIMISTIC_COMMIT : CheckMode.VERIFIED_COMMIT;
    return new CheckRequest(
        kind.commits() ? commitMode : isEarly ? CheckMode.EARLY_WRITES : CheckMode.STATEMENT,
        kind == CompletionMode.IN_BLOCK ? startPosition : 0,
        state.getTiming(),
        kind == CompletionMode.COMMIT ? _ -> state.hasUsedConflictLookup() : assumedAbsent,
        state.getResources().chains());
  }

  private Promise<Unit> commit(CommitRequest request, List<RowDelta> deltas) {
    if (request.addsData()) {
      DiskSpaceCheck.checkRequest(state.getGateway().cluster(), request);
    }
    state.addLockTokens(request);
    settings.commitGuard().listConditions().forEach(request::addCondition);
    settings.commitGuard().listWrites().forEach(request::addWrite);
    request.setCascadeAwaited(CascadeWait.canBeginWithCommit(settings, deltas));
    return deltas.isEmpty()
        ? runCommit(request, deltas)
        : new DeleteMarker(state, scope.schema(), request, settings.roleId())
            .markDeletes(deltas)
            .then(_ -> runCommit(request, deltas));
  }

  private Promise<Unit> runCommit(CommitRequest request, List<RowDelta> deltas) {
    if (scope.buffer().getReservedBytes() > 0) {
      TransactionSize.checkPrepareSizes(request);
    }
    settings.waits().startPhase(Phase.COMMIT);
    return state
        .getPermitClient()
        .runCommit(
            request,
            () -> sendAttempt(request).then(this::deleteTreeIfLarge),
            settings.cancellation()::throwIfCancelled)
        .then(
            outcome ->
                switch (outcome) {
                  case CommitOutcome.Committed result -> finishCommit(deltas, result);
                  case CommitOutcome.Aborted aborted -> Promise.failed(createRetry(aborted));
                  case CommitOutcome.Unknown _ -> {
                    settings.commitGuard().recordUnknownCommit();
                    yield Promise.failed(
                        new SqlException(
                                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                "the outcome of the transaction is unknown because a partition did not answer")
                            .withField(
                                SqlException.Field.HINT,
                                "It either commits entirely or not at all."));
                  }
                });
  }

  private Promise<CommitOutcome> sendAttempt(CommitRequest request) {
    Gateway gateway = state.getGateway();
    return gateway
        .committer()
        .runSerially(
            request,
            state.getAge(),
            () ->
                gateway
                    .router()
                    .interruptOnCancel(
                        gateway.router().awaitAdmission(request),
                        settings.cancellation()::throwIfCancelled)
                    .then(
                        _ ->
                            gateway
                                .committer()
                                .commitWithPermits(
                                    request,
                                    state.getAge(),
                                    settings.cancellation()::throwIfCancelled)));
  }

  private Promise<Unit> finishCommit(List<RowDelta> deltas, CommitOutcome.Committed result) {
    committedOutcome = result;
    state.recordCommit(scope.schema(), deltas);
    var cascadeRoots = new ArrayList<byte[]>(0);
    for (RowDelta delta : deltas) {
      if (result.mayCascade() && CascadeWait.isRoot(delta)) {
        cascadeRoots.add(delta.change().key());
      }
    }

    return cascadeRoots.isEmpty()
        ? Promise.done()
        : settings
            .waits()
            .measureWait(
                Phase.CASCADE,
                new CascadeWait(state.getGateway(), settings).awaitCascades(cascadeRoots));
  }

  /** A refusal at a row that the transaction read, or assumed to exist, invalidates its writes. */
  private RetryException createRetry(CommitOutcome.Aborted aborted) {
    Condition condition = aborted.condition();
    if (condition == null) {
      return RetryException.forAbort(aborted.reason(), null);
    }
    if (aborted.reason() == AbortReason.ROW_LOCKED) {
      return RetryException.forLock(
          new LockTarget(condition.key(), requireNonNull(condition.rowLockMode())));
    }
    byte[] key = condition instanceof Condition.NoEntries ? null : condition.key();
    RowChange change = key == null ? null : scope.buffer().findChange(key);
    boolean replacesRow = change != null && (change.base() != null || change.kind() != Kind.PUT);
    boolean invalidated =
        switch (aborted.reason()) {
          case ROW_EXISTS, ROW_ABSENT, ROW_CHANGED, TOMBSTONE -> replacesRow;
          // The statement queues for the row instead of being refused again.
          case LOCK_CONFLICT ->
              change != null && change.base() != null && !scope.locks().isLocking();
          default -> false;
        };
    return invalidated || condition.mode() == LockMode.PATCH
        ? new RetryException(Reason.WRITE_CONFLICT)
        : RetryException.forAbort(aborted.reason(), key);
  }
}
