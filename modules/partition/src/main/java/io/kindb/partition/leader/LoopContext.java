package io.kindb.partition.leader;

import io.kindb.catalog.SchemaRegistry;
import io.kindb.partition.read.HistoryBudget;
import io.kindb.partition.read.PinRegistry;
import io.kindb.partition.read.ReadAdmission;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;

/**
 * What the partitions of one event loop share.
 *
 * @param catalogRefresher asks the node to fetch the given catalog version
 */
public record LoopContext(
    EventLoop loop,
    NodeRuntime runtime,
    SchemaRegistry schemas,
    LongConsumer catalogRefresher,
    TransactionResolver resolver,
    CascadeExecutor cascadeExecutor,
    CascadeThresholds thresholds,
    HistoryBudget historyBudget,
    PreparedBudget preparedBudget,
    PinRegistry pins,
    ReadAdmission readAdmission,
    ClockHistory clockHistory,
    DescendantCounter descendantCounter,
    CascadeLockWaits cascadeLockWaits,
    DeleteBudget deleteBudget,
    TombstoneBudget tombstoneBudget,
    StaleEntryCollector staleEntryCollector,
    OutcomeHorizon outcomeHorizon,
    LongAdder fenceRefusalCount) {
  LoopContext withLoop(EventLoop newLoop) {
    return new LoopContext(
        newLoop,
        runtime,
        schemas,
        catalogRefresher,
        resolver,
        cascadeExecutor,
        thresholds,
        historyBudget,
        preparedBudget,
        pins,
        readAdmission,
        clockHistory,
        descendantCounter,
        cascadeLockWaits,
        deleteBudget,
        tombstoneBudget,
        staleEntryCollector,
        outcomeHorizon,
        fenceRefusalCount);
  }
}
