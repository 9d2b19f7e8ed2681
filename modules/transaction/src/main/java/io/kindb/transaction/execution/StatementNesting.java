package io.kindb.transaction.execution;

import static io.kindb.runtime.Invariants.checkLocalInvariant;

import io.kindb.catalog.Index;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.NestedStatements;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.buffer.CallerWrites;
import io.kindb.transaction.buffer.EarlyActions;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.ActionLog;
import io.kindb.transaction.constraint.CheckMode;
import io.kindb.transaction.constraint.CheckRequest;
import io.kindb.transaction.constraint.ConstraintChecker;
import io.kindb.transaction.constraint.ConstraintTiming;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.constraint.WriteScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The nested statements of one {@link StatementAttempt}, and its writes that precede them. */
final class StatementNesting implements NestedStatements {
  private final StatementAttempt attempt;
  private final TransactionState state;

  private final Set<Integer> watchedTableIds = new HashSet<>();
  private final List<ActionChange> actionChanges = new ArrayList<>();

  /** Returns to the state before the first change of the buffer. Null until then. */
  private @Nullable Runnable undo;

  /** Null unless early rows may have had referential actions, and after the last row. */
  private @Nullable EarlyActions earlyActions;

  private BooleanSupplier writeCheck = () -> false;
  private int openSavepointCount;

  /** The tables whose deferrable keys were not checked when their rows were buffered. */
  private final Set<Integer> uncheckedTableIds = new HashSet<>();

  private int firstUncheckedPosition = Integer.MAX_VALUE;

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
                  .executeStatement(
                      settings,
                      body,
                      tableIds,
                      findVisibleWrites(tableIds),
                      earlyActions != null ? earlyActions : attempt.getReads().findEarlyActions());
            });
  }

  /** An attempt that reads its caller's writes and has nested statements writes nothing itself. */
  private @Nullable CallerWrites findVisibleWrites(Set<Integer> tableIds) {
    CallerWrites inherited = attempt.getReads().findCallerWrites();
    return inherited != null ? inherited : attempt.getWrites().exposeUnbufferedWrites(tableIds);
  }

  /** Precedes the end of the body. The attempt then buffers its remaining writes itself. */
  Promise<Unit> finishWrites() {
    endEarlyActions();
    if (undo != null) {
      attempt.getNestedRuns().checkBuffer(attempt.getWrites().getUnbufferedTables());
    }
    return uncheckedTableIds.isEmpty() ? Promise.done() : bufferLastWrites();
  }

  @Override
  public Promise<List<ActionChange>> applyWrites() {
    checkLocalInvariant(
        openSavepointCount == 0, "a statement ends with openSavepointCount=%d", openSavepointCount);
    endEarlyActions();
    return bufferLastWrites()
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

  @Override
  public void watchActions(Set<Integer> tableIds) {
    watchedTableIds.addAll(tableIds);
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

  /** The statement's later rows may still free a deferrable key, so its check waits for them. */
  private Promise<Unit> bufferEarlyWrites(Set<Integer> tableIds) {
    if (openSavepointCount > 0 || !attempt.getWrites().concernsTables(tableIds)) {
      return Promise.done();
    }
    for (TableSchema table : attempt.getWrites().getUnbufferedTables()) {
      if (table.getTable().indexes().stream().anyMatch(Index::isDeferrable)) {
        uncheckedTableIds.add(table.getId());
        firstUncheckedPosition =
            Math.min(firstUncheckedPosition, state.getExpander().getStableSize());
      }
    }
    ConstraintTiming timing = state.getTiming();
    uncheckedTableIds.forEach(
        id ->
            state.setTiming(
                state.getTiming().withDeferredKeys(attempt.schema.getTable(id).getTable())));
    return Promise.start(() -> bufferWrites(/* isEarly= */ true))
        .andFinally(() -> state.setTiming(timing));
  }

  /** The buffer has the changes of {@code ownWrites} first, and then those of their actions. */
  private void hideActions(List<RowWrite> ownWrites, int startSize) {
    WriteBuffer buffer = state.getBuffer();
    int statementNumber = buffer.getStatementCount();
    List<RowChange> changes =
        buffer.listChanges().subList(startSize, state.getExpander().getStableSize()).stream()
            .filter(change -> change.statementNumber() == statementNumber)
            .toList();
    int ownChangeCount = 0;
    var deletedTables = new HashSet<TableSchema>();
    for (RowWrite write : ownWrites) {
      if (write instanceof RowWrite.Put put) {
        ownChangeCount += put.changesPrimaryKey() ? 2 : 1;
      } else {
        ownChangeCount++;
        deletedTables.add(write.table());
      }
    }
    checkLocalInvariant(
        ownChangeCount <= changes.size(),
        "a statement with ownChangeCount=%d has buffered changeCount=%d",
        ownChangeCount,
        changes.size());
    var tableIds = new HashSet<Integer>();
    deletedTables.forEach(table -> tableIds.addAll(Edges.findAffectedTableIds(table)));
    changes.stream().skip(ownChangeCount).forEach(change -> tableIds.add(change.tableId()));
    if (tableIds.isEmpty()) {
      return;
    }
    if (earlyActions == null) {
      earlyActions = new EarlyActions(attempt.getReads().findEarlyActions());
    }
    earlyActions.addStatement(
        statementNumber, changes.get(ownChangeCount - 1).position() + 1, tableIds);
  }

  private void endEarlyActions() {
    if (earlyActions != null) {
      earlyActions.checkNoRefusal();
      earlyActions = null;
    }
  }

  private Promise<Unit> bufferLastWrites() {
    return bufferWrites(/* isEarly= */ false)
        .then(_ -> uncheckedTableIds.isEmpty() ? Promise.done() : checkDeferrableKeys());
  }

  private Promise<Unit> checkDeferrableKeys() {
    Set<Integer> tableIds = Set.copyOf(uncheckedTableIds);
    uncheckedTableIds.clear();
    WriteScope scope = state.createCheckScope(attempt.schema, attempt::checkRunning);

    var request =
        new CheckRequest(
            CheckMode.STATEMENT,
            firstUncheckedPosition,
            state.getTiming(),
            _ -> false,
            state.getResources().chains());
    return state
        .getExpander()
        .awaitStableBuffer()
        .then(_ -> ConstraintChecker.create(scope, request))
        .then(checker -> checker.checkNewKeys(tableIds));
  }

  private Promise<Unit> bufferWrites(boolean isEarly) {
    if (attempt.getWrites().getUnbufferedTables().isEmpty()) {
      return Promise.done();
    }
    return attempt
        .getReads()
        .validateReads()
        .then(
            _ -> {
              beginChanges();
              attempt.getNestedRuns().checkBuffer(attempt.getWrites().getUnbufferedTables());
              var log = new ActionLog(state.getBuffer().getStatementCount() + 1, watchedTableIds);
              state.setActionLog(log);
              WriteSet.Buffered writes = attempt.getWrites().takeUnbufferedWrites();
              var write = new WriteAttempt(attempt, CompletionMode.IN_BLOCK, attempt.schema);
              int startSize = state.getExpander().getStableSize();
              return Promise.start(() -> write.execute(writes, /* isOptimistic= */ false))
                  .andFinally(write::finish)
                  .then(
                      _ -> {
                        if (write.isVersionConfirmed()) {
                          attempt.getKeyReader().recordConfirmation();
                        }
                        if (isEarly) {
                          hideActions(writes.writes(), startSize);
                        }
                        return recordActions(writes.writes(), startSize, log);
                      })
                  .andFinally(() -> state.setActionLog(ActionLog.NONE))
                  .recover(
                      failure ->
                          Promise.failed(
                              failure instanceof SqlException error
                                  ? new StatementFailure(error)
                                  : failure));
            });
  }

  private Promise<Unit> recordActions(List<RowWrite> ownWrites, int startSize, ActionLog log) {
    state.retainLocks();

    WriteBuffer buffer = state.getBuffer();
    int statementNumber = buffer.getStatementCount();
    int lastPosition = buffer.getSize() - 1;
    // No later statement gets the same number.
    writeCheck =
        () ->
            lastPosition < buffer.getSize()
                && buffer.listChanges().get(lastPosition).statementNumber() == statementNumber;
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
