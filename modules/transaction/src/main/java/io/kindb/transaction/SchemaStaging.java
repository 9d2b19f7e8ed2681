package io.kindb.transaction;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.CommitRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Transaction} through which it gets a catalog of its own. Such a catalog has
 * the number of the published version that holds its staged elements, which fences its requests. If
 * a later version appears, the changes were reversed, and the transaction fails with SQLSTATE
 * 40001.
 *
 * <p>The <i>changed tables</i> are those that the transaction has named in DDL, and those whose
 * definition, or a foreign key at either end of which, it has changed. Only {@link #confirmOrphans}
 * may be called while a statement runs.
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
  void beginStaging(Catalog catalog);

  /**
   * Carries out the cascades of the buffered deletes that reach {@code changedTableIds}, under the
   * present catalog. A partition would apply the published foreign keys to them.
   */
  Promise<Unit> expandDeletes(Set<Integer> changedTableIds, Cancellation cancellation);

  /**
   * Makes later statements run under {@code catalog}, and converts the buffered rows to it.
   *
   * @param baseIdsByTableId for each changed table that existed before the transaction, and for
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
   * Runs the statements of {@code validation}, whose reads copy no data that the block may drop.
   */
  Promise<Unit> runValidation(Supplier<Promise<Unit>> validation);

  /**
   * Returns the changed tables that the transaction has read, and so may have copied from, by their
   * ids before it.
   */
  SortedMap<Integer, SourceChange> describeCopySources();

  /**
   * Gives the fills of an additive block the results of one snapshot, if they can be evaluated
   * again. Precedes {@link #checkDerivations}, which then has nothing to compare. No statement may
   * follow, and a failure must end the transaction.
   */
  Promise<Unit> replayFills(StatementSettings settings);

  /** Must immediately precede the {@link #setCatalog} of a ROLLBACK TO. */
  void prepareReversal();

  /**
   * Fails with SQLSTATE 40001 if two fills or two copies have used different values of one table.
   */
  Promise<Unit> checkDerivations(Cancellation cancellation);

  /**
   * Fails with SQLSTATE 40001 if another session has written one of {@link #describeCopySources}
   * since the transaction read it. Called after {@link #setCommitCatalog}, while the table is
   * locked.
   */
  Promise<Unit> checkCopySource(int tableId, Cancellation cancellation);

  SortedSet<Integer> listWrittenTableIds();

  /**
   * Returns the changed tables that have a deferrable foreign key to a key which the transaction
   * has removed. A deferred reference holds no lock on its parent.
   */
  Set<Integer> listRepointedTableIds();

  boolean holdsRowLocks();

  /** Returns whether later statements read a snapshot that has been taken already. */
  boolean hasRepeatableSnapshot();
}
