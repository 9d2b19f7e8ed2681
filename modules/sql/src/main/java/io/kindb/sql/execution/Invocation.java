package io.kindb.sql.execution;

import io.kindb.transaction.Cancellation;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.RowAccess;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a statement, as its session presents it.
 *
 * @param backfill null unless the statement is an UPDATE that is a column backfill
 * @param copyInput null in a function
 * @param routines null if the plan uses none
 * @param parameters a value for each parameter of the plan
 */
public record Invocation(
    SessionContext session,
    RowAccess rows,
    @Nullable ColumnBackfill backfill,
    @Nullable Object[] parameters,
    Cancellation cancellation,
    @Nullable CopyInput copyInput,
    @Nullable RoutineRunner routines) {}
