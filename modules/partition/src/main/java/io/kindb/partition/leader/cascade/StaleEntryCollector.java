package io.kindb.partition.leader.cascade;

import io.kindb.catalog.Keys;
import io.kindb.runtime.Bytes;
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
  /** One partition's part of a round. */
  private record Batch(StaleEntryQueue queue, List<byte[]> elements) {}

  private static final long ROUND_INTERVAL_MILLIS = 300;
  private static final int MAX_URGENT_KEY_COUNT = 1_024;
  private static final int MAX_ROUND_BYTES = 3 << 19;

  /**
   * The backlog is part of each checkpoint, so a wide cascade adds no more than keeps rounds full.
   */
  private static final int MAX_WIDE_CASCADE_BACKLOG_BYTES = 3 * MAX_ROUND_BYTES;

  /**
   * A round that takes longer is waiting for an unavailable partition, which a cascade may not
   * need.
   */
  private static final long STALLED_ROUND_MILLIS = 2_000;

  private final EventLoop loop;
  private final CascadeExecutor executor;
  private final Supplier<List<StaleEntryQueue>> queues;
  private List<byte[]> urgentKeys = new ArrayList<>();
  private boolean isRemovingUrgentKeys;
  private long backlogBytes;
  private long maxBacklogBytes;
  private long lastProgressMillis;

  /** {@code queues} lists the partitions that the loop leads. */
  public StaleEntryCollector(
      EventLoop loop, CascadeExecutor executor, Supplier<List<StaleEntryQueue>> queues) {
    this.loop = loop;
    this.executor = executor;
    this.queues = queues;
    loop.schedule(ROUND_INTERVAL_MILLIS, this::runRound);
  }

  /** Measures the backlog, which a round that waits for an unavailable partition does not. */
  public void handleTick(long limitBytes) {
    maxBacklogBytes = limitBytes;
    backlogBytes = queues.get().stream().mapToLong(StaleEntryQueue::getUnremovedBytes).sum();
  }

  /** Counts the elements that a leader has queued since the last tick. */
  public void addBacklogBytes(long byteCount) {
    backlogBytes += byteCount;
  }

  /** Returns whether further deletes would exceed the memory for stale entries. */
  public boolean isFull() {
    return backlogBytes > maxBacklogBytes;
  }

  /** Returns whether the steps of a wide cascade level should wait for the running rounds. */
  public boolean isBehind() {
    return isFull()
        || (backlogBytes > MAX_WIDE_CASCADE_BACKLOG_BYTES
            && loop.getMonotonicMillis() - lastProgressMillis < STALLED_ROUND_MILLIS);
  }

  /**
   * Removes an entry of an ordered index ahead of its round. Its readers all begin at the same few
   * entries, as in a job queue, and each would read the rows of the stale ones.
   */
  public void removeUrgently(byte[] entryKey) {
    if (urgentKeys.size() < MAX_URGENT_KEY_COUNT && entryKey.length <= Keys.MAX_SHORT_KEY_LENGTH) {
      urgentKeys.add(entryKey);
    }
    if (!isRemovingUrgentKeys) {
      isRemovingUrgentKeys = true;
      loop.execute(this::removeUrgentKeys);
    }
  }

  private void removeUrgentKeys() {
    List<byte[]> keys = urgentKeys;
    urgentKeys = new ArrayList<>();
    isRemovingUrgentKeys = !keys.isEmpty();
    if (isRemovingUrgentKeys) {
      removeEntries(List.of(keys))
          .reportDefect(loop, "the removal of stale entries")
          .onComplete((_, _) -> loop.execute(this::removeUrgentKeys));
    }
  }

  private void runRound() {
    List<StaleEntryQueue> pendingQueues =
        queues.get().stream().filter(queue -> queue.getUnremovedBytes() > 0).toList();
    int batchBytes = Math.ceilDiv(MAX_ROUND_BYTES, Math.max(1, pendingQueues.size()));
    List<Batch> batches =
        pendingQueues.stream()
            .map(queue -> new Batch(queue, queue.peekElements(batchBytes)))
            .toList();
    Promise.all(batches.stream().map(batch -> batch.queue.readEntryKeys(batch.elements)).toList())
        .then(this::removeEntries)
        .reportDefect(loop, "the removal of stale entries")
        .onComplete(
            (_, failure) -> {
              boolean busy = false;
              if (failure == null) {
                lastProgressMillis = loop.getMonotonicMillis();
                batches.forEach(batch -> batch.queue.markRemoved(batch.elements));
                busy = pendingQueues.stream().anyMatch(queue -> queue.exceedsBytes(batchBytes));
              }
              loop.schedule(busy ? 0 : ROUND_INTERVAL_MILLIS, this::runRound);
            });
  }

  private Promise<List<Unit>> removeEntries(List<List<byte[]>> entryKeyLists) {
    var keysByPartitionId = new TreeMap<Integer, List<byte[]>>();
    for (List<byte[]> entryKeys : entryKeyLists) {
      for (byte[] key : entryKeys) {
        keysByPartitionId
            .computeIfAbsent(Keys.getPartitionId(key), _ -> new ArrayList<>())
            .add(key);
      }
    }
    var removals = new ArrayList<Promise<Unit>>();
    // Storage is faster with keys in order, and a GIN index has many for each page.
    keysByPartitionId.values().forEach(keys -> keys.sort(Bytes.ORDER));
    keysByPartitionId.forEach(
        (partitionId, keys) -> removals.add(executor.removeEntries(partitionId, keys)));
    return Promise.all(removals);
  }
}
