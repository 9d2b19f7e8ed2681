package io.kindb.integrity.cascade;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Gateway;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes entries whose rows no longer hold them. No client waits for this, so removals are
 * collected for a moment and sent as one request per partition.
 */
final class EntryRemover {
  private static final long LINGER_MILLIS = 5;
  private static final int MAX_BATCH_SIZE = 256;

  private record Batch(int partitionId, List<byte[]> entryKeys, Promise<Unit> removed) {}

  private final Gateway gateway;
  private Map<Integer, Batch> batchesByPartitionId = new LinkedHashMap<>();
  private boolean flushScheduled;

  EntryRemover(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Completes when the removal is durable. It is retried until then. */
  Promise<Unit> removeEntry(byte[] entryKey) {
    Batch batch =
        batchesByPartitionId.computeIfAbsent(
            Keys.getPartitionId(entryKey),
            partitionId -> new Batch(partitionId, new ArrayList<>(2), new Promise<>()));
    batch.entryKeys.add(entryKey);
    if (batch.entryKeys.size() == MAX_BATCH_SIZE) {
      batchesByPartitionId.remove(batch.partitionId);
      sendBatch(batch);
    } else if (!flushScheduled) {
      flushScheduled = true;
      gateway.loop().schedule(LINGER_MILLIS, this::flushBatches);
    }
    return batch.removed;
  }

  private void flushBatches() {
    flushScheduled = false;
    Collection<Batch> batches = batchesByPartitionId.values();
    batchesByPartitionId = new LinkedHashMap<>();
    batches.forEach(this::sendBatch);
  }

  private void sendBatch(Batch batch) {
    gateway
        .router()
        .send(batch.partitionId, new PartitionRequest.RemoveEntries(batch.entryKeys))
        .onComplete(
            (_, failure) -> {
              if (failure == null) {
                batch.removed.complete(Unit.VALUE);
              } else {
                sendBatch(batch);
              }
            });
  }
}
