package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.integrity.Database;
import io.kindb.integrity.IsolationLevel;
import io.kindb.integrity.StatementBody;
import io.kindb.integrity.StatementSettings;
import io.kindb.integrity.Transaction;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.SessionLocks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction state.
 *
 * <p>Transitions: NONE to IMPLICIT (several statements before one Sync); NONE or IMPLICIT to
 * EXPLICIT (BEGIN); EXPLICIT to FAILED (an error); FAILED to EXPLICIT (ROLLBACK TO SAVEPOINT); any
 * state to NONE (the end of the transaction). In NONE each statement commits by itself.
 *
 * <p>DDL commits the block's writes so far and applies at once. Invariant: a rollback that cannot
 * undo everything since its starting point is never reported as a success.
 */
final class TransactionBlock {
  private static final int MAX_SAVEPOINT_COUNT = 100_000;

  private enum Mode {
    NONE,
    IMPLICIT,
    EXPLICIT,
    FAILED
  }

  private record Savepoint(
      String name,
      long number,
      Transaction transaction,
      int marker,
      boolean hasWrites,
      SessionSettings.State settings,
      int permanentChangeCount) {}

  private final Database database;
  private final SessionSettings settings;
  private final SessionLocks advisoryLocks;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private Mode mode = Mode.NONE;
  private @Nullable Transaction transaction;
  private @Nullable String isolation;
  private @Nullable String readOnly;
  private int permanentChangeCount;
  private long lastSavepointNumber;

  TransactionBlock(Database database, SessionSettings settings, SessionLocks advisoryLocks) {
    this.database = database;
    this.settings = settings;
    this.advisoryLocks = advisoryLocks;
  }

  TransactionStatus getStatus() {
    return switch (mode) {
      case NONE, IMPLICIT -> TransactionStatus.IDLE;
      case EXPLICIT -> TransactionStatus.IN_BLOCK;
      case FAILED -> TransactionStatus.FAILED;
    };
  }

  boolean isAutocommit() {
    return mode == Mode.NONE;
  }

  /** Returns whether DDL has made part of this block permanent. */
  boolean hasPermanentChanges() {
    return permanentChangeCount > 0;
  }

  long getReservedBytes() {
    return transaction == null ? 0 : transaction.getReservedBytes();
  }

  String getIsolation() {
    return isolation != null
        ? isolation
        : settings.getCurrent().getValue(Setting.DEFAULT_TRANSACTION_ISOLATION);
  }

  String getReadOnly() {
    return readOnly != null
        ? readOnly
        : settings.getCurrent().getValue(Setting.DEFAULT_TRANSACTION_READ_ONLY);
  }

  void setIsolation(String level) {
    if (transaction != null && !level.equals(getIsolation())) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    isolation = level;
  }

  void setReadOnly(String value) {
    if (transaction != null && value.equals("off") && getReadOnly().equals("on")) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "transaction read-write mode must be set before any query");
    }
    readOnly = value;
  }

  void beginImplicit() {
    if (mode == Mode.NONE) {
      beginBlock(Mode.IMPLICIT);
    }
  }

  void beginExplicit() {
    beginBlock(Mode.EXPLICIT);
  }

  private void beginBlock(Mode newMode) {
    mode = newMode;
    isolation = getIsolation();
    readOnly = getReadOnly();
  }

  <T> Promise<T> executeStatement(StatementSettings statementSettings, StatementBody<T> body) {
    return mode == Mode.NONE
        ? database.executeAutocommit(statementSettings, body)
        : getTransaction().executeStatement(statementSettings, body);
  }

  /** Returns the block's transaction, which starts on first use. */
  Transaction getTransaction() {
    if (transaction == null) {
      boolean repeatable = getIsolation().equals("repeatable read");
      transaction =
          database.beginTransaction(
              repeatable ? IsolationLevel.REPEATABLE_READ : IsolationLevel.READ_COMMITTED);
    }
    return transaction;
  }

  /** Commits the writes so far, and then runs {@code schemaChange}. The block stays open. */
  Promise<String> executeSchemaChange(
      StatementSettings statementSettings, Supplier<Promise<String>> schemaChange) {
    boolean hasWrites = transaction != null && transaction.hasWrites();
    Promise<Unit> committed = commitTransaction(statementSettings);
    return (hasWrites ? recordPermanentChange(committed) : committed)
        .then(_ -> recordPermanentChange(schemaChange.get()));
  }

  private <T> Promise<T> recordPermanentChange(Promise<T> change) {
    change.onComplete(
        (_, failure) -> {
          if (failure == null
              || (failure instanceof SqlException error
                  && error.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN)) {
            permanentChangeCount++;
          }
        });
    return change;
  }

  /** Ends the block, whether or not its commit succeeds. */
  Promise<Unit> commit(Supplier<StatementSettings> statementSettings) {
    if (transaction == null) {
      endBlock(true);
      return Promise.done();
    }
    boolean partlyPermanent = hasPermanentChanges();
    return commitTransaction(statementSettings.get())
        .handle(
            unit -> {
              endBlock(true);
              return Promise.of(unit);
            },
            failure -> {
              endBlock(false);
              return Promise.failed(partlyPermanent ? addPermanentChangeHint(failure) : failure);
            });
  }

  private Promise<Unit> commitTransaction(StatementSettings statementSettings) {
    Transaction committing = transaction;
    transaction = null;
    return committing == null ? Promise.done() : committing.commit(statementSettings);
  }

  /** Ends the block, and undoes what can be undone. */
  void rollback() {
    rollbackTransaction();
    endBlock(false);
  }

  /** Reacts to an error: an explicit block fails, and any other is rolled back. */
  void abort() {
    if (getStatus() == TransactionStatus.IDLE) {
      rollback();
    } else {
      mode = Mode.FAILED;
    }
  }

  private void rollbackTransaction() {
    if (transaction != null) {
      transaction.rollback();
      transaction = null;
    }
  }

  private void endBlock(boolean committed) {
    mode = Mode.NONE;
    isolation = null;
    readOnly = null;
    permanentChangeCount = 0;
    savepoints.clear();
    settings.endTransaction(committed);
    advisoryLocks.endTransaction();
  }

  void createSavepoint(String name) {
    checkExplicit("SAVEPOINT");
    if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + MAX_SAVEPOINT_COUNT + " savepoints");
    }
    Transaction current = getTransaction();
    savepoints.add(
        new Savepoint(
            name,
            ++lastSavepointNumber,
            current,
            current.createSavepoint(),
            current.hasWrites(),
            settings.getState(),
            permanentChangeCount));
  }

  void releaseSavepoint(String name) {
    checkExplicit("RELEASE SAVEPOINT");
    savepoints.subList(findSavepoint(name), savepoints.size()).clear();
  }

  /** The savepoints of a session are numbered in the order of their creation. */
  long getLastSavepointNumber() {
    return lastSavepointNumber;
  }

  /** Returns the number of the savepoint whose subtransaction is current, or 0 if there is none. */
  long getInnermostSavepointNumber() {
    return savepoints.isEmpty() ? 0 : savepoints.getLast().number;
  }

  /** Returns the number of the savepoint. */
  long rollbackToSavepoint(String name) {
    checkExplicit("ROLLBACK TO SAVEPOINT");
    int index = findSavepoint(name);
    Savepoint savepoint = savepoints.get(index);
    if (savepoint.permanentChangeCount != permanentChangeCount
        || (savepoint.hasWrites && !savepoint.transaction.equals(transaction))) {
      throw createIncompleteRollbackError("ROLLBACK TO SAVEPOINT");
    }
    if (savepoint.transaction.equals(transaction)) {
      savepoint.transaction.rollbackToSavepoint(savepoint.marker);
    } else {
      rollbackTransaction();
    }
    savepoints.subList(index + 1, savepoints.size()).clear();
    settings.restoreState(savepoint.settings);
    mode = Mode.EXPLICIT;
    return savepoint.number;
  }

  private int findSavepoint(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name.equals(name)) {
        return index;
      }
    }
    throw new SqlException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
  }

  private void checkExplicit(String command) {
    if (getStatus() == TransactionStatus.IDLE) {
      throw createOutsideBlockError(command);
    }
  }

  static SqlException createOutsideBlockError(String command) {
    return new SqlException(
        SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
  }

  static SqlException createIncompleteRollbackError(String command) {
    var error =
        new SqlException(
            SqlState.INVALID_TRANSACTION_TERMINATION,
            command + " cannot undo a schema change of this transaction");
    return addPermanentChangeHint(error);
  }

  /** Tells the client that the failure of its block does not undo all of it. */
  static <E extends RuntimeException> E addPermanentChangeHint(E failure) {
    if (failure instanceof SqlException error) {
      error.withField(
          SqlException.Field.HINT,
          "A schema change commits at once, with the statements before it. Only later statements are rolled back.");
    }
    return failure;
  }
}
