/**
 * Executes plans asynchronously, a batch of rows at a time.
 *
 * <p>A plan is an immutable tree of {@link io.kindb.sql.execution.Operator}s that any number of
 * statements can run at once. Opening it yields a {@link io.kindb.sql.execution.RowSource}, from
 * which the consumer pulls, so a slow client slows the scan and memory stays bounded. Operators
 * that must hold rows reserve memory for them, and fail with 54000 at the limit. Every source
 * counts its rows, so that long work yields to the event loop and notices cancellation.
 *
 * <p>A row is an array that is never modified once it has been emitted. It may be longer than the
 * columns that its consumer reads.
 */
package io.kindb.sql.execution;
