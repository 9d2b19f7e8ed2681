package io.kindb.transaction.execution;

import static io.kindb.runtime.Invariants.checkLocalInvariant;

import io.kindb.catalog.Index;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.ForeignKeyEvents;
import io.kindb.transaction.NestedStatements;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.buffer.CallerWrites;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.ConstraintErrors;
import io.kindb.transaction.constraint.EarlyWrites;
import io.kindb.transaction.constraint.ForeignKeyQueue;
import io.kindb.transaction.constraint.WriteScope;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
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

  /** Returns to the state before the first change of the buffer. Null until then. */
  private @Nullable Runnable undo;

  private EarlyWrites earlyWrites = new EarlyWrites();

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

  @Override
  public Promise<Integer> markWrites() {
    return (hasUnbufferedWrites() ? bufferEarlyWrites() : Promise.done())
        .map(_ -> state.getBuffer().getStatementCount());
  }

  /** The volatile functions of the query see all writes, so those are buffered first. */
  @Override
  public <T> Promise<T> executeQuery(
      StatementSettings settings, StatementBody<T> body, Set<Integer> tableIds, int mark) {
    var limited =
        new StatementBody<T>() {
          @Override
          public TableAccess describeAccess(Schema schema) {
            return body.describeAccess(schema);
          }

          @Override
          public Promise<T> run(RowAccess rows) {
            ((StatementAttempt) rows).getReads().limitStatements(mark);
            return body.run(rows);
          }
        };
    return executeStatement(settings, limited, tableIds, tableIds);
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
        : bufferLastWrites();
  }

  @Override
  public int getWriteCount() {
    return attempt.getWrites().getWriteCount();
  }

  @Override
  public ForeignKeyEvents openForeignKeyEvents() {
    checkLocalInvariant(
        openSavepointCount == 0, "a statement ends with openSavepointCount=%d", openSavepointCount);
    return new ForeignKeyQueue(new QueuedStatement());
  }

  @Override
  public BooleanSupplier createWriteCheck() {
    return writeCheck;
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

      throw ConstraintErrors.createTriggeredChange();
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
    return takeWrites().then(this::bufferEarlyWrites);
  }

  private Promise<Unit> bufferEarlyWrites(WriteSet.Buffered writes) {
    return bufferWrites(
        writes,
        write ->
            write.executeEarlyWrites(earlyWrites, writes, attempt.getWrites().hasActionWrites()));
  }

  private Promise<Unit> bufferLastWrites() {
    return hasUnbufferedWrites() || !earlyWrites.isEmpty()
        ? takeWrites().then(this::bufferLastWrites)
        : Promise.done();
  }

  private Promise<Unit> bufferLastWrites(WriteSet.Buffered writes) {
    return bufferWrites(writes, write -> write.executeLastWrites(earlyWrites, writes))
        .map(
            unit -> {
              earlyWrites = new EarlyWrites();
              return unit;
            });
  }

  private boolean hasUnbufferedWrites() {
    return !attempt.getWrites().getUnbufferedTables().isEmpty();
  }

  private Promise<WriteSet.Buffered> takeWrites() {
    return attempt
        .getReads()
        .validateReads()
        .map(
            _ -> {
              beginChanges();
              attempt.getNestedRuns().checkBuffer(attempt.getWrites().getUnbufferedTables());
              return attempt.getWrites().takeUnbufferedWrites();
            });
  }

  private Promise<Unit> bufferWrites(
      WriteSet.Buffered writes, Function<WriteAttempt, Promise<Unit>> writer) {
    return runWriteAttempts(writer)
        .map(
            unit -> {
              if (!writes.isEmpty()) {
                updateWriteCheck();
              }
              return unit;
            });
  }

  private Promise<Unit> runWriteAttempts(Function<WriteAttempt, Promise<Unit>> writer) {
    var retries = new RetryWait(state, attempt.settings.lockSettings());
    return Promise.repeatWhile(() -> runWriteAttempt(writer, retries))
        .recover(StatementNesting::wrapFailure)
        .map(
            unit -> {
              state.retainLocks();
              return unit;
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

  /** Returns whether {@code failure} is that of a check which PostgreSQL queues as an event. */
  private boolean isQueuedViolation(RuntimeException failure) {
    return failure instanceof StatementFailure own
        && (own.error.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION
            || ((own.error.getSqlState() == SqlState.UNIQUE_VIOLATION
                    || own.error.getSqlState() == SqlState.EXCLUSION_VIOLATION)
                && attempt.schema.getTables().stream()
                    .flatMap(table -> table.getTable().indexes().stream())
                    .filter(Index::isDeferrable)
                    .anyMatch(
                        index ->
                            index
                                .name()
                                .equals(
                                    own.error.getFields().get(SqlException.Field.CONSTRAINT)))));
  }

  private final class QueuedStatement implements ForeignKeyQueue.Statement {
    @Override
    public List<RowWrite> listWrites() {
      return attempt.getWrites().listWrites();
    }

    @Override
    public WriteScope createScope() {
      WriteScope scope =
          state.createCheckScope(
              attempt.schema, state.createCancellationCheck(attempt.settings.cancellation()));
      if (attempt.getKeyReader().isVersionConfirmed()) {
        scope.keys().getFence().recordConfirmation();
      }
      return scope;
    }

    @Override
    public Promise<Boolean> tryApplyWrites() {
      if (!hasUnbufferedWrites() && earlyWrites.isEmpty()) {
        return Promise.of(true);
      }
      return takeWrites()
          .then(
              writes -> {
                Runnable rollback = state.createCheckpoint();
                return bufferLastWrites(writes)
                    .handle(
                        _ -> Promise.of(true),
                        failure -> {
                          if (!isQueuedViolation(failure)) {
                            return Promise.failed(failure);
                          }
                          rollback.run();
                          earlyWrites.recordPendingActions(state.getBuffer());
                          return bufferEarlyWrites(writes).map(_ -> false);
                        });
              });
    }

    @Override
    public void addActionWrite(RowWrite write) {

      attempt.getWrites().addActionWrite(write);
    }

    @Override
    public boolean hasUnbufferedWrites() {
      return StatementNesting.this.hasUnbufferedWrites();
    }

    @Override
    public Promise<Unit> bufferWrites() {
      return hasUnbufferedWrites() ? bufferEarlyWrites() : Promise.done();
    }

    @Override
    public Promise<Unit> expandCascades(TableSchema table) {
      return state
          .getExpander()
          .expandIf(
              attempt.schema,
              attempt.settings.cancellation(),
              cascades -> cascades.affectsRead(table));
    }

    @Override
    public void retainLocks() {
      state.retainLocks();
    }

    @Override
    public Promise<Boolean> checkPuts(List<RowWrite.Put> puts, boolean reportsViolation) {
      return runWriteAttempts(write -> write.checkPuts(puts))
          .handle(
              _ -> Promise.of(true),
              failure ->
                  !reportsViolation && isQueuedViolation(failure)
                      ? Promise.of(false)
                      : Promise.failed(failure));
    }

    @Override
    public void finishWrites() {
      state.getBuffer().beginStatement();
      earlyWrites.recordActionStatement(state.getBuffer());
      earlyWrites = new EarlyWrites();
    }
  }
}
