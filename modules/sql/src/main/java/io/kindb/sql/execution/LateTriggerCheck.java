package io.kindb.sql.execution;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.ActionTriggers.Change;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlException.Field;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RoutineRunner.Firing;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The triggers of a row that a referential action changes follow that row's own foreign keys. This
 * throws SQLSTATE 0A000 for those that precede the keys in PostgreSQL, and could observe the order.
 */
final class LateTriggerCheck {
  private final Catalog catalog;
  private final RoutineUse use;

  LateTriggerCheck(Catalog catalog, RoutineUse use) {
    this.catalog = catalog;
    this.use = use;
  }

  /** Fires an AFTER trigger that follows its row's foreign keys, and checks it if it is early. */
  static Promise<Unit> fireAfterTrigger(
      Frame frame, RoutineRunner runner, Firing firing, Trigger trigger) {
    Set<Integer> tableIds =
        EarlyTriggers.isEarly(trigger) ? EarlyTriggers.listAffectedTableIds(firing) : Set.of();
    return fireTrigger(frame, runner, firing, trigger, tableIds).map(_ -> Unit.VALUE);
  }

  /**
   * Fires a BEFORE trigger of an action's row.
   *
   * @param isRowDeleted whether another action of the statement deletes the row, so that only the
   *     trigger's own writes remain
   */
  static Promise<Optional<Firing>> fireBeforeTrigger(
      Frame frame, RoutineRunner runner, Firing firing, Trigger trigger, boolean isRowDeleted) {
    Routine routine = Routine.getRoutine(frame.getCatalog(), trigger.routineId());
    Routine.Access access = runner.getUse().getEffects(routine).access();
    Set<Integer> tableIds =
        access == Routine.Access.NONE
            ? Set.of()
            : isRowDeleted && access == Routine.Access.EFFECTS
                ? EarlyTriggers.listDescendantTableIds(firing.table())
                : EarlyTriggers.listAffectedTableIds(firing);
    return fireTrigger(frame, runner, firing, trigger, tableIds);
  }

  /**
   * Fails if the trigger has used one of {@code tableIds}. The check follows the call, so that no
   * handler catches its error.
   */
  private static Promise<Optional<Firing>> fireTrigger(
      Frame frame, RoutineRunner runner, Firing firing, Trigger trigger, Set<Integer> tableIds) {
    if (tableIds.isEmpty()) {
      return runner.fireTrigger(frame, firing, trigger);
    }
    var usedTableIds = new HashSet<Integer>(0);
    UnaryOperator<Promise<Optional<Firing>>> checkOutcome =
        outcome ->
            Collections.disjoint(usedTableIds, tableIds)
                ? outcome
                : Promise.failed(createRefusal(firing.table(), trigger));
    return runner
        .runWithTableObserver(usedTableIds::add, () -> runner.fireTrigger(frame, firing, trigger))
        .handle(
            result -> checkOutcome.apply(Promise.of(result)),
            failure -> {
              if (!(failure instanceof SqlException error)) {
                return Promise.failed(failure);
              }
              return violatesKeyBelow(firing.table(), tableIds, error)
                  ? Promise.failed(createRefusal(firing.table(), trigger))
                  : checkOutcome.apply(Promise.failed(error));
            });
  }

  /** An insert that the observer ignores can reference a key that an action has removed. */
  private static boolean violatesKeyBelow(
      TableSchema table, Set<Integer> tableIds, SqlException error) {
    var change = new Change(table, /* isDelete= */ true, Set.of());
    return Stream.concat(Stream.of(change), ActionTriggers.listEffects(change).stream())
        .flatMap(cause -> cause.table().getChildEdges().stream())
        .anyMatch(edge -> tableIds.contains(edge.getChild().getId()) && isViolatedKey(edge, error));
  }

  /**
   * Throws if a trigger of a row that the actions of {@code root} change may remove the reference
   * of {@code violation}.
   */
  void checkViolation(Change root, SqlException violation) {
    for (Change change : ActionTriggers.listEffects(root)) {
      List<Edge> violatedEdges =
          Stream.concat(Stream.of(change), ActionTriggers.listEffects(change).stream())
              .flatMap(cause -> cause.table().getChildEdges().stream().filter(cause::mayRemoveKey))
              .filter(edge -> isViolatedKey(edge, violation))
              .toList();
      for (Trigger trigger : ActionTriggers.streamTriggers(change).toList()) {
        if (trigger.isBefore() || EarlyTriggers.isEarly(trigger)) {
          violatedEdges.forEach(
              edge -> checkUnused(change.table(), trigger, edge.getChild().getId()));
        }
      }
    }
  }

  private void checkUnused(TableSchema table, Trigger trigger, int descendantTableId) {
    if (use.getEffects(Routine.getRoutine(catalog, trigger.routineId()))
        .mayUseDirectly(descendantTableId)) {
      throw createRefusal(table, trigger);
    }
  }

  private static SqlException createRefusal(TableSchema table, Trigger trigger) {
    String name = table.getTable().name();
    return SqlException.createUnsupported(
            "a referential action that fires the trigger \"%s\", which precedes the foreign keys to \"%s\" and may use their rows,"
                .formatted(trigger.name(), name))
        .withField(
            Field.HINT,
            "Change the rows of \"%s\" first, or use an AFTER trigger with a lower-case name."
                .formatted(name));
  }

  static boolean isViolatedKey(Edge edge, SqlException violation) {
    return edge.getForeignKey().name().equals(violation.getFields().get(Field.CONSTRAINT))
        && edge.getChild().getTable().name().equals(violation.getFields().get(Field.TABLE));
  }
}
