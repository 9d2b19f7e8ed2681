package io.kindb.transaction.database;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.read.PinnedSnapshot;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.IsolationLevel;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import io.kindb.transaction.constraint.ConstraintChecker;
import io.kindb.transaction.constraint.ConstraintTiming;
import io.kindb.transaction.execution.CompletionMode;
import io.kindb.transaction.execution.LoopResources;
import io.kindb.transaction.execution.NestingBlock;
import io.kindb.transaction.execution.StatementRun;
import io.kindb.transaction.execution.TransactionState;
import io.kindb.transaction.migration.Migration;
import java.util.ArrayList;
import java.util.List;

/** A transaction of several statements. */
final class TransactionBlock implements Transaction, NestingBlock {
  private record Savepoint(int bufferSize, long lockMark, ConstraintTiming timing) {}

  private final TransactionState state;
  private final LoopResources resources;
  private final Migration migration;
  private final List<Savepoint> savepoints = new ArrayList<>();

  TransactionBlock(LoopResources resources, IsolationLevel isolationLevel) {
    this.resources = resources;
    state = new TransactionState(resources, isolationLevel);
    migration = new Migration(state);
    state.setNestingBlock(this);
    resources.openBlocks().addBlock(state);
  }

  @Override
  public <T> Promise<T> executeStatement(StatementSettings settings, StatementBody<T> body) {
    return state.getTransactionSchema().isStaging()
        ? Promise.start(() -> migration.prepareStatement(body, settings))
            .then(prepared -> runStatement(settings, prepared))
        : runStatement(settings, body);
  }

  @Override
  public <T> Promise<T> executeNested(StatementSettings settings, StatementBody<T> body) {
    return Promise.start(
            () ->
                state.getTransactionSchema().isStaging()
                    ? migration.prepareStatement(body, settings)
                    : Promise.of(body))
        .then(
            prepared ->
                new StatementRun<>(state, CompletionMode.IN_BLOCK, settings, prepared)
                    .executeNested());
  }

  private <T> Promise<T> runStatement(StatementSettings settings, StatementBody<T> body) {
    return resources
        .statementQueue()
        .executeStatement(
            () -> new StatementRun<>(state, CompletionMode.IN_BLOCK, settings, body).execute())
        .andFinally(() -> state.setSoleStatementRunning(false));
  }

  @Override
  public void allowRestart() {
    state.setSoleStatementRunning(true);
  }

  @Override
  public int createSavepoint() {
    migration.recordSavepoint();
    var savepoint =
        new Savepoint(state.getExpander().getStableSize(), state.getLockMark(), state.getTiming());
    if (savepoints.isEmpty() || !savepoints.getLast().equals(savepoint)) {
      savepoints.add(savepoint);
    }
    return savepoints.size() - 1;
  }

  @Override
  public Promise<Unit> rollbackToSavepoint(int savepoint) {
    savepoints.subList(savepoint + 1, savepoints.size()).clear();
    state.getExpander().truncateBuffer(savepoints.getLast().bufferSize);
    state.setTiming(savepoints.getLast().timing);

    return state.releaseLocks(savepoints.getLast().lockMark);
  }

  @Override
  public Promise<Unit> setConstraints(
      StatementSettings settings, int databaseId, List<String> constraintNames, boolean deferred) {
    // Unlike IN_BLOCK, a RECHECK takes no REPEATABLE READ snapshot. Without writes, it checks
    // nothing.
    CompletionMode kind =
        deferred && hasWrites() ? CompletionMode.IN_BLOCK : CompletionMode.RECHECK;
    StatementBody<Unit> body =
        rows -> {
          state.setTiming(
              state
                  .getTiming()
                  .withDeferred(
                      rows.getSchema().getCatalog(databaseId), constraintNames, deferred));
          return deferred
              ? migration.checkEarlierReferences(kind, settings.cancellation())
              : prepareChecks(rows.getSchema(), kind, settings);
        };
    return migration
        .expandDeletes(settings)
        .then(_ -> new StatementRun<>(state, kind, settings, body).execute());
  }

  @Override
  public void setIsolationLevel(IsolationLevel level) {
    state.setIsolationLevel(level);
  }

  @Override
  public void retainCatalog() {
    requireNonNull(state.getRepeatableSnapshot()).retainCatalog();
  }

  @Override
  public Promise<PinnedSnapshot> takeSnapshot(StatementSettings settings, boolean isShared) {
    Snapshot snapshot = requireNonNull(state.getRepeatableSnapshot());
    return executeStatement(settings, rows -> rows.getReads().requireGlobalSnapshot())
        .then(_ -> isShared ? snapshot.sharePin() : Promise.of(0L))
        .map(
            pinId ->
                new PinnedSnapshot(
                    snapshot.getTimestamp(),
                    pinId,
                    requireNonNull(state.getTransactionSchema().findSnapshotSchema())
                        .getVersion()));
  }

  @Override
  public Promise<Unit> importSnapshot(PinnedSnapshot snapshot) {
    Schema schema =
        resources.gateway().cluster().getSchemas().findSchema(snapshot.catalogVersion());
    if (schema == null) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "the schema has changed since the snapshot was exported");
    }
    state.getTransactionSchema().adoptSchema(schema);
    return requireNonNull(state.getRepeatableSnapshot()).adoptPin(snapshot);
  }

  @Override
  public SchemaStaging getSchemaStaging() {
    return migration;
  }

  @Override
  public boolean hasWrites() {
    return state.getBuffer().getSize() > 0;
  }

  @Override
  public long getReservedBytes() {
    return state.getBuffer().getReservedBytes();
  }

  @Override
  public Promise<Unit> commit(StatementSettings settings) {
    Promise<Unit> committed =
        hasWrites() || state.getTransactionSchema().isStaging()
            ? new StatementRun<>(
                    state,
                    CompletionMode.COMMIT,
                    settings,
                    rows -> prepareChecks(rows.getSchema(), CompletionMode.COMMIT, settings))
                .execute()
            : verifyLocks(settings);
    return committed.handle(
        _ -> close().then(_ -> awaitLockReleases()),
        failure -> close().then(_ -> Promise.failed(failure)));
  }

  /** Runs what must precede the deferred checks, which follow the statement's body. */
  private Promise<Unit> prepareChecks(
      Schema schema, CompletionMode mode, StatementSettings settings) {
    return state
        .prepareDeferredChecks(schema, settings.cancellation())
        .then(_ -> migration.checkEarlierReferences(mode, settings.cancellation()));
  }

  @Override
  public Promise<Unit> rollback() {
    return close();
  }

  @Override
  public Promise<Unit> awaitLockReleases() {
    return state.awaitLockReleases();
  }

  /**
   * The locks count only if their tables exist in a catalog version that a partition confirms
   * afterwards.
   */
  private Promise<Unit> verifyLocks(StatementSettings settings) {
    StatementBody<Unit> body =
        rows -> {
          ConstraintChecker.checkRowLocksCanCommit(
              rows.getSchema(), state.getLocks()::listRelationIds);
          return state.verifyLocks(false);
        };
    return state.holdsLocks()
        ? new StatementRun<>(state, CompletionMode.IN_BLOCK, settings, body).execute()
        : Promise.done();
  }

  private Promise<Unit> close() {
    resources.openBlocks().removeBlock(state);
    return state.close();
  }
}
