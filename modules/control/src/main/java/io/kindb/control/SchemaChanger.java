package io.kindb.control;

import io.kindb.catalog.Catalog;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Database;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import java.util.function.Function;

/**
 * Runs DDL statements, one at a time across the cluster. Each instance belongs to one event loop.
 */
public interface SchemaChanger {
  /**
   * Binds a statement and runs its change. Completes when the last version has retired its
   * predecessor (I14) and this node has it. Fails with a {@link SqlException}: that of {@code
   * binder}; a constraint violation or 57014 after the change was rolled back; 40001 if the
   * metadata group is unavailable and nothing was changed; or 40003.
   *
   * @param binder called on this loop with the cluster's current catalog, in which no change is in
   *     progress, and called again if another statement was ordered first. It returns that catalog
   *     as the target if there is nothing to do.
   * @param cancellation completed by the caller to cancel the statement
   */
  Promise<Unit> changeSchema(
      String statement,
      Function<Catalog, SchemaChange> binder,
      ColumnRenamer renamer,
      StatementSettings settings,
      Promise<Unit> cancellation);

  /** Returns the means of changing the schema inside {@code transaction}. It holds nothing yet. */
  StagedChanges beginStaging(Database database, Transaction transaction, ColumnRenamer renamer);

  /** Rolls back a running change. Yields false if it has finished or can no longer be undone. */
  Promise<Boolean> cancelChange(long jobId);
}
