package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlException.Field;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The AFTER triggers that precede their row's foreign keys. PostgreSQL runs those keys as triggers
 * too, and fires all in the order of their names, row by row. Here the keys of all rows run at one
 * point, unless both an early and a later trigger may observe that.
 */
final class EarlyTriggers {
  /** Which triggers of a statement's rows precede its foreign keys. */
  enum Selection {
    NONE,
    /** All up to the last row's early ones, so that the triggers keep their order. */
    UP_TO_LAST_EARLY,
    /** The keys of each row run between its early and its later triggers. */
    ROW_BY_ROW
  }

  private static final String FOREIGN_KEY_TRIGGER_PREFIX = "RI_ConstraintTrigger_";

  private final Catalog catalog;
  private final RoutineUse use;

  EarlyTriggers(Catalog catalog, RoutineUse use) {
    this.catalog = catalog;
    this.use = use;
  }

  /** {@code writeCount} includes the rows that fire no trigger. */
  Selection selectTriggers(List<Firing> firings, int writeCount) {
    if (!mayUseTables(
        firings,
        EarlyTriggers::isEarly,
        EarlyTriggers::listRelatedTableIds,
        EarlyTriggers::mayReachTable)) {
      return Selection.NONE;
    }
    if (writeCount == 1) {
      return Selection.UP_TO_LAST_EARLY;
    }
    Predicate<Trigger> isLater = trigger -> !isEarly(trigger) && !trigger.isDeferrable();
    List<Firing> parentFirings =
        firings.stream().filter(firing -> !listRemovedEdges(firing).isEmpty()).toList();
    if (mayUseTables(
        parentFirings,
        isLater,
        EarlyTriggers::listDescendantTableIds,
        EarlyTriggers::mayReachTable)) {
      // A counter on a parent table can reach the descendants, but does not observe the actions.
      return mayUseTables(
              firings,
              EarlyTriggers::isEarly,
              EarlyTriggers::listDescendantTableIds,
              RoutineEffects::mayUseDirectly)
          ? Selection.ROW_BY_ROW
          : Selection.NONE;
    }
    // A later trigger must not repair a violation before its row's check.
    return mayUseTables(
            firings,
            isLater,
            EarlyTriggers::listRelatedTableIds,
            (effects, tableId) ->
                effects.access() == Routine.Access.EFFECTS && mayReachTable(effects, tableId))
        ? Selection.ROW_BY_ROW
        : Selection.UP_TO_LAST_EARLY;
  }

  /**
   * Throws SQLSTATE 0A000 if {@code violation}, of a row other than the last, concerns the result
   * of an action. PostgreSQL checks that only after the keys of the later rows, which may resolve
   * it.
   */
  static void checkViolation(List<Firing> firings, SqlException violation) {
    record Cause(TableSchema table, boolean isDelete) {}
    boolean isDirect =
        firings.stream()
            .map(firing -> new Cause(firing.table(), firing.newValues() == null))
            .distinct()
            .flatMap(
                cause ->
                    Stream.concat(
                        cause.table.getParentEdges().stream(),
                        cause.table.getChildEdges().stream()
                            .filter(edge -> isBlocking(edge.getForeignKey(), cause.isDelete))))
            .anyMatch(edge -> LateTriggerCheck.isViolatedKey(edge, violation));
    if (!isDirect) {
      throw createRefusal(
          "a referential action that violates \"%s\""
              .formatted(violation.getFields().get(Field.CONSTRAINT)));
    }
  }

  static SqlException createRefusal(String subject) {
    return SqlException.createUnsupported(
            subject + ", with AFTER triggers before and after the foreign keys of several rows,")
        .withField(
            Field.HINT, "Change one row at a time, or give all those triggers lower-case names.");
  }

  private static boolean isBlocking(ForeignKey key, boolean isDelete) {
    ReferentialAction action = isDelete ? key.onDelete() : key.onUpdate();
    return action == ReferentialAction.NO_ACTION || action == ReferentialAction.RESTRICT;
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
