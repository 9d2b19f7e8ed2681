package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Routine;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.sql.execution.RoutineRunner.Firing;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The AFTER triggers that precede their row's foreign keys. PostgreSQL runs those keys as triggers
 * too, and fires all in the order of their names.
 */
final class EarlyTriggers {
  private static final String FOREIGN_KEY_TRIGGER_PREFIX = "RI_ConstraintTrigger_";

  private EarlyTriggers() {}

  static boolean isEarly(Trigger trigger) {
    return !trigger.isDeferrable() && trigger.name().compareTo(FOREIGN_KEY_TRIGGER_PREFIX) < 0;
  }

  /**
   * Returns whether an early trigger of {@code firings} may use a parent or descendant of its row.
   * Otherwise all triggers keep their order among each other, after the foreign keys.
   */
  static boolean canObserveOrder(Catalog catalog, RoutineUse use, List<Firing> firings) {
    var testedIds = new HashSet<Integer>(0);
    for (Firing firing : firings) {
      for (Trigger trigger : firing.triggers()) {
        if (isEarly(trigger) && testedIds.add(trigger.id())) {
          Set<Integer> relatedIds = listRelatedTableIds(firing.table());
          Set<Integer> usedIds =
              use.getEffects(Routine.getRoutine(catalog, trigger.routineId())).tableIds();
          if (!Collections.disjoint(relatedIds, usedIds == null ? relatedIds : usedIds)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static Set<Integer> listRelatedTableIds(TableSchema table) {
    var tableIds = new HashSet<Integer>();
    var remaining = new ArrayDeque<>(List.of(table));
    while (!remaining.isEmpty()) {
      for (Edge edge : remaining.remove().getChildEdges()) {
        if (tableIds.add(edge.getChild().getId())) {
          remaining.add(edge.getChild());
        }
      }
    }
    table.getParentEdges().forEach(edge -> tableIds.add(edge.getParent().getId()));
    return tableIds;
  }
}
