package io.kindb.sql.execution;

import io.kindb.catalog.Routine;
import java.util.Map;

/**
 * What the functions and triggers of a plan may do.
 *
 * @param effects the combination of {@code effectsByRoutineId}
 * @param needsBlock whether they run statements that write, lock or must see the plan's writes,
 *     which only a transaction block can hold
 * @param ordersRows whether a call may observe or affect the work on another row. Each row is then
 *     filtered, written and returned before the calls of the next.
 */
public record RoutineUse(
    RoutineEffects effects,
    Map<Integer, RoutineEffects> effectsByRoutineId,
    boolean needsBlock,
    boolean ordersRows) {
  /** Stands for triggers that no plan has bound. */
  public static final RoutineUse ANY = new RoutineUse(RoutineEffects.ANY, Map.of(), true, true);

  public Routine.Access access() {
    return effects.access();
  }

  /**
   * A BEFORE trigger that changes a key can cause actions whose triggers the plan has not bound.
   */
  public RoutineEffects getEffects(Routine routine) {
    return effectsByRoutineId.getOrDefault(routine.id(), RoutineEffects.ANY);
  }
}
