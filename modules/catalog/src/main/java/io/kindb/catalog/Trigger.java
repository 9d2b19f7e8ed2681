package io.kindb.catalog;

import io.kindb.runtime.Tag;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A row trigger of a {@link Table}.
 *
 * @param columnIds those of UPDATE OF
 * @param condition the text of WHEN
 * @param timestampColumnIds if the trigger does nothing but set columns to the current time before
 *     each change, those columns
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
    List<Integer> timestampColumnIds) {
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
    UPDATE
  }

  public boolean isBefore() {
    return timing == Timing.BEFORE;
  }

  public boolean isDeferrable() {
    return timing == Timing.INITIALLY_IMMEDIATE || timing == Timing.INITIALLY_DEFERRED;
  }

  /** {@code isAssigned} tests whether an update names a column. */
  public boolean firesOn(Event event, IntPredicate isAssigned) {
    return isEnabled
        && events.contains(event)
        && (event != Event.UPDATE
            || columnIds.isEmpty()
            || columnIds.stream().anyMatch(isAssigned::test));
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
        timestampColumnIds);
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
        newTimestampColumnIds);
  }
}
