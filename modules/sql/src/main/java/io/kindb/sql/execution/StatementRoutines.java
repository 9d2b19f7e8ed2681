package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Routine;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RoutineRunner.Firing;
import io.kindb.transaction.NestedStatements.ActionChange;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.TableAccess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the function calls of one {@link StatementExecution}, and fires the triggers that follow
 * its writes.
 */
final class StatementRoutines {
  /** What BEFORE triggers have made of a row that an action has updated already. */
  private record Correction(TableSchema table, Row row, @Nullable Object[] values) {}

  private final Frame frame;
  private final RoutineRunner runner;
  private final List<Firing> afterFirings = new ArrayList<>();
  private Promise<Unit> lastCall = Promise.done();
  private boolean watchesActions;

  StatementRoutines(StatementExecution execution) {
    frame = execution.getRootFrame();
    runner = requireNonNull(execution.getInvocation().routines());
  }

  /** Starts {@code call} when the earlier ones have ended. */
  <T> Promise<T> runSerially(Supplier<Promise<T>> call) {
    Promise<T> result =
        lastCall.then(_ -> frame.getExecution().runExclusively(frame.checkRunning(call).get()));
    lastCall = result.handle(_ -> Promise.done(), _ -> Promise.done());
    return result;
  }

  /** Fires the BEFORE triggers of {@code firing}, and yields the row to write, if any. */
  Promise<Optional<@Nullable Object[]>> fireBefore(Firing firing) {
    Promise<Optional<@Nullable Object[]>> result = Promise.of(Optional.of(firing.getValues()));
    for (Trigger trigger : firing.triggers()) {
      if (trigger.isBefore()) {
        result =
            result.then(
                row ->
                    row.isEmpty()
                        ? Promise.of(row)
                        : fireIfSelected(firing.withResult(row.orElseThrow()), trigger));
      }
    }
    return result;
  }

  private Promise<Optional<@Nullable Object[]>> fireIfSelected(Firing firing, Trigger trigger) {
    return testCondition(firing, trigger)
        .then(
            holds ->
                holds
                    ? runSerially(() -> runner.fireTrigger(frame, firing, trigger))
                    : Promise.of(Optional.of(firing.getValues())));
  }

  private Promise<Boolean> testCondition(Firing firing, Trigger trigger) {
    return trigger.condition() == null
        ? Promise.of(true)
        : runner.testCondition(frame, firing, trigger);
  }

  /**
   * Queues the other triggers of a row that has just been written, if their conditions hold now.
   */
  Promise<Unit> queueAfter(Firing firing) {
    var selected = new ArrayList<Trigger>(0);
    return Batches.forEachSerially(
            firing.triggers(),
            trigger ->
                (trigger.isBefore() ? Promise.of(false) : testCondition(firing, trigger))
                    .map(
                        holds -> {
                          if (holds) {
                            selected.add(trigger);
                          }
                          return Unit.VALUE;
                        }))
        .map(
            unit -> {
              if (!selected.isEmpty()) {
                afterFirings.add(firing.withTriggers(shareTriggerList(selected)));
              }
              return unit;
            });
  }

  /** The rows count in the transaction's size, so a queued firing adds only its list. */
  private List<Trigger> shareTriggerList(List<Trigger> triggers) {
    if (!afterFirings.isEmpty() && afterFirings.getLast().triggers().equals(triggers)) {
      return afterFirings.getLast().triggers();
    }
    frame.reserveMemory((long) Integer.BYTES * triggers.size());
    return List.copyOf(triggers);
  }

  /**
   * Fires the triggers of {@code tableIds} for the rows that the statement's referential actions
   * change.
   */
  void watchActions(Set<Integer> tableIds) {
    if (!tableIds.isEmpty()) {
      frame.getNestedStatements().watchActions(tableIds);
      watchesActions = true;
    }
  }

  /** Applies the statement's writes with their actions, and then fires the remaining triggers. */
  Promise<Unit> finishWrites() {
    if (afterFirings.isEmpty() && !watchesActions) {
      return Promise.done();
    }
    var corrections = new ArrayList<Correction>();
    return lastCall
        .then(_ -> frame.getNestedStatements().applyWrites())
        .then(
            changes ->
                Batches.forEachSerially(changes, change -> fireForAction(change, corrections)))
        .then(_ -> applyCorrections(corrections))
        .then(
            _ ->
                Batches.forEachSerially(
                    afterFirings,
                    firing ->
                        Batches.forEachSerially(
                            runner.deferTriggers(frame, firing),
                            trigger ->
                                runner.fireTrigger(frame, firing, trigger).map(_ -> Unit.VALUE))));
  }

  /** The action has happened, so its BEFORE triggers fire late. What would show that is refused. */
  private Promise<Unit> fireForAction(ActionChange change, List<Correction> corrections) {
    TableSchema table = change.table();
    Row newRow = change.newRow();
    @Nullable Object[] oldValues = change.oldRow().values();
    Trigger.Event event = newRow == null ? Trigger.Event.DELETE : Trigger.Event.UPDATE;
    Set<Integer> changedColumnIds =
        newRow == null
            ? Set.of()
            : IntStream.range(0, oldValues.length)
                .filter(id -> !Objects.deepEquals(oldValues[id], newRow.values()[id]))
                .boxed()
                .collect(Collectors.toSet());
    List<Trigger> triggers = Trigger.selectTriggers(table.getTable(), event, changedColumnIds);

    for (Trigger trigger : triggers) {
      if (newRow == null
          && trigger.isBefore()
          && Routine.getRoutine(frame.getCatalog(), trigger.routineId())
                  .computeAccess(frame.getCatalog())
              != Routine.Access.NONE) {
        throw SqlException.createUnsupported(
                "a cascade to the BEFORE DELETE trigger \"%s\", which reads or writes tables,"
                    .formatted(trigger.name()))
            .withField(
                SqlException.Field.HINT,
                "Delete the rows of \"%s\" first, or use an AFTER trigger."
                    .formatted(table.getTable().name()));
      }
    }
    var firing =
        new Firing(table, triggers, event, oldValues, newRow == null ? null : newRow.values());
    return fireBefore(firing)
        .then(
            result -> {
              @Nullable Object[] values =
                  result.orElseThrow(() -> createRefusal(table, "skips a row"));
              if (newRow != null && !Arrays.deepEquals(values, newRow.values())) {
                corrections.add(new Correction(table, newRow, values));
              }
              return queueAfter(
                  newRow == null
                      ? firing
                      : firing.withResult(table.getGeneratedValues().recomputeValues(values)));
            });
  }

  private static SqlException createRefusal(TableSchema table, String behavior) {
    return SqlException.createUnsupported(
        "a trigger on \"%s\" that %s during a referential action"
            .formatted(table.getTable().name(), behavior));
  }

  private Promise<Unit> applyCorrections(List<Correction> corrections) {
    var correctionsByTable = new LinkedHashMap<TableSchema, List<Correction>>();
    corrections.forEach(
        correction ->
            correctionsByTable
                .computeIfAbsent(correction.table, _ -> new ArrayList<>())
                .add(correction));
    return Batches.forEachSerially(
        List.copyOf(correctionsByTable.values()),
        group -> {
          RowConstraints constraints = runner.bindConstraints(frame, group.getFirst().table);
          var access = new TableAccess(List.of(constraints.table()), null);
          return frame
              .getNestedStatements()
              .executeStatement(rows -> correctRows(rows, constraints, group), access);
        });
  }

  /**
   * Later actions may have changed or deleted the rows, so only the triggers' assignments are
   * applied.
   */
  private Promise<Unit> correctRows(
      RowAccess rows, RowConstraints constraints, List<Correction> corrections) {
    TableSchema table = constraints.table();
    if (!rows.getSchema().equals(frame.getRowAccess().getSchema())) {
      return Promise.done(); // The enclosing statement runs again.
    }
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
        .map(
            currentRows -> {
              var merged = new TreeMap<byte[], Correction>(Bytes.ORDER);
              for (int index = 0; index < keys.size(); index++) {
                Row current = currentRows.get(index);
                if (current != null) {
                  copyAssignments(
                      corrections.get(index),
                      merged.computeIfAbsent(
                              current.key(),
                              _ -> new Correction(table, current, current.values().clone()))
                          .values);
                }
              }
              merged
                  .values()
                  .forEach(
                      correction ->
                          rows.getWrites()
                              .updateRow(
                                  table,
                                  correction.row,
                                  constraints.validateTriggeredRow(
                                      frame, correction.row.values(), correction.values)));
              return Unit.VALUE;
            });
  }

  private static void copyAssignments(Correction correction, @Nullable Object[] target) {
    for (int columnId = 0; columnId < target.length; columnId++) {
      if (!Objects.deepEquals(correction.values[columnId], correction.row.values()[columnId])) {
        if (RowToLock.hasUniqueColumn(correction.table, Integer.valueOf(columnId)::equals)) {
          throw createRefusal(correction.table, "changes a key");
        }
        target[columnId] = correction.values[columnId];
      }
    }
  }
}
