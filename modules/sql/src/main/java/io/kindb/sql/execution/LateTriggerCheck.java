package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlException.Field;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.sql.execution.RoutineRunner.Firing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The triggers of a row that a referential action changes follow that row's own foreign keys. This
 * throws SQLSTATE 0A000 for those that precede the keys in PostgreSQL, and could observe the order.
 */
final class LateTriggerCheck {
  private final Catalog catalog;
  private final RoutineUse use;
  private final Set<Integer> acceptedTriggerIds = new HashSet<>(0);

  LateTriggerCheck(Catalog catalog, RoutineUse use) {
    this.catalog = catalog;
    this.use = use;
  }

  /** Throws if an early AFTER trigger of an action's {@code firing} may use the row's children. */
  void checkFiring(Firing firing) {
    for (Trigger trigger : firing.triggers()) {
      if (!trigger.isBefore()
          && EarlyTriggers.isEarly(trigger)
          && EarlyTriggers.removesReferencedKey(firing)
          && acceptedTriggerIds.add(trigger.id())) {
        EarlyTriggers.listDescendantTableIds(firing.table())
            .forEach(tableId -> checkUnused(firing.table(), trigger, tableId));
      }
    }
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
      String name = table.getTable().name();
      throw SqlException.createUnsupported(
              "a referential action that fires the trigger \"%s\", which precedes the foreign keys to \"%s\" and may use their rows,"
                  .formatted(trigger.name(), name))
          .withField(
              Field.HINT,
              "Change the rows of \"%s\" first, or use an AFTER trigger with a lower-case name."
                  .formatted(name));
    }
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
