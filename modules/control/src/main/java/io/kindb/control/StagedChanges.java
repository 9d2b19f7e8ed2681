package io.kindb.control;

import io.kindb.catalog.Catalog;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.StatementSettings;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The schema changes of one transaction block (I18). From the first of them to the end of the
 * block, all other DDL in the cluster waits.
 *
 * <p>After a failure, only {@link #rollbackToSavepoint} and {@link #rollback} may be called.
 */
public interface StagedChanges {
  /** The marker of a savepoint that precedes all changes. */
  int NO_CHANGES = 0;

  /**
   * Binds a statement against the block's catalog, and makes its change visible to the block's
   * later statements. The parameters and errors are those of {@link SchemaChanger#changeSchema},
   * except that the outcome is never unknown.
   */
  Promise<Unit> changeSchema(
      String statement,
      Function<Catalog, SchemaChange> binder,
      StatementSettings settings,
      Promise<Unit> cancellation);

  /** Returns the catalog that is still in force for other sessions, or null before any change. */
  @Nullable Catalog findBaseCatalog();

  /** Returns a marker for {@link #rollbackToSavepoint}. A marker needs no release. */
  int createSavepoint();

  /**
   * Reverses the changes since the savepoint. The transaction's writes must be rolled back first.
   */
  Promise<Unit> rollbackToSavepoint(int savepoint, StatementSettings settings);

  /**
   * Commits the transaction with its changes, and completes when they are published. Any failure
   * other than SQLSTATE 40003 means that nothing was changed.
   */
  Promise<Unit> commit(StatementSettings settings);

  /**
   * Reverses all changes; the caller rolls the transaction back. Completes when they are reversed
   * or the metadata group is found unreachable, and never fails.
   */
  Promise<Unit> rollback();
}
