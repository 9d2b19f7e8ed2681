package io.kindb.transaction.execution;

import static io.kindb.runtime.Invariants.checkLocalInvariant;

import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.NestedStatements;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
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
  private final NestingBlock block;
  private final Set<Integer> watchedTableIds = new HashSet<>();
  private final List<ActionChange> actionChanges = new ArrayList<>();

  /** Returns to the state before the first change of the buffer. Null until then. */
  private @Nullable Runnable undo;

  private BooleanSupplier writeCheck = () -> false;
  private int openSavepointCount;
  private boolean hasRunStatement;

  StatementNesting(StatementAttempt attempt, NestingBlock block) {
    this.attempt = attempt;
    this.block = block;
    state = attempt.state;
  }

  @Override
  public boolean hasRunStatement() {
    return hasRunStatement;
  }

  @Override
  public <T> Promise<T> executeStatement(StatementBody<T> body, TableAccess access) {
    return (attempt.getWrites().concernsTables(access.listReachableTableIds())
            ? bufferWrites()
            : Promise.done())
        .then(_ -> attempt.getReads().validateReads())
        .then(
            _ -> {
              beginChanges();
              hasRunStatement = true;
              return block.executeNested(attempt.settings, body);
            })
        .handle(
            result -> Promise.of(checkCatalogVersion(result)),
            failure -> Promise.failed(checkCatalogVersion(failure)));
  }

  /** The attempt cannot read or extend a buffer that has moved to another catalog version. */
  private <T> T checkCatalogVersion(T value) {
    if (state.getTransactionSchema().getCurrent().getVersion() != attempt.getCatalogVersion()) {
      throw new RetryException(RetryException.Reason.CATALOG_SUPERSEDED);
    }
    return value;
  }

  @Override
  public Promise<List<ActionChange>> applyWrites() {
    checkLocalInvariant(
        openSavepointCount == 0, "a statement ends with openSavepointCount=%d", openSavepointCount);
    return bufferWrites()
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
  public Promise<Savepoint> createSavepoint() {
    return bufferWrites()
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
    if (hasChange(row)) {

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

  private Promise<Unit> bufferWrites() {
    if (openSavepointCount > 0 || !attempt.getWrites().hasUnbufferedWrites()) {
      return Promise.done();
    }
    return attempt
        .getReads()
        .validateReads()
        .then(
            _ -> {
              beginChanges();
              WriteSet.Buffered writes = attempt.getWrites().takeUnbufferedWrites();
              var write = new WriteAttempt(attempt, CompletionMode.IN_BLOCK, attempt.schema);
              int startSize = state.getExpander().getStableSize();
              return Promise.start(() -> write.execute(writes, /* isOptimistic= */ false))
                  .andFinally(write::finish)
                  .recover(
                      failure ->
                          Promise.failed(
                              failure instanceof SqlException error
                                  ? new StatementFailure(error)
                                  : failure))
                  .then(_ -> recordActions(writes.writes(), startSize));
            });
  }

  private Promise<Unit> recordActions(List<RowWrite> ownWrites, int startSize) {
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
        .recover(
            failure ->
                Promise.failed(
                    failure instanceof SqlException error ? new StatementFailure(error) : failure))
        .then(
            _ ->
                buffer.runPass(
                    buffer.listChanges().subList(startSize, buffer.getSize()),
                    change -> {
                      if (change.statementNumber() == statementNumber
                          && watchedTableIds.contains(change.tableId())) {
                        recordAction(change, ownRows);
                      }
                    }));
  }

  /** A new primary key is two changes, of which only the removal has an old row. */
  private void recordAction(RowChange change, Set<Row> ownRows) {
    Row oldRow = change.getOldRow();
    Row newRow =
        change.rekeyed() && change.row() == null
            ? state.getBuffer().getMovedRow(change)
            : change.row();
    boolean isAction = newRow == null ? change.cascaded() : !ownRows.contains(newRow);
    if (isAction && oldRow != null) {
      actionChanges.add(
          new ActionChange(attempt.schema.getTable(change.tableId()), oldRow, newRow));
    }
  }
}
