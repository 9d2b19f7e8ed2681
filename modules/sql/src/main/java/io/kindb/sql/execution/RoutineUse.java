package io.kindb.sql.execution;

import io.kindb.catalog.Routine;

/**
 * What the functions and triggers of a plan may do.
 *
 * @param needsBlock whether they run statements with snapshots of their own, which only a
 *     transaction block can hold
 */
public record RoutineUse(Routine.Access access, boolean needsBlock) {}
