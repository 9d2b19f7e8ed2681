package io.kindb.sql.execution;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RoutineRunner.Firing;
import io.kindb.transaction.NestedStatements.ActionChange;
import io.kindb.transaction.NestedStatements.ActionUpdate;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowToLock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fires the triggers of one statement's referential actions. The actions have happened, so their
 * BEFORE triggers fire late. Each firing sees the result of the last one on its row, and the final
 * results are written afterwards. What would show the delay is refused.
 */
final class ActionFirings {
  /**
   * What BEFORE triggers have made of a buffered {@code row}.
   *
   * @param assignedColumnIds those that the triggers have assigned, even with equal values
   */
  private record Correction(
      TableSchema table, Row row, @Nullable Object[] values, Set<Integer> assignedColumnIds) {}

  private final Frame frame;
  private final StatementRoutines routines;
  private final RoutineRunner runner;

  /** The rows are compared by the identity of their arrays. */
  private final Map<Row, Correction> correctionsByRow = new LinkedHashMap<>();

  /** The uncommitted versions of the rows that the actions delete in the end. */
  private final Set<Row> deletedRows = new HashSet<>(0);

  private final Map<Integer, RowConstraints> constraintsByTableId = new HashMap<>();

  ActionFirings(Frame frame, StatementRoutines routines, RoutineRunner runner) {
    this.frame = frame;
    this.routines = routines;
    this.runner = runner;
  }

  /** Fires the BEFORE triggers of {@code changes}, and queues the others. */
  Promise<Unit> fireTriggers(List<ActionChange> changes) {
    List<ActionChange> reversedChanges = changes.reversed();
    return frame
        .forEachIndex(changes.size(), index -> recordDeletedRow(reversedChanges.get(index)))
        .then(
            _ ->
                Batches.forEachSerially(
                    changes, change -> fireForChange(change).then(_ -> routines.recordFiring())))
        .then(_ -> applyCorrections());
  }

  /** Must follow the calls for the later changes. */
  private void recordDeletedRow(ActionChange change) {
    // A committed row is no result of an earlier action.
    if (change.oldRow().version() == 0 && isRowDeleted(change)) {
      deletedRows.add(change.oldRow());
    }
  }

  private boolean isRowDeleted(ActionChange change) {
    return change.newRow() == null || deletedRows.contains(change.newRow());
  }

  private Promise<Unit> fireForChange(ActionChange change) {
    Correction earlier = correctionsByRow.remove(change.oldRow());
    Promise<@Nullable Object[]> values =
        Promise.of(earlier == null ? change.oldRow().values() : earlier.values);
    var assignedColumnIds = new HashSet<>(earlier == null ? Set.of() : earlier.assignedColumnIds);
    for (ActionUpdate update : change.updates()) {
      values =
          values.then(oldValues -> fireForUpdate(change, update, oldValues, assignedColumnIds));
    }
    Row newRow = change.newRow();
    return values.then(
        lastValues -> {
          if (newRow == null) {
            checkCascadingKeys(change, lastValues);
            return fireForDelete(change.table(), lastValues);
          }
          // The assignment of a reference that an earlier delete has cleared prevents its undo.
          if (!Arrays.deepEquals(lastValues, newRow.values())
              || assignedColumnIds.stream().anyMatch(newRow::hasClearingStamp)) {
            correctionsByRow.put(
                newRow, new Correction(change.table(), newRow, lastValues, assignedColumnIds));
          }
          return Promise.done();
        });
  }

  /**
   * Yields the row's values after {@code update}, which skips a row that has lost its reference.
   * Adds the columns that its triggers assign to {@code assignedColumnIds}.
   */
  private Promise<@Nullable Object[]> fireForUpdate(
      ActionChange change,
      ActionUpdate update,
      @Nullable Object[] oldValues,
      Set<Integer> assignedColumnIds) {
    if (!update.referenceColumnIds().stream()
        .allMatch(id -> Objects.deepEquals(oldValues[id], change.oldRow().values()[id]))) {
      return Promise.of(oldValues);
    }
    TableSchema table = change.table();
    @Nullable Object[] newValues = oldValues.clone();
    for (int columnId : update.assignedColumnIds()) {
      newValues[columnId] = change.newRow() == null ? null : change.newRow().values()[columnId];
    }
    List<Trigger> triggers =
        Trigger.selectTriggers(
            table.getTable(), Trigger.Event.UPDATE, Set.copyOf(update.assignedColumnIds()));
    var firing = new Firing(table, triggers, Trigger.Event.UPDATE, oldValues, newValues, Set.of());
    return fireBefore(firing, isRowDeleted(change))
        .then(
            result -> {
              assignedColumnIds.addAll(result.assignedColumnIds());
              return completeRow(table, newValues, result.getValues())
                  .then(values -> routines.queueAfter(result.withValues(values)).map(_ -> values));
            });
  }

  /**
   * Yields {@code values} with their generated columns. The action has not validated a row that a
   * trigger may repair.
   */
  private Promise<@Nullable Object[]> completeRow(
      TableSchema table, @Nullable Object[] actionValues, @Nullable Object[] values) {
    return ActionTriggers.mayRepairRows(table.getTable())
        ? frame.evaluateOnce(
            _ -> getConstraints(table).validateTriggeredRow(frame, actionValues, values))
        : Promise.of(table.getGeneratedValues().recomputeValues(values));
  }

  private RowConstraints getConstraints(TableSchema table) {
    return constraintsByTableId.computeIfAbsent(
        table.getId(), _ -> runner.bindConstraints(frame, table));
  }

  /**
   * Throws if an earlier trigger has changed a reference through which the row may have been
   * deleted.
   */
  private static void checkCascadingKeys(ActionChange change, @Nullable Object[] values) {
    for (Edge edge : change.table().getParentEdges()) {
      for (int columnId : edge.getForeignKey().childColumnIds()) {
        if (edge.getForeignKey().onDelete() == ReferentialAction.CASCADE
            && !Objects.deepEquals(values[columnId], change.oldRow().values()[columnId])
            && change.updates().stream()
                .noneMatch(update -> update.assignedColumnIds().contains(columnId))) {
          throw createRefusal(change.table(), "changes the reference of a deleted row");
        }
      }
    }
  }

  private Promise<Unit> fireForDelete(TableSchema table, @Nullable Object[] oldValues) {
    List<Trigger> triggers =
        Trigger.selectTriggers(table.getTable(), Trigger.Event.DELETE, Set.of());
    ActionTriggers.checkDeleteTriggers(frame.getCatalog(), table.getTable());
    var firing = new Firing(table, triggers, Trigger.Event.DELETE, oldValues, null, Set.of());
    return fireBefore(firing, /* isRowDeleted= */ true).then(_ -> routines.queueAfter(firing));
  }

  private Promise<Firing> fireBefore(Firing firing, boolean isRowDeleted) {
    return routines
        .fireBefore(
            firing,
            (change, trigger) ->
                LateTriggerCheck.fireBeforeTrigger(frame, runner, change, trigger, isRowDeleted))
        .map(result -> result.orElseThrow(() -> createRefusal(firing.table(), "skips a row")));
  }

  private static SqlException createRefusal(TableSchema table, String behavior) {
    return SqlException.createUnsupported(
        "a trigger on \"%s\" that %s during a referential action"
            .formatted(table.getTable().name(), behavior));
  }

  private Promise<Unit> applyCorrections() {
    var correctionsByTable = new LinkedHashMap<TableSchema, List<Correction>>();
    for (Correction correction : correctionsByRow.values()) {
      frame.getNestedStatements().markProvisional(correction.row);
      correctionsByTable.computeIfAbsent(correction.table, _ -> new ArrayList<>()).add(correction);
    }
    return Batches.forEachSerially(
        List.copyOf(correctionsByTable.values()),
        group -> {
          RowConstraints constraints = getConstraints(group.getFirst().table);
          Set<Integer> tableIds = Set.of(constraints.table().getId());
          return frame
              .getNestedStatements()
              .executeStatement(
                  runner.createStatementSettings(),
                  rows -> correctRows(rows, constraints, group),
                  tableIds,
                  tableIds);
        });
  }

  /**
   * The triggers' statements may have changed or deleted the rows, so only the assignments to NEW
   * are applied.
   */
  private Promise<Unit> correctRows(
      RowAccess rows, RowConstraints constraints, List<Correction> corrections) {
    TableSchema table = rows.getSchema().getTable(constraints.table().getId());
    List<@Nullable Object[]> keys =
        corrections.stream()
            .<@Nullable Object[]>map(
                correction ->
                    table.getTable().primaryKeyColumnIds().stream()
                        .map(id -> correction.row.values()[id])
                        .toArray())
            .toList();
    return rows.getReads()
        .getRows(table, keys)
        .then(
            currentRows ->
                frame.forEachIndex(
                    keys.size(),
                    index -> {
                      Row current = currentRows.get(index);
                      if (current != null) {
                        @Nullable Object[] values =
                            applyAssignments(corrections.get(index), current.values());
                        rows.getWrites()
                            .updateRow(
                                table,
                                current,
                                constraints.validateTriggeredRow(frame, current.values(), values),
                                corrections.get(index).assignedColumnIds);
                      }
                    }));
  }

  private static @Nullable Object[] applyAssignments(
      Correction correction, @Nullable Object[] currentValues) {
    @Nullable Object[] values = currentValues.clone();
    for (int columnId = 0; columnId < values.length; columnId++) {
      if (correction.table.getTable().columns().get(columnId).generation() == null
          && !Objects.deepEquals(correction.values[columnId], correction.row.values()[columnId])) {
        if (RowToLock.hasUniqueColumn(correction.table, Integer.valueOf(columnId)::equals)) {
          throw createRefusal(correction.table, "changes a key");
        }
        values[columnId] = correction.values[columnId];
      }
    }
    return values;
  }
}
