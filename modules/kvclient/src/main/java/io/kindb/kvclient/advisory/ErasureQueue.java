package io.kindb.kvclient.advisory;

import static java.util.Objects.requireNonNull;

import io.kindb.kvclient.advisory.LockBucket.Holder;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * The released holders that one event loop has yet to erase from their buckets. One commit erases
 * all queued holders of a bucket, and is retried until it succeeds.
 *
 * <p>Buckets are divided into shards, each within one partition. A shard has one erasure in
 * progress, and pauses after a failure, so an unavailable partition does not block the others.
 */
final class ErasureQueue {
  /** A further holder stays stored, which is safe: its successor asks this loop about it. */
  static final int MAX_HOLDER_COUNT = 1 << 17;

  static final int MAX_RUNNING_COUNT = 128;

  private static final int MIN_SHARD_COUNT = 32;
  private static final long RETRY_DELAY_MILLIS = 1_000;

  /** Erases holders of one bucket. It is called again later unless it yields true. */
  interface Eraser {
    Promise<Boolean> eraseHolders(List<Holder> holders, boolean hasUnknownCommit);
  }

  private record BatchKey(int bucketIndex, boolean hasUnknownCommit) {}

  /** While it has batches, it is in {@link #readyShards}, running or paused. */
  private record Shard(int index, SequencedMap<BatchKey, List<Holder>> batches) {}

  private final EventLoop loop;
  private final Eraser eraser;
  private final Map<Integer, Shard> shardsByIndex = new HashMap<>();
  private final Queue<Shard> readyShards = new ArrayDeque<>();
  private int holderCount;
  private int runningCount;

  ErasureQueue(EventLoop loop, Eraser eraser) {
    this.loop = loop;
    this.eraser = eraser;
  }

  boolean isEmpty() {
    return holderCount == 0;
  }

  void addHolder(Holder holder, boolean hasUnknownCommit, int partitionCount) {
    if (holderCount == MAX_HOLDER_COUNT) {
      return;
    }
    holderCount++;
    int bucketIndex = LockBucket.computeIndex(holder.key());
    int shardIndex = bucketIndex % (partitionCount * Math.ceilDiv(MIN_SHARD_COUNT, partitionCount));
    Shard shard =
        shardsByIndex.computeIfAbsent(shardIndex, index -> new Shard(index, new LinkedHashMap<>()));
    if (shard.batches.isEmpty()) {
      readyShards.add(shard);
    }
    shard
        .batches
        .computeIfAbsent(new BatchKey(bucketIndex, hasUnknownCommit), _ -> new ArrayList<>(1))
        .add(holder);
    startErasures();
  }

  private void startErasures() {
    while (runningCount < MAX_RUNNING_COUNT && !readyShards.isEmpty()) {
      Shard shard = readyShards.remove();
      Map.Entry<BatchKey, List<Holder>> batch = requireNonNull(shard.batches.firstEntry());
      List<Holder> holders = List.copyOf(batch.getValue());
      runningCount++;
      Promise.start(() -> eraser.eraseHolders(holders, batch.getKey().hasUnknownCommit))
          .onComplete(
              (isErased, _) -> {
                int erasedCount = Boolean.TRUE.equals(isErased) ? holders.size() : 0;
                // A later task bounds the stack if erasures complete synchronously.
                loop.execute(() -> finishErasure(shard, erasedCount));
              });
    }
  }

  private void finishErasure(Shard shard, int erasedCount) {
    runningCount--;
    holderCount -= erasedCount;
    Map.Entry<BatchKey, List<Holder>> batch = requireNonNull(shard.batches.pollFirstEntry());
    batch.getValue().subList(0, erasedCount).clear();
    if (!batch.getValue().isEmpty()) {
      shard.batches.putLast(batch.getKey(), batch.getValue());
    }
    if (shard.batches.isEmpty()) {
      shardsByIndex.remove(shard.index);
    } else if (erasedCount > 0) {
      readyShards.add(shard);
    } else {
      loop.schedule(RETRY_DELAY_MILLIS, () -> resumeShard(shard));
    }
    startErasures();
  }

  private void resumeShard(Shard shard) {
    readyShards.add(shard);
    startErasures();
  }
}
