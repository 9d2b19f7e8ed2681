package io.kindb.cascade;

import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.runtime.Network;
import io.kindb.runtime.WorkPriority;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Groups the small requests of one level by the node of their partition. On a large cluster, a loop
 * has about one step for each partition, and a call for each would cost more than the step.
 */
final class StepBatcher {
  /** Sends the steps of {@code outbox} with {@link PartitionRouter#sendInBatch}. */
  interface Sender {
    void sendInBatch(int nodeId, StepOutbox outbox, WorkPriority priority);
  }

  /** The steps of a sparse level, for each pair of a sending loop and a partition. */
  private static final int MAX_STEPS_PER_PAIR = 8;

  private static final int MAX_REQUEST_BYTES = 1_024;
  private static final int MAX_REQUEST_COUNT = 256;

  /** Decoding and queueing this many bytes of steps costs about one point read. */
  private static final int BYTES_PER_COST = 64;

  private final PartitionRouter router;
  private final Sender sender;
  private final long maxSparseWidth;
  private final Int2ObjectMap<List<StepOutbox>> openBatchesByNodeId =
      new Int2ObjectOpenHashMap<>(0);

  StepBatcher(Gateway gateway, Sender sender) {
    router = gateway.router();
    this.sender = sender;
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

  /** Returns false if the partition of {@code outbox} has no presumed leader. */
  boolean trySubmitOutbox(StepOutbox outbox, WorkPriority priority) {
    int nodeId = router.findRequestBatchNodeId(outbox.partitionId);
    if (nodeId == Network.NO_NODE) {
      return false;
    }
    List<StepOutbox> openBatch = openBatchesByNodeId.get(nodeId);
    if (openBatch != null && openBatch.size() < MAX_REQUEST_COUNT) {
      openBatch.add(outbox);
      return true;
    }
    var batch = new ArrayList<>(List.of(outbox));
    openBatchesByNodeId.put(nodeId, batch);
    router.submitBatch(nodeId, priority, () -> sendBatch(nodeId, batch, priority));
    return true;
  }

  /** Returns the cost of the transfer. */
  private int sendBatch(int nodeId, List<StepOutbox> batch, WorkPriority priority) {
    openBatchesByNodeId.remove(nodeId, batch);
    int cost = 0;
    for (StepOutbox outbox : batch) {
      cost += 1 + outbox.steps.getSizeBytes() / BYTES_PER_COST;
      sender.sendInBatch(nodeId, outbox, priority);
    }
    return cost;
  }
}
