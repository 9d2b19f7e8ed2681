package io.kindb.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * The changes of one sequence.
 *
 * @param options null in each component that keeps its value or, for a bound, gets its default
 * @param restartValue null if the sequence restarts at its start, or not at all
 */
public record SequenceChange(
    SequenceOptions options,
    boolean resetsMinimum,
    boolean resetsMaximum,
    boolean restarts,
    @Nullable Long restartValue) {}
