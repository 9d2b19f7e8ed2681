package io.kindb.transaction.execution;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.ClusterFeature;
import io.kindb.transaction.constraint.PendingCascades;
import java.util.Set;

/**
 * Orders the writers of a table after the block that adds a column to it, until {@link
 * ClusterFeature#LOCKED_BACKFILLS} is active. A block of release 0.5.0 fills that column without a
 * table lock, and expects concurrent writers to report their reads.
 */
final class StagedColumnWait {
  private StagedColumnWait() {}

  static boolean isNeeded(TransactionState state, Schema schema) {
    return !schema.listTablesWithUnpublishedColumns().isEmpty() && mayMissBackfill(state);
  }

  /** Follows the body of an outermost statement. Throws if that has to wait for a block. */
  static void checkStatement(StatementAttempt attempt) {
    for (TableSchema table : attempt.schema.listTablesWithUnpublishedColumns()) {
      if (attempt.writesTable(table) || hasUsedTable(attempt.state, attempt.schema, table)) {
        throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
      }
    }
  }

  /**
   * Throws SQLSTATE 40001 if a table that earlier statements have written or locked under {@code
   * previous} has more columns in {@code schema}. Their reads may precede the writes of that block.
   */
  static void checkAdoption(TransactionState state, Schema previous, Schema schema) {
    if (!mayMissBackfill(state)) {
      return;
    }
    for (TableSchema table : previous.getTables()) {
      TableSchema later = schema.findTable(table.getId());
      if (later != null
          && later.getTable().columns().size() > table.getTable().columns().size()
          && hasUsedTable(state, previous, table)) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "table \"%s\" has gained a column during this transaction, before the cluster's upgrade is finished"
                .formatted(table.getTable().name()));
      }
    }
  }

  private static boolean mayMissBackfill(TransactionState state) {
    return !state.getGateway().clusterVersion().isActive(ClusterFeature.LOCKED_BACKFILLS)
        && state.getTransactionSchema().followsLatestVersion();
  }

  private static boolean hasUsedTable(TransactionState state, Schema schema, TableSchema table) {
    return state.getBuffer().mayHaveChanges(table.getId())
        || state.writesAnyTable(Set.of(table.getId()))
        || new PendingCascades(schema, state.getBuffer()).affectsRead(table);
  }
}
