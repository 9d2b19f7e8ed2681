package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one operator one at a time, with their triggers. */
final class RowTriggers {
  private final Frame frame;
  private final TableSchema table;
  private final StatementRoutines routines;
  private final Map<Trigger.Event, List<Trigger>> triggersByEvent =
      new EnumMap<>(Trigger.Event.class);

  /** The referenced columns that an update has changed so far. */
  private final Set<Integer> changedKeyColumnIds = new HashSet<>();

  private RowTriggers(Frame frame, TableSchema table, Set<Integer> assignedColumnIds) {
    this.frame = frame;
    this.table = table;
    routines = frame.getExecution().getRoutines();
    for (Trigger.Event event : Trigger.Event.values()) {
      triggersByEvent.put(
          event,
          table.getTable().triggers().stream()
              .filter(trigger -> trigger.firesOn(event, assignedColumnIds::contains))
              .toList());
    }
  }

  /**
   * Returns null if neither an insert or update with {@code constraints} nor its actions can fire a
   * trigger.
   */
  static @Nullable RowTriggers findForWrites(Frame frame, RowConstraints constraints) {
    TableSchema table = constraints.table();
    return !usesRoutines(frame)
            || (table.getTable().triggers().isEmpty()
                && ActionTriggers.listTriggeredTableIds(
                        table, constraints.assignedColumnIds(), false)
                    .isEmpty())
        ? null
        : new RowTriggers(frame, table, constraints.assignedColumnIds());
  }

  /** As {@link #findForWrites}, for a delete. */
  static @Nullable RowTriggers findForDeletes(Frame frame, TableSchema table) {
    if (!usesRoutines(frame)) {
      return null;
    }
    var triggers = new RowTriggers(frame, table, Set.of());
    triggers.routines.watchActions(
        ActionTriggers.listTriggeredTableIds(
            table, null, frame.getTimeZone().normalized().equals(ZoneOffset.UTC)));
    return triggers.getTriggers(Trigger.Event.DELETE).isEmpty() ? null : triggers;
  }

  private static boolean usesRoutines(Frame frame) {
    return frame.getExecution().getInvocation().routines() != null;
  }

  /**
   * Applies {@code writer} to each of {@code items} in turn, and yields the rows that it has
   * written.
   */
  static <T> Promise<List<@Nullable Object[]>> writeRows(
      List<T> items, Function<T, Promise<Optional<@Nullable Object[]>>> writer) {
    var written = new ArrayList<@Nullable Object[]>(items.size());
    return Batches.forEachSerially(
            items,
            item ->
                writer
                    .apply(item)
                    .map(
                        row -> {
                          row.ifPresent(written::add);
                          return Unit.VALUE;
                        }))
        .map(_ -> written);
  }

  private List<Trigger> getTriggers(Trigger.Event event) {
    return requireNonNull(triggersByEvent.get(event));
  }

  /** Yields the validated row to insert, unless a trigger skips it. */
  Promise<Optional<@Nullable Object[]>> prepareInsert(
      RowConstraints constraints, @Nullable Object[] values) {
    return routines
        .fireBefore(table, getTriggers(Trigger.Event.INSERT), Trigger.Event.INSERT, null, values)
        .then(row -> validateRow(constraints, values, row));
  }

  /** Must follow the insert of a result of {@link #prepareInsert}. */
  @Nullable Object[] recordInsert(@Nullable Object[] values) {
    routines.queueAfter(
        table, getTriggers(Trigger.Event.INSERT), Trigger.Event.INSERT, null, values);
    return values;
  }

  Promise<Optional<@Nullable Object[]>> insertRow(
      RowConstraints constraints, @Nullable Object[] values) {
    return prepareInsert(constraints, values)
        .map(
            result ->
                result.map(
                    row -> {
                      frame.getRowWrites().insertRow(table, row);
                      return recordInsert(row);
                    }));
  }

  /** Yields the new values, unless a trigger skips the row. */
  Promise<Optional<@Nullable Object[]>> updateRow(
      RowConstraints constraints, Row row, @Nullable Object[] values) {
    List<Trigger> triggers = getTriggers(Trigger.Event.UPDATE);
    return routines
        .fireBefore(table, triggers, Trigger.Event.UPDATE, row.values(), values)
        .then(result -> validateRow(constraints, values, result))
        .map(
            result ->
                result.map(
                    newValues -> {
                      watchKeyChanges(row.values(), newValues);
                      frame.getRowWrites().updateRow(table, row, newValues);
                      routines.queueAfter(
                          table, triggers, Trigger.Event.UPDATE, row.values(), newValues);
                      return newValues;
                    }));
  }

  /** Yields whether the row was deleted. */
  Promise<Boolean> deleteRow(Row row) {
    List<Trigger> triggers = getTriggers(Trigger.Event.DELETE);
    return routines
        .fireBefore(table, triggers, Trigger.Event.DELETE, row.values(), null)
        .map(
            result -> {
              if (result.isPresent()) {
                frame.getRowWrites().deleteRow(table, row);
                routines.queueAfter(table, triggers, Trigger.Event.DELETE, row.values(), null);
              }
              return result.isPresent();
            });
  }

  private Promise<Optional<@Nullable Object[]>> validateRow(
      RowConstraints constraints,
      @Nullable Object[] originalValues,
      Optional<@Nullable Object[]> row) {
    return row.isEmpty()
        ? Promise.of(row)
        : frame.evaluateOnce(
            _ ->
                Optional.of(
                    constraints.validateTriggeredRow(frame, originalValues, row.orElseThrow())));
  }

  private void watchKeyChanges(@Nullable Object[] oldValues, @Nullable Object[] newValues) {
    for (Edge edge : table.getChildEdges()) {
      for (int columnId : edge.getForeignKey().parentColumnIds()) {
        if (!Objects.deepEquals(oldValues[columnId], newValues[columnId])
            && changedKeyColumnIds.add(columnId)) {
          routines.watchActions(
              ActionTriggers.listTriggeredTableIds(table, Set.of(columnId), false));
        }
      }
    }
  }
}
