package io.kindb.partition.leader.cascade;

import io.kindb.partition.leader.lock.CascadeLockWaits;

/** What the cascades of one event loop's partitions share. */
public record CascadeContext(
    CascadeExecutor executor,
    CascadeThresholds thresholds,
    CascadeLockWaits lockWaits,
    DeleteBudget deleteBudget,
    TombstoneBudget tombstoneBudget,
    PacedStepBudget pacedStepBudget,
    StaleEntryCollector staleEntryCollector) {}
