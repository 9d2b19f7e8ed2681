package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A trigger of a {@link Table}.
 *
 * @param columnIds those of UPDATE OF
 * @param condition the text of WHEN
 * @param timestampColumnIds if the trigger does nothing but set columns to the current time before
 *     each change, those columns
 * @param oldTableName that of REFERENCING OLD TABLE
 * @param newTableName that of REFERENCING NEW TABLE
 */
public record Trigger(
    int id,
    String name,
    Timing timing,
    List<Event> events,
    List<Integer> columnIds,
    @Nullable String condition,
    int routineId,
    List<String> arguments,
    boolean isEnabled,
    List<Integer> timestampColumnIds,
    @Since(7) boolean isForStatement,
    @Since(7) @Nullable String oldTableName,
    @Since(7) @Nullable String newTableName) {
  /** When a trigger fires. The last three are those of constraint triggers. */
  public enum Timing {
    @Tag(0)
    BEFORE,
    @Tag(1)
    AFTER,
    @Tag(2)
    NOT_DEFERRABLE,
    @Tag(3)
    INITIALLY_IMMEDIATE,
    @Tag(4)
    INITIALLY_DEFERRED
  }

  /** The kinds of changes. */
  public enum Event {
    @Tag(0)
    INSERT,
    @Tag(1)
    DELETE,
    @Tag(2)
    UPDATE,
    @Tag(3)
    @Since(7)
    TRUNCATE
  }

  public boolean isBefore() {
    return timing == Timing.BEFORE;
  }

  public boolean isDeferrable() {
    return timing == Timing.INITIALLY_IMMEDIATE || timing == Timing.INITIALLY_DEFERRED;
  }

  public boolean hasTransitionTables() {
    return oldTableName != null || newTableName != null;
  }

  /**
   * Returns the row and statement triggers of {@code table} that a change fires if their WHEN
   * holds, in their order.
   *
   * @param assignedColumnIds the columns that an update or a referential action assigns
   */
  public static List<Trigger> selectTriggers(
      Table table, Event event, Set<Integer> assignedColumnIds) {
    if (table.triggers().isEmpty()) {
      return List.of();
    }
    Set<Integer> updatedIds =
        event == Event.UPDATE ? listUpdatedColumnIds(table, assignedColumnIds) : Set.of();
    return table.triggers().stream()
        .filter(
            trigger ->
                trigger.isEnabled
                    && trigger.events.contains(event)
                    && (event != Event.UPDATE
                        || trigger.columnIds.isEmpty()
                        || !Collections.disjoint(trigger.columnIds, updatedIds)))
        .toList();
  }

  /**
   * Adds the generated columns that an update computes again. As in PostgreSQL, those are all of
   * them if the table has a BEFORE UPDATE row trigger, which may assign any input.
   */
  static Set<Integer> listUpdatedColumnIds(Table table, Set<Integer> assignedColumnIds) {
    boolean updatesAll =
        table.triggers().stream()
            .anyMatch(
                trigger ->
                    trigger.isBefore()
                        && !trigger.isForStatement
                        && trigger.events.contains(Event.UPDATE));
    var columnIds = new HashSet<>(assignedColumnIds);
    for (Column column : table.columns()) {
      if (column.generation() != null
          && (updatesAll
              || !Collections.disjoint(column.generation().listInputIds(), assignedColumnIds))) {
        columnIds.add(column.id());
      }
    }
    return columnIds;
  }

  public Trigger withState(String newName, boolean enabled) {
    return new Trigger(
        id,
        newName,
        timing,
        events,
        columnIds,
        condition,
        routineId,
        arguments,
        enabled,
        timestampColumnIds,
        isForStatement,
        oldTableName,
        newTableName);
  }

  public Trigger withExpressions(
      @Nullable String newCondition, List<Integer> newTimestampColumnIds) {
    return new Trigger(
        id,
        name,
        timing,
        events,
        columnIds,
        newCondition,
        routineId,
        arguments,
        isEnabled,
        newTimestampColumnIds,
        isForStatement,
        oldTableName,
        newTableName);
  }
}
