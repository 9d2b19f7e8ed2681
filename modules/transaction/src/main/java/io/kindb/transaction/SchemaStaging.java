package io.kindb.transaction;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.lock.TransactionLocks;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Transaction} through which it gets a catalog of its own. Such a catalog has
 * the number of the published version that holds its staged elements, which fences its requests. If
 * a later version appears, the changes were reversed, and the transaction fails with SQLSTATE
 * 40001.
 *
 * <p>The <i>changed tables</i> are those that the transaction has named in DDL, and those whose
 * definition, or a foreign key at either end of which, it has changed. They are <i>altered</i>
 * unless they only use a changed enum. Only {@link #confirmOrphans} may be called while a statement
 * runs.
 */
public interface SchemaStaging {
  /** Returns the error of a transaction whose schema changes were reversed without its request. */
  static SqlException createReversedError() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the schema changes of this transaction were rolled back")
        .withField(SqlException.Field.HINT, "This node lost contact with the metadata leader.");
  }

  /** Returns the transaction's own catalog, or null if it has none. */
  @Nullable Schema findStagedSchema();

  /** Moves the transaction to the published {@code catalog}, on which its changes will build. */
  void beginStaging(Catalog catalog, MigrationJob job);

  /**
   * Carries out the cascades of the buffered deletes that reach {@code changedTableIds}, under the
   * present catalog. A partition would apply the published foreign keys to them.
   */
  Promise<Unit> expandDeletes(Set<Integer> changedTableIds, StatementSettings settings);

  /**
   * Makes later statements run under {@code catalog}, and converts the buffered rows to it.
   *
   * @param baseIdsByTableId for each altered table that existed before the transaction, and for
   *     each rewritten copy of it, the id that it had then
   */
  void setCatalog(
      Catalog catalog, Set<Integer> changedTableIds, Map<Integer, Integer> baseIdsByTableId);

  /** Makes the commit run under {@code catalog}, and pass its request to {@code decision} first. */
  void setCommitCatalog(Catalog catalog, Consumer<CommitRequest> decision);

  /**
   * Waits for the cascades of a commit that reported SQLSTATE 40003, and is known to have
   * succeeded.
   */
  Promise<Unit> awaitCascades(StatementSettings settings);

  /**
   * Exempts the writes so far from a new NOT VALID key, and locks the parents that they do have.
   */
  Promise<Unit> exemptEarlierWrites(int foreignKeyId, StatementSettings settings);

  /** Runs the pending checks of a key, before DDL drops it or replaces one of its tables. */
  Promise<Unit> runDeferredChecks(int foreignKeyId, StatementSettings settings);

  /** Keeps the SET CONSTRAINTS state of {@code key} under its new id. */
  void replaceKey(ReplacedKey key);

  /** Yields those of {@code children} that have no parent once its cascade has passed them. */
  Promise<List<Row>> confirmOrphans(Edge edge, List<Row> children, Cancellation cancellation);

  /**
   * Fails with SQLSTATE 40001 if another transaction has changed a row that this one has written.
   */
  Promise<Unit> checkWrittenRows(Cancellation cancellation);

  /**
   * Takes the table locks that a DDL statement needs. Fails with SQLSTATE 40001 if the
   * transaction's REPEATABLE READ snapshot has missed a write.
   *
   * @param alteredTableIds the altered tables after the statement
   * @param view the block's catalog after the statement
   */
  Promise<Unit> lockForDdl(Set<Integer> alteredTableIds, Catalog view, StatementSettings settings);

  /** Indexes the timestamps of the backfills, before the commit. */
  Promise<Unit> finishBackfills(StatementSettings settings);

  /** Returns whether all altered tables must stay locked until the transaction ends. */
  boolean locksAlteredTables();

  /**
   * Waits a bounded time for the open blocks of other sessions that a lock on {@code tableIds}
   * would fail. New ones wait until the catalog has {@code lockVersion}.
   */
  Promise<Unit> drainWriters(List<Integer> tableIds, long lockVersion, StatementSettings settings);

  /** Returns the altered tables whose rows the transaction has accessed, by their ids before it. */
  Set<Integer> listCopySourceIds();

  SortedSet<Integer> listWrittenTableIds();

  boolean holdsRowLocks();

  /**
   * Returns the changed tables that have a deferrable foreign key to a key which the transaction
   * has removed. A deferred reference holds no lock on its parent.
   */
  Set<Integer> listRepointedTableIds();

  /** Returns the tables whose stored rows have timestamps that take effect with the publication. */
  Set<Integer> listTimestampedTableIds();

  /** See {@link TransactionLocks#awaitSchemaChange}. */
  <T> Promise<T> awaitSchemaChange(Function<Promise<Unit>, Promise<T>> wait);

  /** Returns whether later statements read a snapshot that has been taken already. */
  boolean hasRepeatableSnapshot();
}
