package io.kindb.transaction.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.NestedStatements;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One run of a statement's body. It knows the catalog version and whether the body can run again,
 * and leaves rows to its three parts. Only the reads exist before their first use.
 */
final class StatementAttempt implements RowAccess {
  final TransactionState state;
  final Schema schema;
  final StatementSettings settings;
  final AttemptMode mode;

  /** {@code schema}, without scans of the indexes that a fixed snapshot lacks. */
  private final Schema planSchema;

  private final StatementReads reads;
  private final KeyReader keys;
  private @Nullable StatementLocks locks;
  private @Nullable StatementWrites writes;
  private @Nullable StatementNesting nesting;
  private @Nullable NestedRuns nestedRuns;
  private @Nullable Promise<Unit> confirmation;
  private @Nullable LatestSchemaRequests latestSchemaRequests;
  private boolean lockWaitsEnded;
  private boolean schemaUsed;
  private boolean retryDisabled;

  /** {@code previous} is the statement's last attempt, whose pinned view and targets remain. */
  StatementAttempt(
      TransactionState state,
      Schema schema,
      Snapshot snapshot,
      StatementSettings settings,
      AttemptMode mode,
      @Nullable StatementAttempt previous) {
    this.state = state;
    this.schema = schema;
    this.settings = settings;
    this.mode = mode;
    TargetSnapshot targets = previous == null ? null : previous.reads.findTargetSnapshot();
    planSchema =
        targets == null ? schema : targets.selectPlanSchema(schema, snapshot.getTimestamp());
    reads =
        new StatementReads(
            this, snapshot, previous == null ? null : previous.reads.findPinnedView(), targets);
    keys = reads.getKeyReader();
  }

  @Override
  public StatementReads getReads() {
    return reads;
  }

  @Override
  public StatementLocks getLocks() {
    if (locks == null) {
      locks = new StatementLocks(this);
    }
    return locks;
  }

  @Override
  public StatementWrites getWrites() {
    if (writes == null) {
      writes = new StatementWrites(this);
    }
    return writes;
  }

  @Override
  public @Nullable NestedStatements findNestedStatements() {
    if (nesting == null && state.findNestingBlock() != null) {
      nesting = new StatementNesting(this);
    }
    return nesting;
  }

  @Override
  public <T> Promise<T> executeQuery(
      StatementSettings nestedSettings, StatementBody<T> body, Set<Integer> tableIds) {
    return getNestedRuns()
        .executeStatement(nestedSettings, body, tableIds, reads.findCallerWrites());
  }

  NestedRuns getNestedRuns() {
    if (nestedRuns == null) {
      nestedRuns = new NestedRuns(this);
    }
    return nestedRuns;
  }

  /** See {@link NestedRuns#hasFixedTargets}. */
  boolean hasFixedNestedTargets() {
    return nestedRuns != null && nestedRuns.hasFixedTargets();
  }

  boolean hasNestedChange(Row row) {
    return nesting != null && nesting.hasChange(row);
  }

  /** See {@link StatementNesting#checkUnchanged}. */
  void checkUnchanged(Row row) {
    if (nesting != null) {
      nesting.checkUnchanged(row);
    }
  }

  /** See {@link StatementNesting#undoChanges}. */
  boolean undoNestedChanges() {
    return nesting != null && nesting.undoChanges();
  }

  @Override
  public boolean locksWrites() {
    return mode.isLocking();
  }

  @Override
  public Schema getSchema() {
    schemaUsed = true;
    return planSchema;
  }

  @Override
  public <T> Promise<T> interruptOnCancel(Promise<T> wait) {
    return state.getGateway().router().interruptOnCancel(wait, keys::throwIfCancelled);
  }

  @Override
  public <T> Promise<T> sendVersionedRequest(Function<Schema, Promise<T>> request) {
    return retryDisabled
        ? getLatestSchemaRequests().sendRequest(getSchema(), request)
        : request.apply(getSchema());
  }

  @Override
  public void requireLocking() {
    if (!locksWrites()) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }
  }

  @Override
  public Promise<Unit> confirmCatalog() {
    if (confirmation == null) {
      confirmation = keys.isVersionConfirmed() ? Promise.done() : keys.confirmVersion();
    }
    return confirmation;
  }

  @Override
  public boolean needsConfirmation() {
    return schemaUsed && !keys.isVersionConfirmed();
  }

  @Override
  public Promise<Unit> disableRetry() {
    return reads
        .validateReads()
        .then(_ -> confirmCatalog())
        .map(
            unit -> {
              retryDisabled = true;
              state.setSoleStatementRunning(false);
              return unit;
            });
  }

  boolean isRetryDisabled() {
    return retryDisabled;
  }

  /** Stops the lock requests of reads that the body has abandoned. */
  void endLockWaits() {
    lockWaitsEnded = true;
  }

  LatestSchemaRequests getLatestSchemaRequests() {
    if (latestSchemaRequests == null) {
      latestSchemaRequests =
          new LatestSchemaRequests(state, settings.lockSettings(), this::checkRunning);
    }
    return latestSchemaRequests;
  }

  void checkRunning() {
    keys.throwIfCancelled();
    if (lockWaitsEnded) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement has ended");
    }
  }

  KeyReader getKeyReader() {
    return keys;
  }

  long getCatalogVersion() {
    return schema.getVersion();
  }

  Promise<Unit> finishBody() {
    return nesting == null ? endBody() : nesting.finishWrites().then(_ -> endBody());
  }

  private Promise<Unit> endBody() {
    endLockWaits();
    if (hasPinnedPlan()) {
      reads.checkReadTables();
    }
    return locks == null ? Promise.done() : locks.finishBody();
  }

  /** See {@link StatementWrites#createWriteSet}. */
  WriteSet createWriteSet(AttemptMode writeMode) {
    return writes == null ? WriteSet.Buffered.EMPTY : writes.createWriteSet(writeMode);
  }

  /** Returns whether the writes would be the same whatever rows a cascade has removed since. */
  boolean hasOnlyPlainInserts() {
    return (writes == null || writes.hasOnlyInserts()) && !keys.isVersionConfirmed();
  }

  boolean writesTable(TableSchema table) {
    return writes != null
        && (writes.concernsTables(Set.of(table.getId())) || writes.mayCascadeInto(table.getId()));
  }

  boolean sharesPatchLock() {
    return writes != null && writes.sharesPatchLock();
  }

  boolean hasLockRequest() {
    return locks != null && locks.hasRequest();
  }

  /**
   * A portal's body keeps its plan and snapshot, and only its locks follow later catalog versions.
   */
  boolean hasPinnedPlan() {
    return (locks != null && locks.wasSuspended()) || reads.findPinnedView() != null;
  }
}
