package io.kindb.partition.state;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageSession;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tombstones of one partition that are in storage instead of the heap. Each is stored under its
 * row's key, and in one batch of a queue of its cascade.
 *
 * <pre>
 * row:   partitionId(2) ROW_RELATION_ID(4) rowKey
 * batch: partitionId(2) BATCH_RELATION_ID(4) cascadeId(16) stepsDone(2) batchNumber(8)
 * </pre>
 */
public final class SpillStore {
  private static final int FORMAT_VERSION = 4;

  /** The value of both kinds of key. */
  record Batch(List<Tombstone> tombstones) {}

  // The relation ids of the catalog are positive.
  private static final int ROW_RELATION_ID = -3;
  private static final int BATCH_RELATION_ID = -2;

  private static final Codec<Batch> BATCH_CODEC = RecordCodec.create(Batch.class);

  /** Fixed, so that all replicas store the same bytes. */
  private static final ClusterVersion FORMAT = ClusterVersion.createFixed(FORMAT_VERSION);

  private final int partitionId;
  private final StorageSession storage;
  private final Map<TransactionId, SpilledCascade> cascadesById = new LinkedHashMap<>();

  SpillStore(int partitionId, StorageSession storage, List<SpilledCascade> cascades) {
    this.partitionId = partitionId;
    this.storage = storage;
    cascades.forEach(this::putCascade);
  }

  public Collection<SpilledCascade> getCascades() {
    return cascadesById.values();
  }

  public @Nullable SpilledCascade findCascade(TransactionId cascadeId) {
    return cascadesById.get(cascadeId);
  }

  /** Returns the tombstones of a batch, or none if {@code reader} has a miss. */
  public List<Tombstone> readBatch(
      StorageReader reader, TransactionId cascadeId, boolean stepsDone, long batchNumber) {
    byte[] value = reader.get(createBatchKey(cascadeId, stepsDone, batchNumber));
    return value == null ? List.of() : decodeBatch(value);
  }

  @Nullable Tombstone findTombstone(byte[] rowKey) {
    byte[] value = cascadesById.isEmpty() ? null : storage.get(createRowKey(rowKey));
    return value == null ? null : decodeTombstone(value);
  }

  /** Returns the prefix of the results of {@link #createRowKey}. */
  public static byte[] createRowPrefix(int partitionId) {
    return Keys.createRelationPrefix(partitionId, ROW_RELATION_ID);
  }

  /** Returns the key under which the tombstone of {@code rowKey} is stored. */
  public static byte[] createRowKey(byte[] rowKey) {
    return Keys.createRowKey(Keys.getPartitionId(rowKey), ROW_RELATION_ID, rowKey);
  }

  public static byte[] encodeTombstone(Tombstone tombstone) {
    return encodeBatch(List.of(tombstone));
  }

  public static Tombstone decodeTombstone(byte[] value) {
    return decodeBatch(value).getFirst();
  }

  void applySpill(Effect.SpillTombstones spill) {
    Tombstone first = spill.tombstones().getFirst();
    SpilledCascade cascade =
        cascadesById.computeIfAbsent(first.cascadeId(), _ -> SpilledCascade.createEmpty(first));
    SpilledCascade.BatchQueue queue = cascade.getQueue(spill.stepsDone());
    for (Tombstone tombstone : spill.tombstones()) {
      storage.put(createRowKey(tombstone.rowKey()), encodeTombstone(tombstone));
    }
    storage.put(
        createBatchKey(first.cascadeId(), spill.stepsDone(), queue.end()),
        encodeBatch(spill.tombstones()));
    var longerQueue = new SpilledCascade.BatchQueue(queue.start(), queue.end() + 1);
    putCascade(cascade.mergeBatch(spill).withQueue(spill.stepsDone(), longerQueue));
  }

  void applyDequeue(Effect.DequeueTombstones dequeue) {
    SpilledCascade cascade = requireNonNull(cascadesById.get(dequeue.cascadeId()));
    SpilledCascade.BatchQueue queue = cascade.getQueue(dequeue.stepsDone());
    checkInvariant(
        queue.start() < dequeue.endNumber() && dequeue.endNumber() <= queue.end(),
        "partitionId=%d dequeues up to endNumber=%d from queue=%s",
        partitionId,
        dequeue.endNumber(),
        queue);
    dequeue.removedRowKeys().forEach(rowKey -> storage.delete(createRowKey(rowKey)));
    for (long number = queue.start(); number < dequeue.endNumber(); number++) {
      storage.delete(createBatchKey(dequeue.cascadeId(), dequeue.stepsDone(), number));
    }
    var shorterQueue = new SpilledCascade.BatchQueue(dequeue.endNumber(), queue.end());
    putCascade(cascade.withQueue(dequeue.stepsDone(), shorterQueue));
  }

  void forgetIfEmpty(TransactionId cascadeId) {
    cascadesById.computeIfPresent(cascadeId, (_, cascade) -> cascade.isEmpty() ? null : cascade);
  }

  private void putCascade(SpilledCascade cascade) {
    cascadesById.put(cascade.address().id(), cascade);
  }

  private byte[] createBatchKey(TransactionId cascadeId, boolean stepsDone, long batchNumber) {
    var writer = new ByteWriter();
    writer.writeLong(cascadeId.timestamp());
    writer.writeLong(cascadeId.origin());
    writer.writeShort(stepsDone ? 1 : 0);
    writer.writeLong(batchNumber);
    return Keys.createRowKey(partitionId, BATCH_RELATION_ID, writer.toByteArray());
  }

  private static byte[] encodeBatch(List<Tombstone> tombstones) {
    return FORMAT.encode(BATCH_CODEC, new Batch(tombstones));
  }

  private static List<Tombstone> decodeBatch(byte[] value) {
    return FORMAT.decode(BATCH_CODEC, value, "spilled tombstones").tombstones;
  }
}
