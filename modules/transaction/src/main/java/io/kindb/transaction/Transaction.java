package io.kindb.transaction;

import io.kindb.catalog.Catalog;
import io.kindb.kvclient.read.PinnedSnapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;

/**
 * A transaction block. Its writes stay in the gateway, and its row locks are held, until it ends.
 *
 * <p>A statement that writes must finish before the next one starts. A read-only statement may stay
 * open, as a suspended portal does, and it does not see later writes.
 */
public interface Transaction {
  /** Runs {@code body} and checks the immediate constraints. A failure undoes its writes. */
  <T> Promise<T> executeStatement(StatementSettings settings, StatementBody<T> body);

  /** Returns a marker for {@link #rollbackToSavepoint}. A marker needs no release. */
  int createSavepoint();

  /**
   * Takes effect at once. The result completes when the later locks are released, and never fails.
   */
  Promise<Unit> rollbackToSavepoint(int savepoint);

  /**
   * Implements SET CONSTRAINTS. An empty {@code constraintNames} means ALL. Constraints that become
   * immediate are checked at once.
   */
  Promise<Unit> setConstraints(
      StatementSettings settings, int databaseId, List<String> constraintNames, boolean deferred);

  /** Replaces the level of a transaction that has run nothing but {@link #setConstraints}. */
  void setIsolationLevel(IsolationLevel level);

  SchemaStaging getSchemaStaging();

  /**
   * Declares that the next statement is the first, and that the client has sent it in autocommit.
   * It then runs again after a deadlock or a loss of its locks.
   */
  void allowRestart();

  /**
   * Makes all statements run under the catalog version of the snapshot, which is not {@linkplain
   * Catalog#transitional transitional}. The transaction must be REPEATABLE READ, must not have run
   * a statement, and must not write.
   */
  void retainCatalog();

  boolean hasWrites();

  /** Takes the REPEATABLE READ snapshot. If {@code isShared}, other transactions can import it. */
  Promise<PinnedSnapshot> takeSnapshot(StatementSettings settings, boolean isShared);

  /**
   * Makes {@code snapshot} that of this REPEATABLE READ transaction, which has run no statement.
   */
  Promise<Unit> importSnapshot(PinnedSnapshot snapshot);

  /** Returns how much of the node's memory for uncommitted writes this transaction has reserved. */
  long getReservedBytes();

  /** Ends the transaction. Any failure other than SQLSTATE 40003 means that nothing was changed. */
  Promise<Unit> commit(StatementSettings settings);

  /**
   * Ends the transaction and discards its writes. The result is as for {@link
   * #rollbackToSavepoint}.
   */
  Promise<Unit> rollback();

  /** Waits for the releases that a rollback has awaited only briefly. Never fails. */
  Promise<Unit> awaitLockReleases();
}
