package io.kindb.sql.execution;

import io.kindb.catalog.Routine;

/**
 * What the functions and triggers of a plan may do.
 *
 * @param needsBlock whether they run statements that write, lock or must see the plan's writes,
 *     which only a transaction block can hold
 * @param ordersRows whether a call may observe or affect the work on another row. Each row is then
 *     filtered, written and returned before the calls of the next, and nothing overlaps a call.
 */
public record RoutineUse(Routine.Access access, boolean needsBlock, boolean ordersRows) {}
