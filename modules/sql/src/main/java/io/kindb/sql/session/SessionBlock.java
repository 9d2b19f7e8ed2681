package io.kindb.sql.session;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.StagedChanges;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ddl.DdlExecutor;
import io.kindb.sql.execution.SessionLocks;
import io.kindb.transaction.Database;
import io.kindb.transaction.IsolationLevel;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction state.
 *
 * <p>Transitions: NONE to IMPLICIT (several statements before one Sync); NONE or IMPLICIT to
 * EXPLICIT (BEGIN); EXPLICIT to FAILED (an error); FAILED to EXPLICIT (ROLLBACK TO SAVEPOINT); any
 * state to NONE (the end of the transaction). In NONE each statement commits by itself.
 *
 * <p>DDL in a block is staged: it takes effect with the commit, and any rollback reverses it.
 */
final class SessionBlock {
  private static final int MAX_SAVEPOINT_COUNT = 100_000;
  private static final int SAVEPOINT_BYTES = 160;

  private enum Mode {
    NONE,
    IMPLICIT,
    EXPLICIT,
    FAILED
  }

  private record Savepoint(
      String name,
      long number,
      int writeMarker,
      int schemaMarker,
      SessionSettings.State settings,
      String readOnly,
      DeferredTriggers.State triggers,
      int roleChangeCount,
      long cumulativeBytes) {}

  private final Database database;
  private final SessionRole role;
  private final SessionSettings settings;
  private final SessionMemory memory;
  private final SessionLocks advisoryLocks;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final DeferredTriggers deferredTriggers = new DeferredTriggers();
  private final DeferredRoleChanges deferredRoleChanges = new DeferredRoleChanges();
  private Mode mode = Mode.NONE;
  private @Nullable Transaction transaction;
  private @Nullable String isolation;
  private @Nullable String readOnly;
  private @Nullable StagedChanges stagedChanges;
  private Promise<Unit> reversal = Promise.done();
  private Promise<Unit> lockReleases = Promise.done();
  private long lastSavepointNumber;
  private boolean hasFixedModes;

  /** Whether {@link #transaction} retains its catalog, whatever the setting is by now. */
  private boolean hasRetainedCatalog;

  SessionBlock(
      Database database,
      SessionRole role,
      SessionSettings settings,
      SessionMemory memory,
      SessionLocks advisoryLocks) {
    this.database = database;
    this.role = role;
    this.settings = settings;
    this.memory = memory;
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

  DeferredTriggers getDeferredTriggers() {
    return deferredTriggers;
  }

  DeferredRoleChanges getDeferredRoleChanges() {
    return deferredRoleChanges;
  }

  boolean hasTransaction() {
    return transaction != null;
  }

  /** Returns the block's own catalog, or null if it has not changed the schema. */
  @Nullable Schema findStagedSchema() {
    return transaction == null ? null : transaction.getSchemaStaging().findStagedSchema();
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

  void setIsolation(String level, boolean isReset) {
    if (!level.equals(getIsolation())) {
      checkModesChangeable("SET TRANSACTION ISOLATION LEVEL must be called", isReset);
      if (stagedChanges != null) {
        throw SqlException.createUnsupported("changing the isolation level after LOCK TABLE");
      }
      if (transaction != null) {
        transaction.setIsolationLevel(parseIsolationLevel(level));
      }
    }
    isolation = level;
  }

  void setReadOnly(String value, boolean isReset) {
    if (value.equals("off") && getReadOnly().equals("on")) {
      checkModesChangeable("transaction read-write mode must be set", isReset);
    }
    readOnly = value;
  }

  /** PostgreSQL 15 accepts a RESET at any time, so its refusal is 0A000. */
  private void checkModesChangeable(String requirement, boolean isReset) {
    if (hasFixedModes || !savepoints.isEmpty()) {
      throw new SqlException(
          isReset ? SqlState.FEATURE_NOT_SUPPORTED : SqlState.ACTIVE_SQL_TRANSACTION,
          requirement + (hasFixedModes ? " before any query" : " outside a subtransaction"));
    }
  }

  /** Records a statement for which PostgreSQL takes a snapshot. */
  void recordQuery() {
    hasFixedModes = mode != Mode.NONE;
  }

  private static IsolationLevel parseIsolationLevel(String level) {
    return level.equals("repeatable read")
        ? IsolationLevel.REPEATABLE_READ
        : IsolationLevel.READ_COMMITTED;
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
    // The end of an autocommit statement resets this too.
    hasFixedModes = true;
    if (mode == Mode.NONE) {
      return database.executeAutocommit(statementSettings, body);
    }
    Transaction current = getTransaction();
    // No fence refuses a retained catalog, so none would reveal a revocation.
    return hasRetainedCatalog && !role.isAdministrator()
        ? database
            .executeAutocommit(statementSettings, RowAccess::confirmCatalog)
            .then(_ -> current.executeStatement(statementSettings, body))
        : current.executeStatement(statementSettings, body);
  }

  /** Returns the block's transaction, which starts on first use. */
  Transaction getTransaction() {
    if (transaction == null) {
      transaction = database.beginTransaction(parseIsolationLevel(getIsolation()));
      // Only a new transaction can retain its catalog.
      hasFixedModes |= settings.getCurrent().getValue(Setting.RETAIN_CATALOG).equals("on");
      hasRetainedCatalog = retainsCatalog();
      if (hasRetainedCatalog) {
        transaction.retainCatalog();
      }
    }
    return transaction;
  }

  /** Returns the block's transaction for {@code command}, which chooses its snapshot. */
  Transaction getSnapshotTransaction(String command) {
    if (!getIsolation().equals("repeatable read") || mode == Mode.NONE) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          command + " needs a transaction with isolation level REPEATABLE READ");
    }
    if (hasFixedModes || getStatus() == TransactionStatus.FAILED) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, command + " must be called before any query");
    }
    hasFixedModes = true;
    return getTransaction();
  }

  boolean retainsCatalog() {
    return getIsolation().equals("repeatable read")
        && getReadOnly().equals("on")
        && settings.getCurrent().getValue(Setting.RETAIN_CATALOG).equals("on");
  }

  /** Returns the block's schema changes, which start on first use. */
  StagedChanges getStagedChanges(DdlExecutor executor) {
    if (stagedChanges == null) {
      stagedChanges = executor.beginStaging(database, getTransaction());
    }
    return stagedChanges;
  }

  /** Ends the block, whether or not its commit succeeds. */
  Promise<Unit> commit(Supplier<StatementSettings> statementSettings) {
    if (transaction == null) {
      endBlock(true);
      return Promise.done();
    }
    Function<StatementSettings, Promise<Unit>> committer =
        stagedChanges == null ? transaction::commit : stagedChanges::commit;
    transaction = null;
    stagedChanges = null;
    return committer
        .apply(statementSettings.get())
        .handle(
            unit -> {
              endBlock(true);
              return Promise.of(unit);
            },
            failure -> {
              endBlock(false);
              return Promise.failed(failure);
            });
  }

  /** Ends the block, and undoes it. */
  void rollback() {
    rollbackTransaction();
    endBlock(false);
  }

  /** Unlike an error, the client's ROLLBACK is answered only once slow releases have arrived. */
  void rollbackAndAwaitReleases() {
    rollback();
    awaitReleases();
  }

  /** Makes {@link #awaitReversal} include the slow releases of the last rollback. */
  void awaitReleases() {
    addReversal(lockReleases);
  }

  /**
   * Completes when the row locks and schema changes of the last rollback no longer affect other
   * sessions.
   */
  Promise<Unit> awaitReversal() {
    return reversal;
  }

  /**
   * Reacts to an error: an explicit block fails, and any other is rolled back. As in PostgreSQL, a
   * failed block at once gives up the row locks and settings that no ROLLBACK TO can keep.
   */
  void abort() {
    if (getStatus() == TransactionStatus.IDLE) {
      rollback();
      return;
    }
    mode = Mode.FAILED;
    if (savepoints.isEmpty()) {
      rollbackTransaction();
      settings.endTransaction(/* commit= */ false);
      advisoryLocks.endTransaction();
    } else if (transaction != null) {
      settings.rollbackToSavepoint(savepoints.getLast().settings);
      addReversal(transaction.rollbackToSavepoint(savepoints.getLast().writeMarker));
    }
  }

  private void rollbackTransaction() {
    if (stagedChanges != null) {
      addReversal(stagedChanges.rollback());
      stagedChanges = null;
    }
    if (transaction != null) {
      addReversal(transaction.rollback());
      lockReleases = transaction.awaitLockReleases();
      transaction = null;
    }
  }

  private void addReversal(Promise<Unit> completion) {
    reversal = reversal.isDone() ? completion : reversal.then(_ -> completion);
  }

  private void endBlock(boolean committed) {
    mode = Mode.NONE;
    isolation = null;
    readOnly = null;
    hasFixedModes = false;

    truncateSavepoints(0);
    deferredTriggers.clear();
    deferredRoleChanges.truncateStatements(0);
    settings.endTransaction(committed);
    advisoryLocks.endTransaction();
  }

  void createSavepoint(String name) {
    checkExplicit("SAVEPOINT");
    addSavepoint(name);
  }

  /** Returns the savepoint's index. The block may be implicit. */
  int addSavepoint(String name) {
    if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + MAX_SAVEPOINT_COUNT + " savepoints");
    }
    SessionSettings.State savedSettings = settings.getState();
    boolean sharesSettings =
        !savepoints.isEmpty() && savepoints.getLast().settings.equals(savedSettings);
    long cumulativeBytes =
        getSavepointBytes()
            + SAVEPOINT_BYTES
            + (sharesSettings ? 0 : savedSettings.estimateBytes());
    memory.resizePart(SessionMemory.Part.SAVEPOINTS, cumulativeBytes);
    int schemaMarker =
        stagedChanges == null ? StagedChanges.NO_CHANGES : stagedChanges.createSavepoint();
    savepoints.add(
        new Savepoint(
            name,
            ++lastSavepointNumber,
            getTransaction().createSavepoint(),
            schemaMarker,
            savedSettings,
            getReadOnly(),
            deferredTriggers.getState(),
            deferredRoleChanges.getStatementCount(),
            cumulativeBytes));
    return savepoints.size() - 1;
  }

  private long getSavepointBytes() {
    return savepoints.isEmpty() ? 0 : savepoints.getLast().cumulativeBytes;
  }

  private void truncateSavepoints(int count) {
    savepoints.subList(count, savepoints.size()).clear();
    memory.forcePart(SessionMemory.Part.SAVEPOINTS, getSavepointBytes());
  }

  void releaseSavepoint(String name) {
    checkExplicit("RELEASE SAVEPOINT");
    releaseSavepoint(findSavepoint(name));
  }

  /** Has no effect if the block has ended. */
  void releaseSavepoint(int index) {
    if (index >= savepoints.size()) {
      return;
    }
    // As in PostgreSQL, READ ONLY ends with the savepoint in which it was set.
    readOnly = savepoints.get(index).readOnly;
    truncateSavepoints(index);
  }

  /** The savepoints of a session are numbered in the order of their creation. */
  long getLastSavepointNumber() {
    return lastSavepointNumber;
  }

  /** Returns the number of the savepoint whose subtransaction is current, or 0 if there is none. */
  long getInnermostSavepointNumber() {
    return savepoints.isEmpty() ? 0 : savepoints.getLast().number;
  }

  /** {@code portalCloser} receives the number of the savepoint before any row or table changes. */
  Promise<Unit> rollbackToSavepoint(
      String name, StatementSettings statementSettings, LongConsumer portalCloser) {
    checkExplicit("ROLLBACK TO SAVEPOINT");
    int index = findSavepoint(name);
    portalCloser.accept(savepoints.get(index).number);
    mode = Mode.EXPLICIT;
    return rollbackToSavepoint(index, statementSettings);
  }

  Promise<Unit> rollbackToSavepoint(int index, StatementSettings statementSettings) {
    Savepoint savepoint = savepoints.get(index);
    addReversal(getTransaction().rollbackToSavepoint(savepoint.writeMarker));
    addReversal(getTransaction().awaitLockReleases());
    truncateSavepoints(index + 1);
    settings.rollbackToSavepoint(savepoint.settings);
    readOnly = savepoint.readOnly;
    deferredTriggers.restoreState(savepoint.triggers);
    deferredRoleChanges.truncateStatements(savepoint.roleChangeCount);
    return stagedChanges == null
        ? Promise.done()
        : stagedChanges.rollbackToSavepoint(savepoint.schemaMarker, statementSettings);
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
}
