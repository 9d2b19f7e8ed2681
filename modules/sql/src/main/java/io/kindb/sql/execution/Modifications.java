package io.kindb.sql.execution;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.transaction.TableAccess;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds how a plan changes existing rows. */
public final class Modifications {
  private Modifications() {}

  /** Returns null if the plan with this {@code root} updates and deletes nothing. */
  public static TableAccess.@Nullable Modification findModification(Operator root) {
    return switch (root) {
      case ExplainAnalyze explain -> findModification(explain.root());
      case Project returning -> findModification(returning.input());
      case UpdateByKey update -> findModification(update.fallback());
      case Update update ->
          describeAssignments(
              TableAccess.Kind.UPDATE, update.constraints().table(), update.newValues());
      case Upsert upsert ->
          upsert.action() == null
              ? null
              : describeAssignments(
                  TableAccess.Kind.UPSERT,
                  upsert.constraints().table(),
                  upsert.action().newValues());
      case Delete delete -> describeDelete(delete.table());
      case DeleteByKey delete -> describeDelete(delete.lookup().source().table());
      default -> null;
    };
  }

  /**
   * Returns null unless the plan with this {@code root} is an UPDATE that fires only timestamp
   * triggers, whose columns a backfill can assign.
   */
  public static TableAccess.@Nullable Modification findTimestampedUpdate(Operator root) {
    if (root instanceof Project returning) {
      return findTimestampedUpdate(returning.input());
    }
    if (!(root instanceof Update update)) {
      return null;
    }
    TableSchema table = update.constraints().table();
    var columnIds = new TreeSet<Integer>();
    for (Trigger trigger :
        Trigger.selectTriggers(
            table.getTable(), Trigger.Event.UPDATE, update.constraints().assignedColumnIds())) {
      if (trigger.timestampColumnIds().isEmpty()) {
        return null;
      }
      columnIds.addAll(trigger.timestampColumnIds());
    }
    IntPredicate isAssigned =
        describeAssignments(TableAccess.Kind.UPDATE, table, update.newValues()).isAssigned();
    return !columnIds.isEmpty()
            && columnIds.stream()
                .allMatch(
                    id -> !isAssigned.test(id) && ActionTriggers.canDeferTime(table.getTable(), id))
        ? new TableAccess.Modification(TableAccess.Kind.UPDATE, table, isAssigned, columnIds)
        : null;
  }

  /** Returns null unless the plan with this {@code root} is an INSERT whose WITH does not write. */
  public static @Nullable TableSchema findInsertTarget(Operator root) {
    return switch (root) {
      case Project returning -> findInsertTarget(returning.input());
      case Insert insert -> insert.constraints().table();
      case Upsert upsert -> upsert.constraints().table();
      default -> null;
    };
  }

  /** Returns whether the plan with this {@code root} is an INSERT of VALUES, or a COPY FROM. */
  public static boolean insertsValues(Operator root) {
    return switch (root) {
      case Project returning -> insertsValues(returning.input());
      case Insert insert -> isValueList(insert.input());
      case CopyFrom _ -> true;
      default -> false;
    };
  }

  private static boolean isValueList(Operator input) {
    return input instanceof Project project
        ? isValueList(project.input())
        : input instanceof Values;
  }

  private static TableAccess.Modification describeDelete(TableSchema table) {
    return new TableAccess.Modification(TableAccess.Kind.DELETE, table, _ -> true);
  }

  /** Returns what an update of {@code table} to {@code newValues} changes. */
  private static TableAccess.Modification describeAssignments(
      TableAccess.Kind kind, TableSchema table, List<BoundExpression> newValues) {
    return new TableAccess.Modification(
        kind,
        table,
        columnId ->
            table.getTable().columns().get(columnId).state() != ElementState.DROPPED
                && !(newValues.get(columnId) instanceof BoundColumn column
                    && column.index() == columnId));
  }
}
