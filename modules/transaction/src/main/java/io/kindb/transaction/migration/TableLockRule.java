package io.kindb.transaction.migration;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.MigrationJob;
import io.kindb.transaction.RepeatableUpdate;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.constraint.PendingCascades;
import io.kindb.transaction.execution.TableClaims;
import io.kindb.transaction.execution.TransactionState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a block locks the existing tables that it has named in DDL, its <i>altered</i>
 * tables. PostgreSQL locks them at once. Here the first statement that reads an existing table
 * does, with these exceptions:
 *
 * <ul>
 *   <li>One {@link ColumnBackfill} of an additive block locks nothing. A write that it has missed
 *       is ordered after the block, so it must not read a table that the block writes ({@link
 *       TableClaims}).
 *   <li>A later statement that names only other tables locks those instead, provided that they are
 *       unchanged since the backfill's snapshot.
 *   <li>So does the update of a table without foreign keys, such as that of a tool's version table.
 * </ul>
 *
 * <p>A later lock orders the missed writes before the block instead, by a {@link
 * BackfillRepetition}. If that is impossible the block fails, and its next attempt is not online
 * ({@link BackfillRetries}).
 *
 * <p>Invariant: the block sees all or none of each transaction that uses an altered table.
 *
 * <p>Transitions: NO_ACCESS to ONLINE (the backfill) or to LOCKING; ONLINE to LOCKING. No rollback
 * reverses one.
 */
final class TableLockRule {
  private enum Phase {
    NO_ACCESS,
    ONLINE,
    LOCKING
  }

  /** A block that has been online for longer is too slow to lock its tables on its next attempt. */
  private static final long MAX_RETRIED_BLOCK_MILLIS = 30_000;

  private final TransactionState state;
  private final MigrationJob job;
  private final CopySources sources;
  private final BackfillColumns backfillColumns;
  private final BackfillTimestamps timestamps;
  private final BackfillRetries retries;

  /** The tables that were locked instead of the altered ones. That lock has altered them too. */
  private final Set<Integer> readLockedTableIds = new TreeSet<>();

  private Phase phase = Phase.NO_ACCESS;

  /** The target of the online backfill, as other sessions have it. */
  private @Nullable Table backfilledTable;

  /** Null unless the online backfill can be evaluated again. */
  private @Nullable BackfillRepetition repetition;

  /** Whether the online backfill calls {@code nextval}. */
  private boolean backfillUsesSequence;

  private long backfillStartMillis;

  TableLockRule(TransactionState state, MigrationJob job) {
    this.state = state;
    this.job = job;
    sources = new CopySources(state);
    backfillColumns = new BackfillColumns(state);
    timestamps = new BackfillTimestamps(state, job, sources);
    retries = new BackfillRetries(state.getGateway());
  }

  Set<Integer> getTimestampedTableIds() {
    return timestamps.getTableIds();
  }

  CopySources getSources() {
    return sources;
  }

  boolean isLocking() {
    return phase == Phase.LOCKING;
  }

  void recordSavepoint() {
    backfillColumns.recordSavepoint();
  }

  /** See {@link SchemaStaging#lockForDdl}. */
  Promise<Unit> lockForDdl(
      Set<Integer> tableIds, boolean isAdditive, Catalog view, StatementSettings settings) {
    checkBackfill();
    List<Integer> timestampedIds = timestamps.listTablesBeforeDdl(view);
    return phase == Phase.LOCKING
            || (phase == Phase.ONLINE
                && (!isAdditive || !timestampedIds.isEmpty() || preventsRepetition(view)))
        ? lockAlteredTables(tableIds, settings)
            .then(_ -> timestamps.bufferTimestamps(timestampedIds, settings))
        : Promise.done();
  }

  /** A rewrite copies the backfill's values, and stops the table's writers in any case. */
  private boolean preventsRepetition(Catalog view) {
    return repetition != null
        && view.tables().stream()
            .noneMatch(table -> table.id() == requireNonNull(backfilledTable).id());
  }

  /** See {@link SchemaStaging#finishBackfills}. */
  Promise<Unit> finishBackfills(StatementSettings settings) {
    checkBackfill();
    Promise<Boolean> staysOnline =
        phase == Phase.ONLINE && sources.hasSnapshot() ? tryClaimRepetition() : Promise.of(true);
    return staysOnline
        .then(isOnline -> isOnline ? Promise.done() : lockAlteredTables(settings))
        .then(_ -> timestamps.indexTimestamps(timestamps.getTableIds(), settings));
  }

  private void checkBackfill() {
    if (repetition != null) {
      repetition.checkConsistency();
    }
  }

  /** See {@link Migration#prepareStatement}. */
  <T> Promise<StatementBody<T>> prepareStatement(
      StatementBody<T> body, TableAccess access, StatementSettings settings) {
    checkBackfill();
    // Such a statement accesses an altered table, and so locks it.
    List<Integer> timestampedIds = timestamps.listTablesBeforeStatement(access);
    TableAccess.Modification update = access.modification();
    boolean isBackfill = update != null && backfillColumns.isBackfill(update);
    return lockForStatement(body, access, isBackfill, settings)
        .then(
            prepared ->
                timestamps
                    .bufferTimestamps(timestampedIds, settings)
                    .then(_ -> timestamps.indexTimestamps(access.listReachableTableIds(), settings))
                    .map(
                        _ -> {
                          if (isBackfill) {
                            timestamps.recordBackfill(requireNonNull(update));
                          }
                          return prepared;
                        }));
  }

  private <T> Promise<StatementBody<T>> lockForStatement(
      StatementBody<T> body, TableAccess access, boolean isBackfill, StatementSettings settings) {
    Set<Integer> alteredIds = sources.listAlteredTableIds();
    Set<Integer> accessedIds = sources.listExistingTableIds(access.listReachableTableIds());
    boolean readsAnyTable = access.reads() == TableAccess.Reads.ANY_TABLE;
    sources.recordAccess(readsAnyTable ? alteredIds : accessedIds);
    if (isBackfill) {
      backfillUsesSequence = access.usesSequence();
      return prepareBackfill(body, requireNonNull(access.modification()), accessedIds, settings);
    }
    // A later repetition would advance the sequence, and change currval and lastval.
    if (access.usesSequence() && backfillUsesSequence && canRepeatBackfill(settings)) {
      return lockAlteredTables(settings).map(_ -> body);
    }
    readLockedTableIds.retainAll(alteredIds);
    boolean accessesAlteredTable =
        readsAnyTable
            || accessedIds.stream()
                .anyMatch(id -> alteredIds.contains(id) && !readLockedTableIds.contains(id));
    boolean readsExistingTable = access.reads() != TableAccess.Reads.NONE && !accessedIds.isEmpty();
    if (alteredIds.isEmpty() || !(accessesAlteredTable || readsExistingTable)) {
      return Promise.of(body);
    }
    boolean isExempt =
        switch (phase) {
          case NO_ACCESS ->
              access.modifiesIsolatedTable() && !sources.areReadOnlyForOthers(alteredIds);
          case ONLINE -> sources.hasSnapshot();
          case LOCKING -> false;
        };
    return (isExempt && !accessesAlteredTable
            ? lockReadTables(accessedIds, settings)
            : lockAlteredTables(alteredIds, settings))
        .map(_ -> body);
  }

  private <T> Promise<StatementBody<T>> prepareBackfill(
      StatementBody<T> body,
      TableAccess.Modification update,
      Set<Integer> readTableIds,
      StatementSettings settings) {
    StatementBody<T> backfill =
        rows ->
            body.runBackfill(
                rows,
                new BatchedBackfill(
                    state,
                    rows,
                    update,
                    sources,
                    job.createBackfillCatalog(),
                    settings.cancellation()));
    if (phase != Phase.NO_ACCESS || !job.isAdditive()) {
      return lockAlteredTables(settings).map(_ -> backfill);
    }
    int tableId = update.table().getId();
    backfilledTable =
        job.createBackfillCatalog().tables().stream()
            .filter(table -> table.id() == tableId)
            .findAny()
            .orElseThrow();
    return retries
        .isRetry(backfilledTable)
        .then(isRetry -> isRetry ? Promise.of(false) : tryClaimForBackfill(body, update))
        .then(
            isClaimed -> {
              if (!isClaimed) {
                return lockAlteredTables(settings).map(_ -> backfill);
              }
              phase = Phase.ONLINE;
              backfillStartMillis = state.getGateway().loop().getMonotonicMillis();
              return Promise.of(rows -> runOnline(body, backfill, update, readTableIds, rows));
            });
  }

  /** Every concurrent UPDATE reads the backfilled table, but most do not read its timestamps. */
  private Promise<Boolean> tryClaimForBackfill(
      StatementBody<?> body, TableAccess.Modification update) {
    int tableId = update.table().getId();
    if (listWrittenTableIds().contains(tableId)) {
      return Promise.of(false);
    }
    boolean hasTimestamps = !update.timestampColumnIds().isEmpty();
    if (hasTimestamps && !ActionTriggers.alwaysReplacesTimestamps(update.table().getTable())) {
      return Promise.of(false);
    }
    boolean isRepeatable = body.planRepetition(state.getTransactionSchema().getCurrent()) != null;
    return (isRepeatable ? Promise.of(true) : tryClaimRepetition())
        .then(
            isClaimed ->
                isClaimed && hasTimestamps
                    ? tryClaimTable(TableClaims.getTimestampsId(tableId))
                    : Promise.of(isClaimed))
        .then(isClaimed -> isClaimed ? tryClaimWrittenTables() : Promise.of(false));
  }

  /** Yields false if a concurrent writer must precede the block. */
  private Promise<Boolean> tryClaimRepetition() {
    return tryClaimTable(TableClaims.REPETITION_ID);
  }

  private Promise<Boolean> tryClaimTable(int otherTableId) {
    return state
        .getTableClaims()
        .tryClaimTable(requireNonNull(backfilledTable), otherTableId, TableClaims.Claimant.BLOCK);
  }

  /** See {@link Migration#finishStatement}. */
  Promise<Unit> finishStatement(StatementSettings settings) {
    return phase != Phase.ONLINE || !sources.hasSnapshot()
        ? Promise.done()
        : tryClaimWrittenTables()
            .then(isClaimed -> isClaimed ? Promise.done() : lockAlteredTables(settings));
  }

  /** Yields false if a concurrent writer of the backfilled table has read one of them. */
  private Promise<Boolean> tryClaimWrittenTables() {
    Table table = requireNonNull(backfilledTable);
    return Promise.all(
            listWrittenTableIds().stream()
                .filter(id -> id != table.id())
                .map(this::tryClaimTable)
                .toList())
        .map(granted -> !granted.contains(false));
  }

  /** Returns the existing tables that the block or its cascades may have written. */
  private Set<Integer> listWrittenTableIds() {
    Schema view = state.getTransactionSchema().getCurrent();
    var cascades = new PendingCascades(view, state.getBuffer());
    return sources.listExistingTableIds(
        view.getTables().stream()
            .filter(
                table ->
                    state.getBuffer().mayHaveChanges(table.getId()) || cascades.affectsRead(table))
            .map(TableSchema::getId)
            .collect(Collectors.toSet()));
  }

  private <T> Promise<T> runOnline(
      StatementBody<T> body,
      StatementBody<T> backfill,
      TableAccess.Modification update,
      Set<Integer> readTableIds,
      RowAccess rows) {
    int earlierStatementCount = state.getBuffer().getStatementCount();
    return rows.getReads()
        .copyGlobalSnapshot()
        .then(
            snapshot -> {
              sources.recordBackfill(update.table().getId(), readTableIds, snapshot);
              snapshot.close();
              return backfill.run(rows);
            })
        .map(
            result -> {
              RepeatableUpdate statement =
                  body.planRepetition(
                      rows.getSchema()
                          .hideBackfill(update.table().getTable(), update.listAssignedColumnIds()));
              repetition =
                  statement == null
                      ? null
                      : new BackfillRepetition(
                          state, job, sources, update, statement, earlierStatementCount);
              return result;
            });
  }

  /**
   * If one of {@code tableIds} has changed since the backfill, the tables that the backfill has
   * read may still be unchanged. The block then continues as if it had locked them from the start.
   */
  private Promise<Unit> lockReadTables(Set<Integer> tableIds, StatementSettings settings) {
    readLockedTableIds.addAll(tableIds);
    return job.lockTables(tableIds, settings)
        .then(
            _ ->
                Promise.start(() -> sources.extendSnapshot(tableIds, settings.cancellation()))
                    .recover(
                        failure ->
                            isSerializationFailure(failure)
                                ? lockAlteredTables(settings)
                                : Promise.failed(failure)));
  }

  private Promise<Unit> lockAlteredTables(Set<Integer> tableIds, StatementSettings settings) {
    return job.lockTables(tableIds, settings)
        .then(
            _ -> {
              boolean wasOnline = phase == Phase.ONLINE;
              phase = Phase.LOCKING;
              return Promise.start(() -> sources.verifySnapshot(settings.cancellation()))
                  .recover(
                      failure ->
                          isSerializationFailure(failure)
                              ? repeatBackfill(failure, wasOnline, settings)
                              : Promise.failed(failure));
            });
  }

  /** Fails with {@code conflict}, the error of the verification, if no repetition is possible. */
  private Promise<Unit> repeatBackfill(
      RuntimeException conflict, boolean wasOnline, StatementSettings settings) {
    if (!canRepeatBackfill(settings)) {
      return wasOnline ? failOnlineBlock(conflict) : Promise.failed(conflict);
    }
    timestamps.invalidateIndexes(requireNonNull(backfilledTable).id());
    // The violated constraint may be one that the block has added since, as NOT VALID.
    return requireNonNull(repetition)
        .execute(settings)
        .recover(
            failure -> isViolation(failure) ? failOnlineBlock(conflict) : Promise.failed(failure));
  }

  private boolean canRepeatBackfill(StatementSettings settings) {
    return repetition != null && sources.hasSnapshot() && repetition.canExecute(settings);
  }

  /** See {@link SchemaStaging#canRetryDdl}. */
  boolean canRetryDdl(RuntimeException failure, StatementSettings settings) {
    return phase == Phase.ONLINE && isViolation(failure) && canRepeatBackfill(settings);
  }

  /** See {@link SchemaStaging#lockAlteredTables}. */
  Promise<Unit> lockAlteredTables(StatementSettings settings) {
    return lockAlteredTables(sources.listAlteredTableIds(), settings);
  }

  /** See {@link SchemaStaging#handleDdlFailure}. */
  Promise<Unit> handleDdlFailure(RuntimeException failure) {
    // A write that the backfill has missed may be what violates the new constraint.
    return phase == Phase.ONLINE && isViolation(failure)
        ? failOnlineBlock(failure)
        : Promise.failed(failure);
  }

  /** Fails with {@code failure}, which a lock before the backfill may have prevented. */
  private Promise<Unit> failOnlineBlock(RuntimeException failure) {
    long onlineMillis = state.getGateway().loop().getMonotonicMillis() - backfillStartMillis;
    return onlineMillis > MAX_RETRIED_BLOCK_MILLIS
        ? Promise.failed(failure)
        : retries
            .recordFailure(requireNonNull(backfilledTable))
            .handle(_ -> Promise.failed(failure), _ -> Promise.failed(failure));
  }

  private static boolean isViolation(RuntimeException failure) {
    return failure instanceof SqlException error && error.getSqlState().getCode().startsWith("23");
  }

  private static boolean isSerializationFailure(RuntimeException failure) {
    return failure instanceof SqlException error
        && error.getSqlState() == SqlState.SERIALIZATION_FAILURE;
  }
}
