package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Routine;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.sql.execution.RoutineRunner.Firing;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The AFTER triggers that precede their row's foreign keys. PostgreSQL runs those keys as triggers
 * too, and fires all in the order of their names, row by row. Here the keys of all rows run at one
 * point.
 */
final class EarlyTriggers {
  /** Which triggers of a statement's rows precede its foreign keys. */
  enum Selection {
    NONE,
    /** Only the early ones, which thus precede the other triggers of earlier rows. */
    EARLY,
    /** All up to the last row's early ones, so that the triggers keep their order. */
    UP_TO_LAST_EARLY;

    boolean includesTrigger(Trigger trigger, boolean isLastRow) {
      return isEarly(trigger)
          || (this == UP_TO_LAST_EARLY && !isLastRow && !trigger.isDeferrable());
    }
  }

  private static final String FOREIGN_KEY_TRIGGER_PREFIX = "RI_ConstraintTrigger_";

  private final Catalog catalog;
  private final RoutineUse use;

  EarlyTriggers(Catalog catalog, RoutineUse use) {
    this.catalog = catalog;
    this.use = use;
  }

  /** Reorders the triggers only if both an early and a later one may observe an action. */
  Selection selectTriggers(List<Firing> firings) {
    if (!mayUseTables(
        firings,
        EarlyTriggers::isEarly,
        EarlyTriggers::listRelatedTableIds,
        EarlyTriggers::mayReachTable)) {
      return Selection.NONE;
    }
    List<Firing> parentFirings =
        firings.stream().filter(firing -> !listRemovedEdges(firing).isEmpty()).toList();
    if (firings.size() == 1
        || !mayUseTables(
            parentFirings,
            trigger -> !isEarly(trigger) && !trigger.isDeferrable(),
            EarlyTriggers::listDescendantTableIds,
            EarlyTriggers::mayReachTable)) {
      return Selection.UP_TO_LAST_EARLY;
    }
    // A counter on a parent table can reach the descendants, but must not reorder the triggers.
    return mayUseTables(
            firings,
            EarlyTriggers::isEarly,
            EarlyTriggers::listDescendantTableIds,
            RoutineEffects::mayUseDirectly)
        ? Selection.EARLY
        : Selection.NONE;
  }

  static boolean isEarly(Trigger trigger) {
    return !trigger.isDeferrable() && trigger.name().compareTo(FOREIGN_KEY_TRIGGER_PREFIX) < 0;
  }

  /** {@code tableSelector} gets the table of a trigger that passes {@code filter}. */
  private boolean mayUseTables(
      List<Firing> firings,
      Predicate<Trigger> filter,
      Function<TableSchema, Set<Integer>> tableSelector,
      BiPredicate<RoutineEffects, Integer> mayUseTable) {
    var testedIds = new HashSet<Integer>(0);
    for (Firing firing : firings) {
      for (Trigger trigger : firing.triggers()) {
        if (filter.test(trigger) && testedIds.add(trigger.id())) {
          RoutineEffects effects = use.getEffects(Routine.getRoutine(catalog, trigger.routineId()));
          if (tableSelector.apply(firing.table()).stream()
              .anyMatch(tableId -> mayUseTable.test(effects, tableId))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean mayReachTable(RoutineEffects effects, int tableId) {
    Set<Integer> tableIds = effects.tableIds();
    return tableIds == null || tableIds.contains(tableId);
  }

  /** Returns the edges whose referenced key the row loses. */
  private static List<Edge> listRemovedEdges(Firing firing) {
    @Nullable Object[] oldValues = firing.oldValues();
    @Nullable Object[] newValues = firing.newValues();
    if (oldValues == null) {
      return List.of();
    }
    return firing.table().getChildEdges().stream()
        .filter(
            edge ->
                newValues == null
                    || edge.getForeignKey().parentColumnIds().stream()
                        .anyMatch(id -> !Objects.deepEquals(oldValues[id], newValues[id])))
        .toList();
  }

  /** Returns the descendant tables below the keys that the row loses. */
  static Set<Integer> listAffectedTableIds(Firing firing) {
    return listDescendantTableIds(listRemovedEdges(firing));
  }

  /** Returns the descendants of {@code table}, and both ends of its foreign keys. */
  private static Set<Integer> listRelatedTableIds(TableSchema table) {
    Set<Integer> tableIds = listDescendantTableIds(table);
    table.getParentEdges().forEach(edge -> tableIds.add(edge.getParent().getId()));
    if (!tableIds.isEmpty()) {
      tableIds.add(table.getId());
    }
    return tableIds;
  }

  static Set<Integer> listDescendantTableIds(TableSchema table) {
    return listDescendantTableIds(table.getChildEdges());
  }

  private static Set<Integer> listDescendantTableIds(List<Edge> edges) {
    var tableIds = new HashSet<Integer>();
    var remaining = new ArrayDeque<>(edges);
    while (!remaining.isEmpty()) {
      TableSchema child = remaining.remove().getChild();
      if (tableIds.add(child.getId())) {
        remaining.addAll(child.getChildEdges());
      }
    }
    return tableIds;
  }
}
