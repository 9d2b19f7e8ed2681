package io.kindb.partition.leader;

import io.kindb.catalog.Keys;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Removes the index entries that one event loop's deleted rows have left in other partitions. Such
 * entries change no answer (I1), so they are collected in rounds, which puts many in one log entry.
 */
public final class StaleEntryCollector {
  private static final long ROUND_INTERVAL_MILLIS = 300;
  private static final int MAX_ROUND_SIZE = 16_384;

  private final EventLoop loop;
  private final CascadeExecutor executor;
  private final Supplier<List<StaleEntryQueue>> queues;
  private final long maxBacklogCount;
  private long backlogCount;

  /** {@code queues} lists the partitions that the loop leads. */
  public StaleEntryCollector(
      EventLoop loop,
      CascadeExecutor executor,
      Supplier<List<StaleEntryQueue>> queues,
      long maxBacklogCount) {
    this.loop = loop;
    this.executor = executor;
    this.queues = queues;
    this.maxBacklogCount = maxBacklogCount;
    loop.schedule(ROUND_INTERVAL_MILLIS, this::runRound);
  }

  /** Measures the backlog, which a round that waits for an unavailable partition does not. */
  public void handleTick(List<StaleEntryQueue> currentQueues) {
    backlogCount = currentQueues.stream().mapToLong(StaleEntryQueue::getUnremovedCount).sum();
  }

  /** Returns whether further deletes would exceed the memory for stale entries. */
  boolean isFull() {
    return backlogCount > maxBacklogCount;
  }

  private void runRound() {
    List<StaleEntryQueue> pendingQueues =
        queues.get().stream().filter(queue -> queue.getUnremovedCount() > 0).toList();
    var keysByPartitionId = new TreeMap<Integer, List<byte[]>>();
    int[] counts = new int[pendingQueues.size()];
    for (int index = 0; index < counts.length; index++) {
      List<byte[]> entryKeys =
          pendingQueues.get(index).peekEntries(Math.ceilDiv(MAX_ROUND_SIZE, counts.length));
      counts[index] = entryKeys.size();
      entryKeys.forEach(
          key ->
              keysByPartitionId
                  .computeIfAbsent(Keys.getPartitionId(key), _ -> new ArrayList<>())
                  .add(key));
    }
    var removals = new ArrayList<Promise<Unit>>();
    keysByPartitionId.forEach(
        (partitionId, keys) -> removals.add(executor.removeEntries(partitionId, keys)));
    Promise.all(removals)
        .onComplete(
            (_, failure) -> {
              boolean busy = false;
              for (int index = 0; failure == null && index < counts.length; index++) {
                pendingQueues.get(index).markRemoved(counts[index]);
                busy |=
                    pendingQueues.get(index).getUnremovedCount() >= MAX_ROUND_SIZE / counts.length;
              }
              loop.schedule(busy ? 0 : ROUND_INTERVAL_MILLIS, this::runRound);
            });
  }
}
