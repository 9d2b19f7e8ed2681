package io.kindb.transaction.execution;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.ConflictToLock;
import io.kindb.transaction.RowLocks;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.WaitPolicy;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The row locks of one {@link StatementAttempt}. It decides whether the attempt may wait, and under
 * which catalog version; {@link RowVersionLocks} sends the requests.
 */
final class StatementLocks implements RowLocks {
  private final StatementAttempt attempt;
  private final TransactionState state;
  private final Schema schema;
  private final StatementReads reads;
  private final Snapshot snapshot;
  private final KeyReader keys;
  private @Nullable RowVersionLocks locks;
  private boolean wasSuspended;
  private boolean keepsSnapshot;

  /** Whether the first read was {@link #getRowToLock} of the target, so no other row selects it. */
  private boolean locksFirstRead;

  StatementLocks(StatementAttempt attempt) {
    this.attempt = attempt;
    state = attempt.state;
    schema = attempt.schema;
    reads = attempt.getReads();
    snapshot = reads.getSnapshot();
    keys = reads.getKeyReader();
  }

  @Override
  public Promise<List<@Nullable Row>> lockRows(List<RowToLock> rows, WaitPolicy policy) {
    return reads.validateReads().then(_ -> lockValidatedRows(rows, policy));
  }

  @Override
  public void keepSnapshotAcrossWaits() {
    keepsSnapshot = true;
  }

  private Promise<List<@Nullable Row>> lockValidatedRows(List<RowToLock> rows, WaitPolicy policy) {
    for (RowToLock row : rows) {
      state.checkLockable(row.table());
      if (!row.mode().isReadLock()) {
        attempt.checkUnchanged(row.row());
      }
    }
    List<RowToLock> targets =
        attempt.sharesPatchLock()
            ? rows.stream()
                .map(row -> new RowToLock(row.table(), row.row(), RowLockMode.PATCH))
                .toList()
            : rows;
    TargetSnapshot targetSnapshot = reads.findTargetSnapshot();
    if (targetSnapshot != null) {
      return lockForModification(targetSnapshot, targets, policy);
    }
    if (keepsSnapshot
        && policy == WaitPolicy.WAIT
        && state.getRepeatableSnapshot() == null
        && !attempt.isRetryDisabled()
        && !snapshot.hasNoUncertaintyInterval()) {
      return getVersionLocks().tryLockRows(targets, this::restartBeforeWait);
    }
    Promise<List<@Nullable Row>> locked =
        requestLocks(
            rows,
            current -> current.lockRows(targets, policy, state.getRepeatableSnapshot() != null));
    return attempt.hasPinnedPlan() ? locked.map(versions -> checkColumns(rows, versions)) : locked;
  }

  private Promise<List<@Nullable Row>> lockForModification(
      TargetSnapshot selection, List<RowToLock> rows, WaitPolicy policy) {
    if (reads.readsEarlierCatalog()
        && rows.stream()
            .map(RowToLock::table)
            .distinct()
            .anyMatch(table -> selection.hasReplacedRows(table, schema))) {
      throw keys.restartWithGlobalTimestamp();
    }
    // A refused request would count as a wait, and restrict the next attempt to these targets.
    if (locks == null && !attempt.isRetryDisabled() && hasAlteredTable(rows)) {
      throw new RetryException(RetryException.Reason.STALE_CATALOG);
    }
    selection.recordLockRequest(rows, schema, snapshot.getTimestamp());
    return (policy == WaitPolicy.WAIT && !canWait(selection)
            ? getVersionLocks().tryLockRows(rows, this::restartBeforeWait)
            : getVersionLocks().lockRows(rows, policy, /* repeatable= */ false))
        .map(
            versions -> {
              selection.recordVersions(rows, versions);
              return versions;
            });
  }

  /** Returns whether this node knows a catalog version that alters a table of {@code rows}. */
  private boolean hasAlteredTable(List<RowToLock> rows) {
    Schema latest = state.getGateway().getLatestSchema();
    return latest.getVersion() > schema.getVersion()
        && state.getTransactionSchema().followsLatestVersion()
        && rows.stream()
            .map(RowToLock::table)
            .distinct()
            .anyMatch(table -> SchemaAdoption.isAltered(table, schema, latest));
  }

  /** Returns whether the attempt's targets are recorded, and can be found again after a wait. */
  private boolean canWait(TargetSnapshot selection) {
    return attempt.isRetryDisabled()
        || (attempt.locksWrites()
            && (locksFirstRead
                || snapshot.hasNoUncertaintyInterval()
                || !selection.needsGlobalSnapshot()));
  }

  private <T> Promise<T> restartBeforeWait() {
    attempt.requireLocking();
    return state
        .releaseStatementLocks(0)
        .then(_ -> Promise.failed(keys.restartWithGlobalTimestamp()));
  }

  @Override
  public Promise<List<Boolean>> findSkippedRows(List<RowToLock> rows) {
    return requestLocks(
        rows, current -> current.findSkippedRows(rows, state.getRepeatableSnapshot() != null));
  }

  @Override
  public Promise<List<@Nullable Row>> readUnlockedVersions(List<RowToLock> rows) {
    if (state.getTransactionSchema().isStaging() || state.getRepeatableSnapshot() != null) {
      return Promise.of(rows.stream().<@Nullable Row>map(RowToLock::row).toList());
    }
    Promise<List<@Nullable Row>> read =
        requestLocks(rows, current -> current.readUnlockedVersions(rows));
    return attempt.hasPinnedPlan() ? read.map(versions -> checkColumns(rows, versions)) : read;
  }

  @Override
  public Promise<List<@Nullable Row>> getRowToLock(
      TableSchema table, @Nullable Object[] keyValues, RowLockMode mode) {
    byte[] key = table.getPrimaryKeyCodec().encodePrefix(keyValues);
    locksFirstRead = !reads.hasReadTable() && !mode.isReadLock();
    // In a read-only table, lockRows waits if the row exists. A row that selects the targets of a
    // write is read at their snapshot.
    if (key == null
        || table.getTable().state() == ElementState.READ_ONLY
        || (reads.findTargetSnapshot() != null && mode.isReadLock())) {
      return reads.getRows(table, List.<Object[]>of(keyValues));
    }
    state.checkLockable(table);
    RowLockMode triedMode = attempt.sharesPatchLock() ? RowLockMode.PATCH : mode;
    var target = new LockTarget(key, triedMode);
    return reads
        .prepareRead(table)
        .then(_ -> readAndTryLock(table, target))
        .map(
            rows -> {
              Row row = rows.getFirst();
              return Collections.singletonList(row == null ? null : state.skipReplacement(row));
            });
  }

  private Promise<List<@Nullable Row>> readAndTryLock(TableSchema table, LockTarget target) {
    if (!getVersionLocks().canLockOnRead(target)) {
      return reads.getRowReader().getRows(table, List.of(target.key()));
    }
    return getVersionLocks()
        .readAndTryLock(target)
        .map(
            result -> {
              keys.recordConfirmation();
              byte[] value = result.value();
              return Collections.singletonList(
                  value == null ? null : table.getRowCodec().decodeRow(target.key(), value));
            });
  }

  @Override
  public Promise<Unit> lockConflicts(List<ConflictToLock> conflicts) {
    List<RowToLock> rows = conflicts.stream().map(ConflictToLock::row).toList();
    rows.forEach(row -> attempt.checkUnchanged(row.row()));
    Snapshot repeatable = state.getRepeatableSnapshot();
    long maxVersion = repeatable == null ? Long.MAX_VALUE : repeatable.getTimestamp();
    ConflictFinder finder = attempt.getWrites().getConflictFinder();
    return reads
        .validateReads()
        .then(_ -> getVersionLocks().lockConflicts(conflicts, finder))
        .map(versions -> finder.replaceHolders(rows, versions, maxVersion));
  }

  @Override
  public Promise<Unit> suspendLocking() {
    return attempt
        .disableRetry()
        .map(
            unit -> {
              state.retainLocks();
              locks = null;
              wasSuspended = true;
              return unit;
            });
  }

  boolean wasSuspended() {
    return wasSuspended;
  }

  boolean hasRequest() {
    return locks != null;
  }

  /** See {@link RowVersionLocks#finishBody}. */
  Promise<Unit> finishBody() {
    return locks == null ? Promise.done() : locks.finishBody(attempt.getWrites()::hasKey);
  }

  private <T> Promise<T> requestLocks(
      List<RowToLock> rows, Function<RowVersionLocks, Promise<T>> request) {
    return attempt.hasPinnedPlan()
        ? attempt
            .getLatestSchemaRequests()
            .sendRequest(
                latest -> prepareLocks(rows, latest).then(_ -> request.apply(createLocks(latest))))
        : request.apply(getVersionLocks());
  }

  private Promise<Unit> prepareLocks(List<RowToLock> rows, Schema latest) {

    reads.checkReadTables();
    List<TableSchema> tables =
        rows.stream()
            .map(RowToLock::table)
            .distinct()
            .map(table -> SchemaAdoption.requireSameStorage(table, latest))
            .toList();
    tables.forEach(state::checkLockable);
    return expandCascades(tables, latest);
  }

  /** Makes the rows that the transaction's later cascades reach count as written by it. */
  private Promise<Unit> expandCascades(List<TableSchema> tables, Schema latest) {
    state.getTransactionSchema().adoptSchema(latest);
    return state
        .getExpander()
        .expandIf(
            latest,
            attempt.settings.cancellation(),
            cascades -> tables.stream().anyMatch(cascades::affectsRead));
  }

  /**
   * Returns {@code versions}, unless the body's plan cannot read one that is newer than its row.
   */
  private List<@Nullable Row> checkColumns(List<RowToLock> rows, List<@Nullable Row> versions) {
    for (int index = 0; index < rows.size(); index++) {
      Row version = versions.get(index);
      if (version != null && version.version() != rows.get(index).row().version()) {
        SchemaAdoption.checkColumnsKept(
            rows.get(index).table(), version, attempt.getLatestSchemaRequests().selectSchema());
      }
    }
    return versions;
  }

  private RowVersionLocks getVersionLocks() {
    if (locks == null) {
      locks = createLocks(schema);
      if (keys.isVersionConfirmed()) {
        locks.recordConfirmation();
      }
    }
    return locks;
  }

  private RowVersionLocks createLocks(Schema lockSchema) {
    return new RowVersionLocks(
        state, lockSchema, attempt::checkRunning, snapshot, reads.getEarlierStatementCount());
  }
}
