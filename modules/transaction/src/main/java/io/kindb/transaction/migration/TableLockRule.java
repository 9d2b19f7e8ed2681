package io.kindb.transaction.migration;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.MigrationJob;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.execution.TransactionState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides when a block locks the existing tables that it has named in DDL, its <i>altered</i>
 * tables. PostgreSQL locks them at once. Here the first statement that reads an existing table
 * does, and later DDL locks its tables at once. No rollback ends that.
 *
 * <p>The update of a table without foreign keys, such as a tool's version table, locks only that
 * table.
 *
 * <p>Invariant: the block sees all or none of each transaction that uses an altered table.
 */
final class TableLockRule {

  private final TransactionState state;
  private final MigrationJob job;
  private final CopySources sources;
  private final BackfillColumns backfillColumns;
  private final BackfillTimestamps timestamps;

  /** The tables that were locked instead of the altered ones. That lock has altered them too. */
  private final Set<Integer> readLockedTableIds = new TreeSet<>();

  private boolean isLocking;

  TableLockRule(TransactionState state, MigrationJob job) {
    this.state = state;
    this.job = job;
    sources = new CopySources(state);
    backfillColumns = new BackfillColumns(state);
    timestamps = new BackfillTimestamps(state, job);
  }

  Set<Integer> getTimestampedTableIds() {
    return timestamps.getTableIds();
  }

  CopySources getSources() {
    return sources;
  }

  boolean isLocking() {
    return isLocking;
  }

  void recordSavepoint() {
    backfillColumns.recordSavepoint();
  }

  /** See {@link SchemaStaging#lockForDdl}. */
  Promise<Unit> lockForDdl(Set<Integer> tableIds, Catalog view, StatementSettings settings) {
    List<Integer> timestampedIds = timestamps.listTablesBeforeDdl(view);
    return isLocking
        ? lockAlteredTables(tableIds, settings)
            .then(_ -> timestamps.bufferTimestamps(timestampedIds, settings))
        : Promise.done();
  }

  /** See {@link SchemaStaging#finishBackfills}. */
  Promise<Unit> finishBackfills(StatementSettings settings) {
    return timestamps.indexTimestamps(timestamps.getTableIds(), settings);
  }

  /** See {@link Migration#prepareStatement}. */
  <T> Promise<StatementBody<T>> prepareStatement(
      StatementBody<T> body, TableAccess access, StatementSettings settings) {
    // Such a statement accesses an altered table, and so locks it.
    List<Integer> timestampedIds = timestamps.listTablesBeforeStatement(access);
    TableAccess.Modification update = access.modification();
    boolean isBackfill = update != null && backfillColumns.isBackfill(update);
    return lockForStatement(access, settings)
        .then(_ -> timestamps.bufferTimestamps(timestampedIds, settings))
        .then(_ -> timestamps.indexTimestamps(access.listReachableTableIds(), settings))
        .map(_ -> isBackfill ? createBackfill(body, requireNonNull(update), settings) : body);
  }

  private <T> StatementBody<T> createBackfill(
      StatementBody<T> body, TableAccess.Modification update, StatementSettings settings) {
    timestamps.recordBackfill(update);
    return rows ->
        body.runBackfill(
            rows,
            new BatchedBackfill(
                state,
                rows,
                update,
                timestamps.getBackfillStamp(),
                job.createBackfillCatalog(),
                settings.cancellation()));
  }

  private Promise<Unit> lockForStatement(TableAccess access, StatementSettings settings) {
    Set<Integer> alteredIds = sources.listAlteredTableIds();
    Set<Integer> accessedIds = sources.listExistingTableIds(access.listReachableTableIds());
    boolean readsAnyTable = access.reads() == TableAccess.Reads.ANY_TABLE;
    sources.recordAccess(readsAnyTable ? alteredIds : accessedIds);
    readLockedTableIds.retainAll(alteredIds);
    boolean accessesAlteredTable =
        readsAnyTable
            || accessedIds.stream()
                .anyMatch(id -> alteredIds.contains(id) && !readLockedTableIds.contains(id));
    boolean readsExistingTable = access.reads() != TableAccess.Reads.NONE && !accessedIds.isEmpty();
    if (alteredIds.isEmpty() || !(accessesAlteredTable || readsExistingTable)) {
      return Promise.done();
    }
    if (isLocking
        || accessesAlteredTable
        || !access.modifiesIsolatedTable()
        || sources.areReadOnlyForOthers(alteredIds)) {
      return lockAlteredTables(alteredIds, settings);
    }
    readLockedTableIds.addAll(accessedIds);
    return job.lockTables(accessedIds, settings)
        .then(_ -> sources.verifySnapshot(settings.cancellation()));
  }

  private Promise<Unit> lockAlteredTables(Set<Integer> tableIds, StatementSettings settings) {
    return job.lockTables(tableIds, settings)
        .then(
            _ -> {
              isLocking = true;
              return sources.verifySnapshot(settings.cancellation());
            });
  }
}
