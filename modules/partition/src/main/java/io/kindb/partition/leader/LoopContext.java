package io.kindb.partition.leader;

import io.kindb.catalog.SchemaRegistry;
import io.kindb.partition.read.HistoryBudget;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;

/**
 * What every request handler of one event loop's partitions needs.
 *
 * @param catalogRefresher asks the node to fetch the given catalog version
 */
public record LoopContext(
    EventLoop loop,
    NodeRuntime runtime,
    SchemaRegistry schemas,
    LongConsumer catalogRefresher,
    HistoryBudget historyBudget,
    ClockHistory clockHistory,
    LeaderListener leaderListener,
    LongAdder fenceRefusalCount) {
  LoopContext withLoop(EventLoop newLoop) {
    return new LoopContext(
        newLoop,
        runtime,
        schemas,
        catalogRefresher,
        historyBudget,
        clockHistory,
        leaderListener,
        fenceRefusalCount);
  }
}
