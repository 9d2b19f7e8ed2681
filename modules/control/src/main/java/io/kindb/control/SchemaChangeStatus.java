package io.kindb.control;

import org.jspecify.annotations.Nullable;

/**
 * One schema-change job, or a statement whose job has not started.
 *
 * @param jobId 0 in the state {@code waiting}
 * @param state {@code waiting}, {@code running}, {@code backfilling}, {@code validating}, {@code
 *     staged} (waiting for its transaction block), {@code rolling back}, {@code succeeded} or
 *     {@code failed}
 * @param progress from 0 to 1
 * @param waitingFor a cascade, transaction or partition that delays it
 */
public record SchemaChangeStatus(
    long jobId,
    String statement,
    String state,
    double progress,
    @Nullable String error,
    @Nullable String waitingFor) {}
