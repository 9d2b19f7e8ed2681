package io.kindb.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the triggers that referential actions fire.
 *
 * <p>A committed cascade cannot fail (I9), so a step runs only <i>timestamp triggers</i>: those
 * that set a column to the current time, if no constraint or expression reads that column. A
 * statement whose actions would fire any other trigger performs them in its own transaction.
 */
public final class ActionTriggers {
  /** Timestamps count from the year 2000. */
  private static final long EPOCH_MICROS = 946_684_800_000_000L;

  /** A delete of rows of {@code table}, or an update of their {@code columnIds}. */
  private record Change(TableSchema table, boolean isDelete, Set<Integer> columnIds) {
    /** Returns whether it may remove a key that {@code edge} references. */
    boolean mayRemoveKey(Edge edge) {
      return isDelete
          || (!columnIds.isEmpty()
              && !Collections.disjoint(
                  edge.getForeignKey().parentColumnIds(),
                  Trigger.listUpdatedColumnIds(table.getTable(), columnIds)));
    }
  }

  private ActionTriggers() {}

  /**
   * Returns the tables with triggers that only the transaction can run, and which the actions of a
   * change of {@code table} can reach.
   *
   * @param assignedColumnIds null for a delete
   * @param usesUtc whether a step's {@code timestamp} values, which are in UTC, suit the session
   */
  public static SortedSet<Integer> listTriggeredTableIds(
      Catalog catalog,
      TableSchema table,
      @Nullable Set<Integer> assignedColumnIds,
      boolean usesUtc) {
    var tableIds = new TreeSet<Integer>();
    if (!table.belongsToSchemaWithTriggers()) {
      return tableIds;
    }
    var changes =
        new ArrayList<>(
            List.of(
                new Change(
                    table,
                    assignedColumnIds == null,
                    assignedColumnIds == null ? Set.of() : assignedColumnIds)));
    var seenChanges = new HashSet<>(changes);
    for (int index = 0; index < changes.size(); index++) {
      Change cause = changes.get(index);
      for (Edge edge : cause.table.getChildEdges()) {
        Change effect = findEffect(cause, edge);
        if (effect == null) {
          continue;
        }
        if (streamTriggers(effect)
            .anyMatch(
                trigger ->
                    !cause.isDelete
                        || effect.isDelete
                        || !canRunInStep(catalog, effect.table.getTable(), trigger, usesUtc))) {
          tableIds.add(effect.table.getId());
        }
        if (seenChanges.add(effect)) {
          changes.add(effect);
        }
      }
    }
    return tableIds;
  }

  /** Returns the columns that a SET NULL step of {@code key} sets to the current time. */
  public static List<Integer> listTimestampColumnIds(Table child, ForeignKey key) {
    return Trigger.selectTriggers(child, Trigger.Event.UPDATE, Set.copyOf(key.nulledColumnIds()))
        .stream()
        .filter(trigger -> assignsUnconstrainedTimes(child, trigger, /* usesUtc= */ true))
        .flatMap(trigger -> trigger.timestampColumnIds().stream())
        .toList();
  }

  /** Runs the timestamp triggers of the SET NULL action of {@code edge} on {@code values}. */
  static void assignTimestamps(Edge edge, @Nullable Object[] values, long wallClockMicros) {
    TableSchema table = edge.getChild();
    listTimestampColumnIds(table.getTable(), edge.getForeignKey())
        .forEach(
            columnId ->
                values[columnId] =
                    convertTime(wallClockMicros, table.getTable().columns().get(columnId).type()));
  }

  private static Long convertTime(long wallClockMicros, ColumnType type) {
    long unitMicros = type.modifier() < 0 ? 1 : Math.powExact(10L, 6 - type.modifier());
    return (wallClockMicros + unitMicros / 2) / unitMicros * unitMicros - EPOCH_MICROS;
  }

  private static @Nullable Change findEffect(Change cause, Edge edge) {
    ForeignKey key = edge.getForeignKey();
    if (cause.isDelete) {
      boolean deletes = key.onDelete() == ReferentialAction.CASCADE;
      return deletes || key.onDelete() == ReferentialAction.SET_NULL
          ? new Change(
              edge.getChild(), deletes, deletes ? Set.of() : Set.copyOf(key.nulledColumnIds()))
          : null;
    }
    return (key.onUpdate() == ReferentialAction.CASCADE
                || key.onUpdate() == ReferentialAction.SET_NULL)
            && cause.mayRemoveKey(edge)
        ? new Change(edge.getChild(), false, Set.copyOf(key.childColumnIds()))
        : null;
  }

  private static Stream<Trigger> streamTriggers(Change change) {
    return Trigger.selectTriggers(
        change.table.getTable(),
        change.isDelete ? Trigger.Event.DELETE : Trigger.Event.UPDATE,
        change.columnIds)
        .stream();
  }

  /** Returns whether the SET NULL of {@code key} on {@code child} fires only timestamp triggers. */
  public static boolean allowsSetNullStep(Catalog catalog, Table child, ForeignKey key) {
    return Trigger.selectTriggers(child, Trigger.Event.UPDATE, Set.copyOf(key.nulledColumnIds()))
        .stream()
        .allMatch(trigger -> canRunInStep(catalog, child, trigger, /* usesUtc= */ true));
  }

  /**
   * Returns whether {@code trigger} is a timestamp trigger. A SET clause replaces the session's
   * zone.
   */
  public static boolean canRunInStep(
      Catalog catalog, Table table, Trigger trigger, boolean usesUtc) {
    return assignsUnconstrainedTimes(table, trigger, /* usesUtc= */ false)
        || (assignsUnconstrainedTimes(table, trigger, usesUtc)
            && Routine.getRoutine(catalog, trigger.routineId()).settings().stream()
                .noneMatch("timezone"::equalsIgnoreCase));
  }

  private static boolean assignsUnconstrainedTimes(Table table, Trigger trigger, boolean usesUtc) {
    return !trigger.timestampColumnIds().isEmpty()
        && trigger.timestampColumnIds().stream()
            .allMatch(
                columnId ->
                    isUnconstrainedTime(table, columnId, usesUtc, /* allowsExpressions= */ false));
  }

  /** Returns whether a {@link BackfillMark} can hold the column: no constraint reads it. */
  public static boolean canDeferTime(Table table, int columnId) {
    return isUnconstrainedTime(table, columnId, /* usesUtc= */ true, /* allowsExpressions= */ true);
  }

  private static boolean isUnconstrainedTime(
      Table table, int columnId, boolean usesUtc, boolean allowsExpressions) {
    Column column = table.columns().get(columnId);
    DataType type = column.type().dataType();
    return column.isVisible()
        && column.domain() == null
        && column.generation() == null
        && table.columns().stream()
            .noneMatch(
                other ->
                    other.generation() != null
                        && other.generation().listInputIds().contains(columnId))
        && (type == DataType.TIMESTAMPTZ || (type == DataType.TIMESTAMP && usesUtc))
        && !table.primaryKeyColumnIds().contains(columnId)
        && table.checks().stream().noneMatch(check -> check.columnIds().contains(columnId))
        && table.indexes().stream()
            .noneMatch(
                index ->
                    index.columnIds().contains(columnId)
                        && (!(allowsExpressions || index.isPlain())
                            || index.kind() == Index.Kind.UNIQUE
                            || index.kind() == Index.Kind.REVERSE));
  }
}
