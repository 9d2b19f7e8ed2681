package io.kindb.transaction.execution;

import static io.kindb.runtime.Invariants.checkLocalInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.NestedStatements;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.buffer.CallerWrites;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.ActionLog;
import io.kindb.transaction.constraint.EarlyWrites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The nested statements of one {@link StatementAttempt}, and its writes that precede them. */
final class StatementNesting implements NestedStatements {
  /** The failures of a check that neither its writes nor its catalog version have caused. */
  private static final Set<Reason> TRANSIENT_REASONS =
      Set.of(
          Reason.ROW_LOCKED,
          Reason.CHECK_CONFLICT,
          Reason.CASCADE_RUNNING,
          Reason.EXPANSION_REQUIRED,
          Reason.PARTITION_BEHIND,
          Reason.OVERLOADED);

  private final StatementAttempt attempt;
  private final TransactionState state;

  private final Set<Integer> watchedTableIds = new HashSet<>();
  private final List<ActionChange> actionChanges = new ArrayList<>();
  private final List<Consumer<SqlException>> violationChecks = new ArrayList<>(0);

  /** Returns to the state before the first change of the buffer. Null until then. */
  private @Nullable Runnable undo;

  private EarlyWrites earlyWrites = new EarlyWrites();

  /** The number of the first {@link #earlyWrites} whose foreign keys have acted. */
  private int appliedWriteCount;

  private BooleanSupplier writeCheck = () -> false;
  private int openSavepointCount;

  StatementNesting(StatementAttempt attempt) {
    this.attempt = attempt;
    state = attempt.state;
  }

  @Override
  public <T> Promise<T> executeStatement(
      StatementSettings settings,
      StatementBody<T> body,
      Set<Integer> tableIds,
      Set<Integer> affectedTableIds) {
    return bufferEarlyWrites(affectedTableIds)
        .then(_ -> attempt.getReads().validateReads())
        .then(
            _ -> {
              beginChanges();
              return attempt
                  .getNestedRuns()
                  .executeStatement(settings, body, tableIds, findVisibleWrites(tableIds));
            });
  }

  /** An attempt that reads its caller's writes and has nested statements writes nothing itself. */
  private @Nullable CallerWrites findVisibleWrites(Set<Integer> tableIds) {
    CallerWrites inherited = attempt.getReads().findCallerWrites();
    return inherited != null ? inherited : attempt.getWrites().exposeUnbufferedWrites(tableIds);
  }

  /** Precedes the end of the body. The attempt then buffers its remaining writes itself. */
  Promise<Unit> finishWrites() {
    if (undo != null) {
      attempt.getNestedRuns().checkBuffer(attempt.getWrites().getUnbufferedTables());
    }
    // A repetition of the attempt's own checks would undo the nested statements.
    return earlyWrites.isEmpty() && (undo == null || !repeatsChecksInPlace())
        ? Promise.done()
        : bufferLastWrites(getWriteCount());
  }

  @Override
  public int getWriteCount() {
    return attempt.getWrites().getWriteCount();
  }

  @Override
  public Promise<Boolean> separateWrites() {
    return (attempt.getWrites().getUnbufferedTables().isEmpty()
            ? Promise.done()
            : bufferEarlyWrites())
        .then(
            _ -> {
              checkLocalInvariant(
                  earlyWrites.getWriteCount() == getWriteCount(),
                  "only %d of writeCount=%d writes are early",
                  earlyWrites.getWriteCount(),
                  getWriteCount());
              return earlyWrites.separateWrites(state.getBuffer());
            });
  }

  @Override
  public Promise<List<ActionChange>> applyWrites(int writeCount) {
    checkLocalInvariant(
        openSavepointCount == 0, "a statement ends with openSavepointCount=%d", openSavepointCount);
    return bufferLastWrites(writeCount)
        .map(
            _ -> {
              List<ActionChange> changes = List.copyOf(actionChanges);
              actionChanges.clear();
              return changes;
            });
  }

  @Override
  public BooleanSupplier createWriteCheck() {
    return writeCheck;
  }

  /** The update of a referenced key must precede those of its children. */
  @Override
  public void markProvisional(Row newRow) {
    RowChange change = requireNonNull(state.getBuffer().findChange(newRow));
    while (!newRow.equals(change.row())) {
      change = requireNonNull(change.previous());
    }
    Row oldRow = change.getOldRow();
    if (oldRow != null
        && !RowToLock.changesUniqueKey(
            attempt.schema.getTable(change.tableId()), oldRow.values(), newRow.values())) {
      state.getBuffer().markProvisional(change);
    }
  }

  @Override
  public long estimateWriteBytes() {
    return state.getBuffer().estimateWriteBytes();
  }

  @Override
  public void checkWriteBytes(long projectedBytes) {
    state.getBuffer().checkWriteBytes(projectedBytes);
  }

  @Override
  public void watchActions(Set<Integer> tableIds) {
    watchedTableIds.addAll(tableIds);
  }

  @Override
  public void addViolationCheck(Consumer<SqlException> check) {
    violationChecks.add(check);
  }

  @Override
  public Promise<Savepoint> createSavepoint(Set<Integer> tableIds) {
    return bufferEarlyWrites(tableIds)
        .map(
            _ -> {
              beginChanges();
              openSavepointCount++;
              Runnable rollback = state.createCheckpoint();
              long lockMark = state.getLockMark();
              return new Savepoint() {
                @Override
                public Promise<Unit> rollback() {
                  attempt.checkRunning();
                  rollback.run();
                  return state.releaseLocks(lockMark);
                }

                @Override
                public void release() {
                  openSavepointCount--;
                }
              };
            });
  }

  /**
   * Throws if a nested statement has changed {@code row}, whose version in the attempt is then
   * outdated.
   */
  void checkUnchanged(Row row) {
    // The statement skips a row that another part of it has written.
    if (hasChange(row) && !attempt.getWrites().isWrittenByStatement(row)) {

      throw new SqlException(
              SqlState.TRIGGERED_DATA_CHANGE_VIOLATION,
              "tuple to be updated or deleted was already modified by an operation triggered by the current command")
          .withField(
              SqlException.Field.HINT,
              "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.");
    }
  }

  /** Returns whether the buffer has a change of {@code row} that the attempt's reads do not see. */
  boolean hasChange(Row row) {
    RowChange change = undo == null ? null : state.getBuffer().findChange(row.key());
    return change != null
        && change.statementNumber() > attempt.getReads().getEarlierStatementCount();
  }

  /** Undoes the buffered changes, and returns whether there may have been any. */
  boolean undoChanges() {
    Runnable pending = undo;
    undo = null;
    if (pending != null) {
      pending.run();
    }
    return pending != null;
  }

  private void beginChanges() {
    attempt.checkRunning();
    if (undo == null) {
      undo = state.createCheckpoint();
    }
  }

  private Promise<Unit> bufferEarlyWrites(Set<Integer> tableIds) {
    return openSavepointCount > 0 || !attempt.getWrites().concernsTables(tableIds)
        ? Promise.done()
        : bufferEarlyWrites();
  }

  private Promise<Unit> bufferEarlyWrites() {
    return bufferWrites((write, writes) -> write.executeEarlyWrites(earlyWrites, writes));
  }

  /** Returns the early writes among the first {@code writeCount} that it has not yet returned. */
  private EarlyWrites takeEarlyWrites(int writeCount) {
    int endIndex = Math.min(writeCount, earlyWrites.getWriteCount());
    boolean takesLast = endIndex == earlyWrites.getWriteCount();
    EarlyWrites taken =
        takesLast && appliedWriteCount == 0
            ? earlyWrites
            : earlyWrites.selectWrites(appliedWriteCount, endIndex);
    appliedWriteCount = takesLast ? 0 : endIndex;
    if (takesLast) {
      earlyWrites = new EarlyWrites();
    }
    return taken;
  }

  private Promise<Unit> bufferLastWrites(int writeCount) {
    EarlyWrites early = takeEarlyWrites(writeCount);
    if (attempt.getWrites().getUnbufferedTables().isEmpty() && early.isEmpty()) {
      return Promise.done();
    }
    List<RowWrite> lastWrites = attempt.getWrites().listUnbufferedWrites();
    var log = new ActionLog(state.getBuffer().getStatementCount() + 1, watchedTableIds);
    int startSize = state.getExpander().getStableSize();
    state.setActionLog(log);
    return Promise.start(
            () -> bufferWrites((write, writes) -> write.executeLastWrites(early, writes)))
        .recover(
            failure -> {
              if (failure instanceof StatementFailure own
                  && own.error.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION) {
                violationChecks.forEach(check -> check.accept(own.error));
              }
              return Promise.failed(failure);
            })
        .then(_ -> recordActions(lastWrites, startSize, log).recover(StatementNesting::wrapFailure))
        .andFinally(() -> state.setActionLog(ActionLog.NONE));
  }

  private Promise<Unit> bufferWrites(
      BiFunction<WriteAttempt, WriteSet.Buffered, Promise<Unit>> writer) {
    return attempt
        .getReads()
        .validateReads()
        .then(
            _ -> {
              beginChanges();
              attempt.getNestedRuns().checkBuffer(attempt.getWrites().getUnbufferedTables());
              WriteSet.Buffered writes = attempt.getWrites().takeUnbufferedWrites();
              var retries = new RetryWait(state, attempt.settings.lockSettings());
              return Promise.repeatWhile(
                      () -> runWriteAttempt(write -> writer.apply(write, writes), retries))
                  .recover(StatementNesting::wrapFailure)
                  .map(
                      unit -> {
                        state.retainLocks();
                        if (!writes.isEmpty()) {
                          updateWriteCheck();
                        }
                        return unit;
                      });
            });
  }

  /** Yields whether another attempt must follow. */
  private Promise<Boolean> runWriteAttempt(
      Function<WriteAttempt, Promise<Unit>> writer, RetryWait retries) {
    attempt.checkRunning();
    var write = new WriteAttempt(attempt, CompletionMode.IN_BLOCK, attempt.schema);
    long lockMark = state.getLockMark();
    Runnable earlyRollback = earlyWrites.createCheckpoint();
    return Promise.start(() -> writer.apply(write))
        .handle(
            _ -> {
              write.finish();
              if (write.isVersionConfirmed()) {
                attempt.getKeyReader().recordConfirmation();
              }
              return Promise.of(false);
            },
            failure -> {
              if (!(failure instanceof RetryException retry
                  && TRANSIENT_REASONS.contains(retry.getReason())
                  && repeatsChecksInPlace())) {
                write.finish();
                return Promise.failed(failure);
              }
              write.undoWrites();
              write.finish();
              earlyRollback.run();
              LockTarget busyTarget = retry.findLockTarget();
              return state
                  .releaseStatementLocks(lockMark)
                  .then(
                      _ ->
                          busyTarget == null
                              ? retries.awaitRetry(retry, attempt.schema)
                              : write.awaitLock(busyTarget))
                  .map(_ -> true);
            });
  }

  /** A COPY cannot run again. Its inserts have no referential action, so their checks can. */
  private boolean repeatsChecksInPlace() {
    return attempt.isRetryDisabled() && attempt.getWrites().hasOnlyInserts();
  }

  private static Promise<Unit> wrapFailure(RuntimeException failure) {
    return Promise.failed(
        failure instanceof SqlException error ? new StatementFailure(error) : failure);
  }

  /** No later statement gets the number of the buffer's last change. */
  private void updateWriteCheck() {
    WriteBuffer buffer = state.getBuffer();
    int statementNumber = buffer.getStatementCount();
    int lastPosition = state.getExpander().getStableSize() - 1;
    writeCheck =
        () ->
            lastPosition < buffer.getSize()
                && buffer.listChanges().get(lastPosition).statementNumber() == statementNumber;
  }

  private Promise<Unit> recordActions(List<RowWrite> ownWrites, int startSize, ActionLog log) {
    WriteBuffer buffer = state.getBuffer();
    int statementNumber = buffer.getStatementCount();
    if (watchedTableIds.isEmpty()) {
      return Promise.done();
    }
    Set<Row> ownRows = Collections.newSetFromMap(new IdentityHashMap<>());
    ownWrites.forEach(write -> ownRows.add(write instanceof RowWrite.Put put ? put.row() : null));
    return state
        .expandCascades(attempt.schema, watchedTableIds, attempt.settings.cancellation())
        .then(
            _ ->
                buffer.runPass(
                    buffer.listChanges().subList(startSize, buffer.getSize()),
                    change -> {
                      if (change.statementNumber() == statementNumber
                          && watchedTableIds.contains(change.tableId())) {
                        recordAction(change, ownRows, log);
                      }
                    }));
  }

  /** A new primary key is two changes, of which only the removal has an old row. */
  private void recordAction(RowChange change, Set<Row> ownRows, ActionLog log) {
    Row oldRow = change.getOldRow();
    Row newRow =
        change.rekeyed() && change.row() == null
            ? state.getBuffer().getMovedRow(change)
            : change.row();
    boolean isAction = newRow == null ? change.cascaded() : !ownRows.contains(newRow);
    if (isAction && oldRow != null) {
      checkLocalInvariant(
          newRow == null || !log.listUpdates(oldRow).isEmpty(),
          "no logged action has updated the row at position=%d",
          change.position());
      actionChanges.add(
          new ActionChange(
              attempt.schema.getTable(change.tableId()), oldRow, newRow, log.listUpdates(oldRow)));
    }
  }
}
