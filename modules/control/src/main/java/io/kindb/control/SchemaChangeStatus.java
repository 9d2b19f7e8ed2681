package io.kindb.control;

import org.jspecify.annotations.Nullable;

/**
 * One schema-change job.
 *
 * @param state {@code running}, {@code backfilling}, {@code validating}, {@code staged} (waiting
 *     for its transaction block), {@code rolling back}, {@code succeeded} or {@code failed}
 * @param progress from 0 to 1
 */
public record SchemaChangeStatus(
    long jobId, String statement, String state, double progress, @Nullable String error) {}
