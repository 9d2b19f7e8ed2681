package io.kindb.transaction.migration;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.MigrationJob;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.execution.TransactionState;
import java.util.List;
import java.util.Set;

/**
 * Decides when a block locks the existing tables that it has named in DDL, its <i>altered</i>
 * tables.
 *
 * <p>Invariant: other sessions' writes to those tables either precede all of the block's accesses
 * to their rows, or the block is additive and its only access is one {@link ColumnBackfill}. A
 * write that such a statement has missed can be ordered after the block.
 *
 * <p>Transitions: NO_ACCESS to ONLINE (the backfill of an additive block) or to LOCKING (any other
 * access); ONLINE to LOCKING (any access, or DDL that is not additive). No rollback reverses one.
 */
final class TableLockRule {
  private enum Phase {
    NO_ACCESS,
    ONLINE,
    LOCKING
  }

  private final TransactionState state;
  private final MigrationJob job;
  private final CopySources sources;
  private final BackfillColumns backfillColumns;
  private Phase phase = Phase.NO_ACCESS;

  TableLockRule(TransactionState state, MigrationJob job) {
    this.state = state;
    this.job = job;
    sources = new CopySources(state);
    backfillColumns = new BackfillColumns(state);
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
  Promise<Unit> lockForDdl(Set<Integer> tableIds, boolean isAdditive, StatementSettings settings) {
    return phase == Phase.LOCKING || (phase == Phase.ONLINE && !isAdditive)
        ? lockTables(tableIds, settings)
        : Promise.done();
  }

  /** See {@link Migration#prepareStatement}. */
  <T> Promise<StatementBody<T>> prepareStatement(
      StatementBody<T> body, TableAccess access, StatementSettings settings) {
    List<Integer> sourceIds = sources.recordAccess(access.listReachableTableIds());
    if (sourceIds.isEmpty()) {
      return Promise.of(body);
    }
    TableAccess.Modification update = access.modification();
    Set<Integer> alteredTableIds = sources.listAlteredTableIds();
    if (update == null || !backfillColumns.isBackfill(update)) {
      return lockTables(alteredTableIds, settings).map(_ -> body);
    }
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
      return lockTables(alteredTableIds, settings).map(_ -> backfill);
    }
    phase = Phase.ONLINE;
    return Promise.of(rows -> runOnline(backfill, sourceIds, rows));
  }

  private <T> Promise<T> runOnline(
      StatementBody<T> backfill, List<Integer> sourceIds, RowAccess rows) {
    return rows.getReads()
        .copyGlobalSnapshot()
        .then(
            snapshot -> {
              sourceIds.forEach(tableId -> sources.setSnapshot(tableId, snapshot));
              snapshot.close();
              return backfill.run(rows);
            });
  }

  private Promise<Unit> lockTables(Set<Integer> tableIds, StatementSettings settings) {
    return job.lockTables(tableIds, settings)
        .then(
            _ -> {
              phase = Phase.LOCKING;
              return sources.verifyTables(settings.cancellation());
            });
  }
}
