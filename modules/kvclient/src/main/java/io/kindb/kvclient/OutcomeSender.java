package io.kindb.kvclient;

import io.kindb.partition.protocol.OutcomeBatch;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Delivers the outcomes of one event loop's commits. Those that are deferrable go in one {@link
 * OutcomeBatch} for each node and turn. One without a receipt is repeated as an ordinary request.
 */
final class OutcomeSender {
  /**
   * With the repetition, it stays within the 5 s after which leaders deliver outcomes themselves.
   */
  private static final long RECEIPT_TIMEOUT_MILLIS = 3_000;

  private static final class Batch {
    final List<PartitionRequest.Envelope> envelopes = new ArrayList<>(2);
    final Promise<Unit> durable = new Promise<>();
    long deadlineMillis;
  }

  private final EventLoop loop;
  private final NodeRuntime runtime;
  private final PartitionRouter router;
  private final Int2ObjectMap<Batch> openBatchesByNodeId = new Int2ObjectLinkedOpenHashMap<>();

  /** The oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Batch> sentBatchesByNumber =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Starts at random, so that a receipt for an earlier run of this loop matches no batch. */
  private long lastBatchNumber;

  private boolean isTimeoutScheduled;

  OutcomeSender(EventLoop loop, NodeRuntime runtime, PartitionRouter router) {
    this.loop = loop;
    this.runtime = runtime;
    this.router = router;
    loop.getMessenger()
        .subscribe(OutcomeBatch.Receipt.TOPIC, (_, _, receipt) -> handleReceipt(receipt));
  }

  /** Completes when the outcome is durable in the partition, or fails if that is unreachable. */
  Promise<Unit> sendOutcome(int partitionId, PartitionRequest.Resolve outcome) {
    int nodeId = outcome.isDeferrable() ? findBatchNodeId(partitionId) : Network.NO_NODE;
    if (nodeId == Network.NO_NODE) {
      return router.send(partitionId, outcome).map(_ -> Unit.VALUE);
    }
    if (openBatchesByNodeId.isEmpty()) {
      loop.executeAtEndOfIteration(this::sendBatches);
    }
    Batch batch = openBatchesByNodeId.computeIfAbsent(nodeId, _ -> new Batch());
    batch.envelopes.add(new PartitionRequest.Envelope(partitionId, outcome));
    return batch.durable;
  }

  /** A call to this node costs no frame, and only calls take a detour around a failed link. */
  private int findBatchNodeId(int partitionId) {
    int nodeId = router.findRequestBatchNodeId(partitionId);
    return runtime.getClusterVersion().isActive(ClusterFeature.OUTCOME_BATCHES)
            && nodeId != runtime.getNetwork().getLocalNodeId()
            && !loop.getMessenger().hasDetour(nodeId)
        ? nodeId
        : Network.NO_NODE;
  }

  private void sendBatches() {
    if (lastBatchNumber == 0) {
      lastBatchNumber = loop.getRandom().nextLong();
    }
    long deadlineMillis = loop.getMonotonicMillis() + RECEIPT_TIMEOUT_MILLIS;
    for (Int2ObjectMap.Entry<Batch> entry : openBatchesByNodeId.int2ObjectEntrySet()) {
      Batch batch = entry.getValue();
      batch.deadlineMillis = deadlineMillis;
      sentBatchesByNumber.put(++lastBatchNumber, batch);
      loop.getMessenger()
          .send(
              OutcomeBatch.TOPIC,
              entry.getIntKey(),
              loop.getIndex(),
              new OutcomeBatch(lastBatchNumber, batch.envelopes));
    }
    openBatchesByNodeId.clear();
    scheduleTimeout();
  }

  private void handleReceipt(OutcomeBatch.Receipt receipt) {
    for (long number : receipt.batchNumbers()) {
      Batch batch = sentBatchesByNumber.remove(number);
      if (batch != null) {
        batch.durable.complete(Unit.VALUE);
      }
    }
  }

  private void scheduleTimeout() {
    if (!isTimeoutScheduled && !sentBatchesByNumber.isEmpty()) {
      isTimeoutScheduled = true;
      loop.schedule(
          Math.max(0, getOldestBatch().deadlineMillis - loop.getMonotonicMillis()),
          this::repeatOverdueBatches);
    }
  }

  private void repeatOverdueBatches() {
    isTimeoutScheduled = false;
    while (!sentBatchesByNumber.isEmpty()
        && getOldestBatch().deadlineMillis <= loop.getMonotonicMillis()) {
      Batch batch = sentBatchesByNumber.removeFirst();
      Parallel.forEach(
              batch.envelopes,
              batch.envelopes.size(),
              envelope ->
                  router.send(envelope.partitionId(), envelope.request()).map(_ -> Unit.VALUE))
          .forwardTo(batch.durable);
    }
    scheduleTimeout();
  }

  private Batch getOldestBatch() {
    return sentBatchesByNumber.get(sentBatchesByNumber.firstLongKey());
  }
}
