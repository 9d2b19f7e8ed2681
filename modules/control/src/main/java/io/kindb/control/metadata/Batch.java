package io.kindb.control.metadata;

import io.kindb.control.plan.CatalogDelta;
import io.kindb.control.plan.RolloutStep;
import java.util.List;

/**
 * The steps that one statement of a transaction block adds to the block's job.
 *
 * @param rollback the versions that reverse the block before the first of {@code steps}
 * @param commitSteps see {@link OpenBlock#commitSteps}; empty unless the statement is COMMIT
 * @param sequenceIds new sequences, whose counters are reclaimed unless they become public
 */
public record Batch(
    int number,
    List<CatalogDelta> rollback,
    List<RolloutStep> steps,
    List<RolloutStep> commitSteps,
    List<Integer> sequenceIds) {}
