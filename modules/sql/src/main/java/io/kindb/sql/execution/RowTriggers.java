package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Role;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RoutineRunner.Firing;
import io.kindb.sql.role.Privileges;
import io.kindb.transaction.ForeignKeyEvents;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one operator or referential action one at a time, with their triggers. */
final class RowTriggers {
  private final Frame frame;
  private final TableSchema table;
  private final StatementRoutines routines;
  private final Map<Trigger.Event, List<Trigger>> triggersByEvent =
      new EnumMap<>(Trigger.Event.class);

  private final Map<Trigger.Event, List<Trigger>> statementTriggersByEvent =
      new EnumMap<>(Trigger.Event.class);

  /** Those of the running statement or action, for the events whose triggers read them. */
  private final Map<Trigger.Event, TransitionTables> transitionTablesByEvent =
      new EnumMap<>(Trigger.Event.class);

  /** The referenced columns that an update has changed so far. */
  private final Set<Integer> changedKeyColumnIds = new HashSet<>();

  RowTriggers(Frame frame, TableSchema table, Set<Integer> assignedColumnIds) {
    this.frame = frame;
    this.table = table;
    routines = frame.getExecution().getRoutines();
    for (Trigger.Event event : Trigger.Event.values()) {
      Map<Boolean, List<Trigger>> triggersByLevel =
          Trigger.selectTriggers(table.getTable(), event, assignedColumnIds).stream()
              .collect(partitioningBy(Trigger::isForStatement));
      triggersByEvent.put(event, requireNonNull(triggersByLevel.get(false)));
      statementTriggersByEvent.put(event, requireNonNull(triggersByLevel.get(true)));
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
                        frame.getCatalog(), table, constraints.assignedColumnIds(), false)
                    .isEmpty())
        ? null
        : new RowTriggers(frame, table, constraints.assignedColumnIds());
  }

  /**
   * As {@link #findForWrites}, for a statement that only inserts. Also returns null under {@link
   * CopyFrom#SKIP_TRIGGERS_SETTING}.
   */
  static @Nullable RowTriggers findForInserts(Frame frame, RowConstraints constraints) {
    RowTriggers triggers = findForWrites(frame, constraints);
    if (triggers == null
        || !triggers.hasTriggers(Trigger.Event.INSERT)
        || !"on".equals(frame.findSetting(CopyFrom.SKIP_TRIGGERS_SETTING))) {
      return triggers;
    }
    Privileges.of(frame)
        .checkPrivilege(
            Role.Privilege.OWN_SCHEMA,
            "skipping the triggers of table " + constraints.table().getTable().name());
    return null;
  }

  /** As {@link #findForWrites}, for a delete. */
  static @Nullable RowTriggers findForDeletes(Frame frame, TableSchema table) {
    if (!usesRoutines(frame)) {
      return null;
    }
    var triggers = new RowTriggers(frame, table, Set.of());
    boolean usesUtc = frame.getTimeZone().normalized().equals(ZoneOffset.UTC);
    if (!ActionTriggers.listTriggeredTableIds(frame.getCatalog(), table, null, usesUtc).isEmpty()) {
      triggers.routines.getQueue().recordTriggeredActions();
    }
    return triggers.hasTriggers(Trigger.Event.DELETE) ? triggers : null;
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

  private List<Trigger> getStatementTriggers(Trigger.Event event) {
    return requireNonNull(statementTriggersByEvent.get(event));
  }

  private boolean hasTriggers(Trigger.Event event) {
    return !getTriggers(event).isEmpty() || !getStatementTriggers(event).isEmpty();
  }

  /**
   * Opens an operator's {@code writer} between the statement triggers of its {@code events}, which
   * end in the reverse order.
   */
  static RowSource openStatement(
      @Nullable RowTriggers triggers, List<Trigger.Event> events, Supplier<RowSource> writer) {
    if (triggers == null || events.stream().noneMatch(triggers::needsStatementEvents)) {
      return writer.get();
    }
    Promise<RowSource> source =
        Batches.forEachSerially(events, triggers::beginStatement).map(_ -> writer.get());
    var openEvents = new ArrayList<>(events.reversed());
    return () ->
        source
            .then(RowSource::readBatch)
            .then(
                batch ->
                    batch.isEmpty()
                        ? Batches.forEachSerially(openEvents, triggers::endStatement)
                            .andFinally(openEvents::clear)
                            .map(_ -> batch)
                        : Promise.of(batch));
  }

  private boolean needsStatementEvents(Trigger.Event event) {
    return hasTrigger(event, trigger -> trigger.isForStatement() || trigger.hasTransitionTables());
  }

  /** As in PostgreSQL, the triggers count whether or not they fire. */
  private boolean hasTrigger(Trigger.Event event, Predicate<Trigger> filter) {
    for (Trigger trigger : table.getTable().triggers()) {
      if (trigger.events().contains(event) && filter.test(trigger)) {
        return true;
      }
    }
    return false;
  }

  /** Must precede the first row of a statement or action. */
  Promise<Unit> beginStatement(Trigger.Event event) {
    if (!needsStatementEvents(event)) {
      return Promise.done();
    }
    TransitionTables tables = routines.getQueue().openTransitionTables(table, event);
    if (hasTrigger(event, Trigger::hasTransitionTables)) {
      transitionTablesByEvent.put(event, tables);
    }
    if (tables.hasFiredBeforeTriggers) {
      return Promise.done();
    }
    tables.hasFiredBeforeTriggers = true;
    return routines
        .fireBefore(Firing.forStatement(table, getStatementTriggers(event), event))
        .map(_ -> Unit.VALUE);
  }

  /** Must follow the last row of a statement or action. */
  Promise<Unit> endStatement(Trigger.Event event) {
    return hasTrigger(event, trigger -> trigger.isForStatement() && !trigger.isBefore())
        ? routines
            .getQueue()
            .addStatementFiring(Firing.forStatement(table, getStatementTriggers(event), event))
        : Promise.done();
  }

  private Firing createFiring(
      Trigger.Event event,
      @Nullable Object @Nullable [] oldValues,
      @Nullable Object @Nullable [] newValues) {
    return new Firing(table, getTriggers(event), event, oldValues, newValues, Set.of(), null);
  }

  /** Yields the validated row to insert, unless a trigger skips it. */
  Promise<Optional<@Nullable Object[]>> prepareInsert(
      RowConstraints constraints, @Nullable Object[] values) {
    return routines
        .fireBefore(createFiring(Trigger.Event.INSERT, null, values))
        .then(result -> validateRow(constraints, values, result))
        .map(result -> result.map(Firing::getValues));
  }

  /** Must follow the insert of a result of {@link #prepareInsert}. */
  Promise<Unit> recordInsert(@Nullable Object[] values) {
    return queueAfter(createFiring(Trigger.Event.INSERT, null, values));
  }

  Promise<Optional<@Nullable Object[]>> insertRow(
      RowConstraints constraints, @Nullable Object[] values) {
    return writeIfPresent(
        prepareInsert(constraints, values),
        row -> {
          frame.getRowWrites().insertRow(table, row);
          return recordInsert(row);
        });
  }

  /** Yields the validated update after its BEFORE triggers, unless one skips the row. */
  Promise<Optional<Firing>> prepareUpdate(
      RowConstraints constraints, Row row, @Nullable Object[] values) {
    return prepareUpdate(constraints, row, values, constraints.assignedColumnIds());
  }

  private Promise<Optional<Firing>> prepareUpdate(
      RowConstraints constraints, Row row, @Nullable Object[] values, Set<Integer> columnIds) {
    Firing firing =
        createFiring(Trigger.Event.UPDATE, row.values(), values).withResult(values, columnIds);
    return routines.fireBefore(firing).then(result -> validateRow(constraints, values, result));
  }

  /** Yields the new values, unless a trigger skips the row. */
  Promise<Optional<@Nullable Object[]>> updateRow(
      RowConstraints constraints, Row row, @Nullable Object[] values) {
    return writeIfPresent(
            prepareUpdate(constraints, row, values),
            result -> {
              watchKeyChanges(row.values(), result.getValues());
              frame
                  .getRowWrites()
                  .updateRow(table, row, result.getValues(), result.assignedColumnIds());
              return queueAfter(result);
            })
        .map(result -> result.map(Firing::getValues));
  }

  /** Yields whether the row was deleted. */
  Promise<Boolean> deleteRow(Row row) {
    Firing firing = createFiring(Trigger.Event.DELETE, row.values(), null);
    return writeIfPresent(
            routines.fireBefore(firing),
            _ -> {
              frame.getRowWrites().deleteRow(table, row);
              return queueAfter(firing);
            })
        .map(Optional::isPresent);
  }

  /** Applies {@code action} to its {@code row}, unless a trigger skips that. */
  Promise<Unit> applyAction(
      ForeignKeyEvents.Action action, Row row, Supplier<RowConstraints> constraints) {
    action.checkUnchanged(row);
    Promise<Optional<Firing>> prepared =
        action.deletesRows()
            ? routines.fireBefore(createFiring(Trigger.Event.DELETE, row.values(), null))
            : prepareUpdate(
                constraints.get(), row, action.computeValues(row), action.getAssignedColumnIds());
    return writeIfPresent(
            prepared,
            firing ->
                routines
                    .getQueue()
                    .prepareActionWrite(table)
                    .then(
                        _ -> {
                          if (action.deletesRows()) {
                            action.deleteRow(row);
                          } else {
                            action.updateRow(row, firing.getValues(), firing.assignedColumnIds());
                          }
                          return queueAfter(firing);
                        }))
        .map(_ -> Unit.VALUE);
  }

  private Promise<Unit> queueAfter(Firing change) {
    TransitionTables tables = transitionTablesByEvent.get(change.event());
    Firing firing = tables == null ? change : change.withTransitionTables(tables);
    if (tables != null) {
      tables.addRows(firing);
    }
    for (Trigger trigger : firing.triggers()) {
      if (!trigger.isBefore()) {
        return routines.getQueue().addFiring(firing);
      }
    }
    return Promise.done();
  }

  private static <T> Promise<Optional<T>> writeIfPresent(
      Promise<Optional<T>> result, Function<T, Promise<Unit>> writer) {
    return result.then(
        row -> row.isEmpty() ? Promise.of(row) : writer.apply(row.orElseThrow()).map(_ -> row));
  }

  private Promise<Optional<Firing>> validateRow(
      RowConstraints constraints, @Nullable Object[] originalValues, Optional<Firing> result) {
    if (result.isEmpty()) {
      return Promise.of(result);
    }
    Firing firing = result.orElseThrow();
    return frame.evaluateOnce(
        _ ->
            Optional.of(
                firing.withValues(
                    constraints.validateTriggeredRow(frame, originalValues, firing.getValues()))));
  }

  private void watchKeyChanges(@Nullable Object[] oldValues, @Nullable Object[] newValues) {
    for (Edge edge : table.getChildEdges()) {
      for (int columnId : edge.getForeignKey().parentColumnIds()) {
        if (!Objects.deepEquals(oldValues[columnId], newValues[columnId])
            && changedKeyColumnIds.add(columnId)
            && !ActionTriggers.listTriggeredTableIds(
                    frame.getCatalog(), table, Set.of(columnId), false)
                .isEmpty()) {
          routines.getQueue().recordTriggeredActions();
        }
      }
    }
  }
}
