package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlException.Field;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RoutineRunner.Firing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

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

  /**
   * Fires an AFTER trigger that follows its row's foreign keys, and fails if it is early and has
   * used a descendant table. The check follows the call, so that no handler catches its error.
   */
  static Promise<Unit> fireTrigger(
      Frame frame, RoutineRunner runner, Firing firing, Trigger trigger) {
    Supplier<Promise<Unit>> call =
        () -> runner.fireTrigger(frame, firing, trigger).map(_ -> Unit.VALUE);
    if (!EarlyTriggers.isEarly(trigger) || !EarlyTriggers.removesReferencedKey(firing)) {
      return call.get();
    }
    var usedTableIds = new HashSet<Integer>(0);
    Function<Promise<Unit>, Promise<Unit>> checkOutcome =
        outcome ->
            Collections.disjoint(usedTableIds, EarlyTriggers.listDescendantTableIds(firing.table()))
                ? outcome
                : Promise.failed(createRefusal(firing.table(), trigger));
    return runner
        .runWithTableObserver(usedTableIds::add, call)
        .handle(
            _ -> checkOutcome.apply(Promise.done()),
            failure ->
                failure instanceof SqlException
                    ? checkOutcome.apply(Promise.failed(failure))
                    : Promise.failed(failure));
  }

  /**
   * Throws if a trigger of a row that a cascade from {@code root} deletes may remove the reference
   * of {@code violation}.
   */
  void checkViolation(TableSchema root, SqlException violation) {
    for (TableSchema table : listCascadedTables(root)) {
      List<TableSchema> parents = listCascadedTables(table);
      parents.add(table);
      List<Edge> violatedEdges =
          parents.stream()
              .flatMap(parent -> parent.getChildEdges().stream())
              .filter(edge -> isViolatedKey(edge, violation))
              .toList();
      for (Trigger trigger :
          Trigger.selectTriggers(table.getTable(), Trigger.Event.DELETE, Set.of())) {
        if (trigger.isBefore() || EarlyTriggers.isEarly(trigger)) {
          violatedEdges.forEach(edge -> checkUnused(table, trigger, edge.getChild().getId()));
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

  /** The result has {@code root} only if a cycle of cascades leads back to it. */
  private static List<TableSchema> listCascadedTables(TableSchema root) {
    var tables = new ArrayList<TableSchema>();
    for (int index = -1; index < tables.size(); index++) {
      for (Edge edge : (index < 0 ? root : tables.get(index)).getChildEdges()) {
        if (edge.getForeignKey().onDelete() == ReferentialAction.CASCADE
            && !tables.contains(edge.getChild())) {
          tables.add(edge.getChild());
        }
      }
    }
    return tables;
  }

  private static boolean isViolatedKey(Edge edge, SqlException violation) {
    return edge.getForeignKey().name().equals(violation.getFields().get(Field.CONSTRAINT))
        && edge.getChild().getTable().name().equals(violation.getFields().get(Field.TABLE));
  }
}
