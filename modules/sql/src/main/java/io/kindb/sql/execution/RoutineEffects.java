package io.kindb.sql.execution;

import io.kindb.catalog.Routine.Access;

/**
 * What a call of a function may do, also through the functions and views that it uses. A function
 * that is declared STABLE can call a volatile one, so its own declaration proves nothing.
 *
 * @param volatileAccess the access at and below volatile functions, whose statements have snapshots
 *     of their own
 * @param usesSessionState whether it may change a setting, also by a SET clause, or use a sequence
 */
public record RoutineEffects(Access access, Access volatileAccess, boolean usesSessionState) {
  public static final RoutineEffects NONE = new RoutineEffects(Access.NONE, Access.NONE, false);

  public RoutineEffects combine(RoutineEffects other) {
    return new RoutineEffects(
        access.combine(other.access),
        volatileAccess.combine(other.volatileAccess),
        usesSessionState || other.usesSessionState);
  }

  /** Returns false if a call depends only on its arguments and on its caller's snapshot. */
  public boolean dependsOnOrder() {
    return access == Access.EFFECTS || volatileAccess != Access.NONE || usesSessionState;
  }
}
