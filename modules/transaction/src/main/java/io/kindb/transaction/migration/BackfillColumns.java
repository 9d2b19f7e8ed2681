package io.kindb.transaction.migration;

import io.kindb.catalog.Publication;
import io.kindb.catalog.TableSchema;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.execution.TransactionState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Recognizes the UPDATE statements of a block that can be a {@link ColumnBackfill}. */
final class BackfillColumns {
  private final TransactionState state;

  /** How many columns each changed table had at a savepoint. A rollback may keep those. */
  private final Map<Integer, Integer> savedColumnCountsByTableId = new HashMap<>();

  BackfillColumns(TransactionState state) {
    this.state = state;
  }

  void recordSavepoint() {
    for (int tableId : state.getTransactionSchema().getChangedTableIds()) {
      TableSchema table = state.getTransactionSchema().getCurrent().findTable(tableId);
      if (table != null) {
        savedColumnCountsByTableId.merge(tableId, table.getTable().columns().size(), Math::max);
      }
    }
  }

  /**
   * The transaction's later reads must see a backfill, so it needs READ COMMITTED. A published
   * table's changes must all be in the block's commit.
   */
  boolean isBackfill(TableAccess.Modification update) {
    return update.kind() == TableAccess.Kind.UPDATE
        && state.getRepeatableSnapshot() == null
        && !Publication.isPublished(
            state.getTransactionSchema().getBase().getCatalog(), update.table().getTable())
        && assignsOnlyNewColumns(update.table(), update.isAssigned())
        && !hasConstraintOnBufferedRows(update.table(), update.isAssigned());
  }

  private boolean assignsOnlyNewColumns(TableSchema table, IntPredicate isAssigned) {
    TableSchema baseTable = state.getTransactionSchema().getBase().findTable(table.getId());
    if (baseTable == null) {
      return false;
    }
    int keptCount =
        savedColumnCountsByTableId.getOrDefault(
            table.getId(), baseTable.getTable().columns().size());
    return IntStream.range(0, keptCount).noneMatch(isAssigned)
        && IntStream.range(keptCount, table.getTable().columns().size()).anyMatch(isAssigned);
  }

  private boolean hasConstraintOnBufferedRows(TableSchema table, IntPredicate isAssigned) {
    return RowToLock.hasUniqueColumn(table, isAssigned::test)
        || table.getParentEdges().stream()
            .filter(edge -> state.getBuffer().mayHaveChanges(edge.getParent().getId()))
            .flatMap(edge -> edge.getForeignKey().childColumnIds().stream())
            .anyMatch(isAssigned::test);
  }
}
