package io.kindb.txn;

import io.kindb.partition.FollowedTerms;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the small reads of one turn to one node, in one call for each of that node's event loops.
 * It never retries: a read without a usable answer goes to the fallback, which finds the leader.
 */
final class ReadBatcher {
  private static final int MAX_KEYS_PER_READ = 64;
  private static final int MAX_READS_PER_BATCH = 256;
  private static final long CALL_TIMEOUT_MILLIS = 100;

  /** After a failed call, reads go alone for this long, so a slow node gets few duplicates. */
  private static final long SUSPENSION_MILLIS = 500;

  private record Batch(List<ReadBatch.Item> items, List<Promise<PartitionResponse>> results) {}

  private final EventLoop loop;
  private final int nodeId;
  private final NodeActivity activity;
  private final FollowedTerms followedTerms;
  private final Function<ReadBatch.Item, Promise<PartitionResponse>> fallback;
  private final Runnable flushTask = this::flush;

  /** By the index of the node's loop. The first answer corrects the number of loops. */
  private @Nullable Batch[] batches = new Batch[1];

  private int loopCount = 1;
  private boolean flushScheduled;
  private boolean suspended;

  ReadBatcher(
      EventLoop loop,
      int nodeId,
      NodeActivity activity,
      FollowedTerms followedTerms,
      Function<ReadBatch.Item, Promise<PartitionResponse>> fallback) {
    this.loop = loop;
    this.nodeId = nodeId;
    this.activity = activity;
    this.followedTerms = followedTerms;
    this.fallback = fallback;
  }

  boolean acceptsRead(PartitionRequest.Read request) {
    // The entries under one key are usually far fewer than the limit.
    boolean small =
        request.limit() <= MAX_KEYS_PER_READ || request instanceof PartitionRequest.ScanEntries;
    return small && !suspended && !activity.silent;
  }

  Promise<PartitionResponse> addRead(int partitionId, PartitionRequest.Read request) {
    if (!flushScheduled) {
      flushScheduled = true;
      batches = batches.length == loopCount ? batches : new Batch[loopCount];
      loop.executeAtEndOfTurn(flushTask);
    }
    int loopIndex = partitionId % batches.length;
    Batch batch = batches[loopIndex];
    if (batch == null) {
      batch = new Batch(new ArrayList<>(4), new ArrayList<>(4));
      batches[loopIndex] = batch;
    }
    var result = new Promise<PartitionResponse>();
    batch.items.add(new ReadBatch.Item(partitionId, followedTerms.getTerm(partitionId), request));
    batch.results.add(result);
    if (batch.items.size() == MAX_READS_PER_BATCH) {
      sendBatch(loopIndex);
    }
    return result;
  }

  private void flush() {
    flushScheduled = false;
    for (int loopIndex = 0; loopIndex < batches.length; loopIndex++) {
      sendBatch(loopIndex);
    }
  }

  private void sendBatch(int loopIndex) {
    Batch batch = batches[loopIndex];
    if (batch != null) {
      batches[loopIndex] = null;
      int shard = batch.items.getFirst().partitionId();
      loop.getMessenger()
          .call(ReadBatch.SERVICE, nodeId, shard, new ReadBatch(batch.items), CALL_TIMEOUT_MILLIS)
          .onComplete((answers, _) -> handleAnswers(batch, answers));
    }
  }

  private void handleAnswers(Batch batch, ReadBatch.@Nullable Answers answers) {
    if (answers != null) {
      activity.recordResponse(loop.getMonotonicMillis());
      loopCount = answers.loopCount();
    } else if (!suspended) {
      suspended = true;
      loop.schedule(SUSPENSION_MILLIS, () -> suspended = false);
    }
    for (int index = 0; index < batch.items.size(); index++) {
      ReadBatch.Item item = batch.items.get(index);
      PartitionResponse response = answers == null ? null : answers.responses().get(index);
      if (response != null && isTermUnchanged(item)) {
        batch.results.get(index).complete(response);
      } else {
        fallback.apply(item).forwardTo(batch.results.get(index));
      }
    }
  }

  /**
   * The answer has raised this node's clock. So a replica that has not voted since then confirms
   * the leader, and passes the read's timestamp on to any successor.
   */
  private boolean isTermUnchanged(ReadBatch.Item item) {
    return item.followedTerm() == 0
        || item.followedTerm() == followedTerms.getTerm(item.partitionId());
  }
}
