package io.kindb.cascade;

import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse.SenderBehind;
import io.kindb.partition.protocol.PartitionResponse.StepResponse;
import io.kindb.partition.protocol.PartitionResponse.StepResults;
import io.kindb.runtime.Network;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends the small requests of one level in one call for each node. On a large cluster, a loop has
 * about one step for each partition, and a call for each would cost more than the step.
 */
final class StepBatcher {
  /** The steps of a sparse level, for each pair of a sending loop and a partition. */
  private static final int MAX_STEPS_PER_PAIR = 8;

  /** A leader responds to a long poll after 2 s. */
  private static final long TIMEOUT_MILLIS = 3_000;

  private static final int MAX_REQUEST_BYTES = 1_024;
  private static final int MAX_REQUEST_COUNT = 256;

  /** Decoding and queueing this many bytes of steps costs about one point read. */
  private static final int BYTES_PER_COST = 64;

  private final PartitionRouter router;
  private final CascadeLevel level;
  private final long maxSparseWidth;
  private final Int2ObjectMap<List<StepOutbox>> openBatchesByNodeId =
      new Int2ObjectOpenHashMap<>(0);

  StepBatcher(Gateway gateway, CascadeLevel level) {
    router = gateway.router();
    this.level = level;
    maxSparseWidth =
        (long) MAX_STEPS_PER_PAIR
            * Math.max(1, gateway.cluster().getMemberIds().size())
            * gateway.loopCount()
            * gateway.getLatestSchema().getPartitionCount();
  }

  /**
   * Returns whether a level of {@code width} steps gains from batches. A denser one fills its
   * requests anyway, and lasts long enough to need the senders' windows: unlike those of the
   * recipients, they shrink when a follower is overloaded.
   */
  boolean isSparse(int width) {
    return width <= maxSparseWidth;
  }

  static boolean acceptsOutbox(StepOutbox outbox) {
    return outbox.steps.getSizeBytes() <= MAX_REQUEST_BYTES;
  }

  void submitOutbox(StepOutbox outbox, WorkPriority priority) {
    int nodeId = router.findRequestBatchNodeId(outbox.partitionId);
    if (nodeId == Network.NO_NODE) {
      retryAfterPing(outbox);
      return;
    }
    List<StepOutbox> openBatch = openBatchesByNodeId.get(nodeId);
    if (openBatch != null && openBatch.size() < MAX_REQUEST_COUNT) {
      openBatch.add(outbox);
      return;
    }
    var batch = new ArrayList<>(List.of(outbox));
    openBatchesByNodeId.put(nodeId, batch);
    router.submitBatch(nodeId, priority, () -> sendBatch(nodeId, batch, priority));
  }

  /** Returns the cost of the transfer. */
  private int sendBatch(int nodeId, List<StepOutbox> batch, WorkPriority priority) {
    openBatchesByNodeId.remove(nodeId, batch);
    int cost = 0;
    for (StepOutbox outbox : batch) {
      cost += 1 + outbox.steps.getSizeBytes() / BYTES_PER_COST;
      sendRequest(nodeId, outbox, priority, /* paced= */ true);
    }
    return cost;
  }

  /** The steps that wait are polled in a further batch, which is not {@code paced}. */
  private void sendRequest(int nodeId, StepOutbox outbox, WorkPriority priority, boolean paced) {
    PartitionRequest.ApplySteps request = level.createRequest(outbox, /* longPoll= */ true, paced);
    long timeoutMillis = TIMEOUT_MILLIS + request.getExtraWaitMillis();
    Consumer<StepOutbox> poller = steps -> sendRequest(nodeId, steps, priority, /* paced= */ false);
    router
        .sendInBatch(nodeId, outbox.partitionId, request, WorkClass.CASCADE, timeoutMillis)
        .onComplete(
            (response, _) ->
                level.guard.runGuarded(
                    () -> {
                      if (response == null) {
                        level.submitRequest(outbox, priority);
                      } else if (response.isEmpty()) {
                        retryAfterPing(outbox);
                      } else if (response.get() instanceof StepResults results) {
                        level.handleResults(outbox, request, results, poller);
                      } else {
                        handleRefusal(nodeId, outbox, priority, request, response.get());
                      }
                    }));
  }

  /**
   * A newer version is used at once, since a series of schema changes could retire it during a
   * pause. A repetition that the recipient would refuse again goes alone, in the sender's window.
   */
  private void handleRefusal(
      int nodeId,
      StepOutbox outbox,
      WorkPriority priority,
      PartitionRequest.ApplySteps request,
      StepResponse refusal) {
    if (refusal instanceof SenderBehind behind
        && behind.minimumVersion() > request.catalogVersion()) {
      level.advanceCatalogVersion(behind);
      sendRequest(nodeId, outbox, priority, request.paced());
    } else {
      level.submitRequest(outbox, priority);
    }
  }

  /** Alone, the requests of a batch would pass the sender's window only a few at a time. */
  private void retryAfterPing(StepOutbox outbox) {
    router
        .awaitLeader(outbox.partitionId, WorkClass.CASCADE)
        .onComplete((_, _) -> level.guard.runGuarded(() -> level.retrySteps(outbox)));
  }
}
