package io.kindb.transaction.constraint;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.transaction.NestedStatements.ActionUpdate;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The referential actions of one statement on the tables whose triggers it fires. The buffer has
 * one change for all the actions of a wave on a row, and each of them fires the row's triggers.
 */
public final class ActionLog {
  public static final ActionLog NONE = new ActionLog(0, Set.of());

  private final int statementNumber;
  private final Set<Integer> tableIds;
  private final IdentityHashMap<Row, List<ActionUpdate>> updatesByOldRow = new IdentityHashMap<>(0);

  public ActionLog(int statementNumber, Set<Integer> tableIds) {
    this.statementNumber = statementNumber;
    this.tableIds = tableIds;
  }

  /**
   * Returns the updates that a wave has applied to {@code oldRow}, before it deleted it if it did.
   */
  public List<ActionUpdate> listUpdates(Row oldRow) {
    return updatesByOldRow.getOrDefault(oldRow, List.of());
  }

  boolean coversTable(int actionStatementNumber, int tableId) {
    return actionStatementNumber == statementNumber && tableIds.contains(tableId);
  }

  /**
   * Returns whether the statement validates the rows that its actions write in {@code table} only
   * after their BEFORE triggers.
   */
  boolean defersValidation(int actionStatementNumber, TableSchema table) {
    return coversTable(actionStatementNumber, table.getId())
        && ActionTriggers.mayRepairRows(table.getTable());
  }

  /** Returns whether a probe could refuse a SET NULL whose row a trigger would repair. */
  public boolean needsExpansion(Schema schema) {
    return !tableIds.isEmpty()
        && tableIds.stream()
            .map(schema::getTable)
            .filter(table -> ActionTriggers.mayRepairRows(table.getTable()))
            .flatMap(table -> table.getParentEdges().stream())
            .anyMatch(
                edge ->
                    edge.getDeleteBehavior() == DeleteBehavior.NOT_NULL_VIOLATION
                        || edge.mayViolateCheck());
  }

  void recordUpdates(Row oldRow, List<ActionUpdate> updates) {
    updatesByOldRow.put(oldRow, updates);
  }
}
