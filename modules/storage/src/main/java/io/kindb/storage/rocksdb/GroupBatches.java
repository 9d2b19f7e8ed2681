package io.kindb.storage.rocksdb;

import io.kindb.storage.Storage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/**
 * A session's unsubmitted writes, in one batch for each group.
 *
 * <p>An insert into the memtable costs mostly cache misses. A group's keys are adjacent there, so
 * the inserts of one batch share their misses. A batch is therefore held until it is large, the
 * memory limit is reached, or a read may depend on it, which never happens on a follower. See
 * journal/design/storage.md.
 */
final class GroupBatches implements AutoCloseable {
  // These bound the time for which a read or a checkpoint can wait for one batch.
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int MAX_BATCH_RECORD_COUNT = 512;

  /** A batch copies a value up to three times on the heap. */
  private static final int MIN_UNBATCHED_VALUE_BYTES = 1 << 20;

  private final MemtableWriter memtableWriter;
  private final long maxMemoryBytes;

  /** Oldest first. */
  private final Int2ObjectLinkedOpenHashMap<PendingBatch> batchesByGroupId =
      new Int2ObjectLinkedOpenHashMap<>();

  private final BatchWriter writer;
  private long memoryBytes;

  GroupBatches(MemtableWriter memtableWriter, BatchWriter writer, long maxMemoryBytes) {
    this.memtableWriter = memtableWriter;
    this.maxMemoryBytes = maxMemoryBytes;
    this.writer = writer;
  }

  void addPut(byte[] key, byte[] value) {
    if (value.length >= MIN_UNBATCHED_VALUE_BYTES) {
      submitGroup(Storage.getGroupId(key));
      memtableWriter.writePair(key, value);
      return;
    }
    PendingBatch batch = getBatch(key);
    finishWrite(key, batch, batch.addPut(key, value));
  }

  void addDelete(byte[] key) {
    PendingBatch batch = getBatch(key);
    finishWrite(key, batch, batch.addDelete(key));
  }

  /** Writes at once: RocksDB crashes if a hinted batch contains a range deletion. */
  void deleteRange(byte[] startKey, byte[] endKey) {
    submitRange(startKey, endKey);
    memtableWriter.deleteRange(startKey, endKey);
  }

  /** Submits the writes that {@link PendingBatch#mayAffectPrefix} reports. */
  void submitPrefix(byte[] key, int length) {
    int groupId = Storage.getGroupId(key);
    PendingBatch batch = batchesByGroupId.get(groupId);
    if (batch != null && batch.mayAffectPrefix(key, length)) {
      submitGroup(groupId);
    }
    PendingBatch queued = writer.findQueuedBatch(groupId);
    if (queued != null && queued.mayAffectPrefix(key, length)) {
      writer.finishGroup(groupId);
    }
  }

  /** Submits the writes that may lie in {@code [startKey, endKey)}. */
  void submitRange(byte[] startKey, byte[] endKey) {
    int lastGroupId = Storage.getGroupId(endKey);
    for (int groupId = Storage.getGroupId(startKey); groupId <= lastGroupId; groupId++) {
      submitGroup(groupId);
    }
  }

  void submitGroup(int groupId) {
    if (batchesByGroupId.containsKey(groupId)) {
      writer.writeBatch(groupId, removeBatch(groupId));
    } else {
      writer.finishGroup(groupId);
    }
  }

  void submitAll() {
    writer.finishAll();
    while (!batchesByGroupId.isEmpty()) {
      submitGroup(batchesByGroupId.firstIntKey());
    }
  }

  @Override
  public void close() {
    writer.close();
  }

  private PendingBatch getBatch(byte[] key) {
    int groupId = Storage.getGroupId(key);
    PendingBatch batch = batchesByGroupId.get(groupId);
    if (batch == null) {
      batch = new PendingBatch();
      batchesByGroupId.put(groupId, batch);
      memoryBytes += batch.getMemoryBytes();
    }
    return batch;
  }

  private PendingBatch removeBatch(int groupId) {
    PendingBatch batch = batchesByGroupId.remove(groupId);
    memoryBytes -= batch.getMemoryBytes();
    return batch;
  }

  private void enqueueGroup(int groupId) {
    writer.enqueueBatch(groupId, removeBatch(groupId));
  }

  private void finishWrite(byte[] key, PendingBatch batch, int addedBytes) {
    memoryBytes += addedBytes;
    if (batch.getSizeBytes() >= MAX_BATCH_BYTES
        || batch.getRecordCount() >= MAX_BATCH_RECORD_COUNT) {
      enqueueGroup(Storage.getGroupId(key));
    }
    while (memoryBytes > maxMemoryBytes) {
      enqueueGroup(batchesByGroupId.firstIntKey());
    }
  }
}
