package io.kindb.storage.rocksdb;

import io.kindb.storage.Storage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A session's unsubmitted writes, in one batch for each group.
 *
 * <p>An insert into the memtable costs mostly cache misses. A group's keys are adjacent there, so
 * the inserts of one batch share their misses. A batch is therefore held until it is large, the
 * memory limit is reached, or a read may depend on it, which never happens on a follower. See
 * journal/design/storage.md.
 */
final class GroupBatches implements AutoCloseable {
  // These bound the time for which one batch occupies the event loop.
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int MAX_BATCH_RECORD_COUNT = 512;

  private static final int MIN_HINTED_BATCH_BYTES = 4 << 10;

  /** A batch copies a value up to three times on the heap. */
  private static final int MIN_UNBATCHED_VALUE_BYTES = 1 << 20;

  private final RocksDB database;
  private final long maxMemoryBytes;

  /** Oldest first. */
  private final Int2ObjectLinkedOpenHashMap<PendingBatch> batchesByGroupId =
      new Int2ObjectLinkedOpenHashMap<>();

  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  /** The hint halves the cost of a large batch whose keys are in order. */
  private final WriteOptions hintedWriteOptions =
      new WriteOptions().setDisableWAL(true).setMemtableInsertHintPerBatch(true);

  private PendingBatch reusableBatch = new PendingBatch();
  private long memoryBytes;

  GroupBatches(RocksDB database, long maxMemoryBytes) {
    this.database = database;
    this.maxMemoryBytes = maxMemoryBytes;
  }

  void addPut(byte[] key, byte[] value) {
    if (value.length >= MIN_UNBATCHED_VALUE_BYTES) {
      writeUnbatchedValue(key, value);
      return;
    }
    PendingBatch batch = getBatch(key);
    finishWrite(key, batch, batch.addPut(key, value));
  }

  void addDelete(byte[] key) {
    PendingBatch batch = getBatch(key);
    finishWrite(key, batch, batch.addDelete(key));
  }

  /** Submits the writes of {@code writes} from a reused buffer, while they are in the CPU cache. */
  void writeAtOnce(int groupId, Runnable writes) {
    submitGroup(groupId);
    addBatch(groupId, reusableBatch);
    writes.run();
    submitGroup(groupId);
    if (reusableBatch.getSizeBytes() > 2 * MAX_BATCH_BYTES) {
      reusableBatch = new PendingBatch();
    } else {
      reusableBatch.clear();
    }
  }

  /** Writes at once: RocksDB crashes if a hinted batch contains a range deletion. */
  void deleteRange(byte[] startKey, byte[] endKey) {
    submitRange(startKey, endKey);
    try {
      database.deleteRange(writeOptions, startKey, endKey);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  /** Submits the writes that {@link PendingBatch#mayAffectPrefix} reports. */
  void submitPrefix(byte[] key, int length) {
    int groupId = Storage.getGroupId(key);
    PendingBatch batch = batchesByGroupId.get(groupId);
    if (batch != null && batch.mayAffectPrefix(key, length)) {
      submitGroup(groupId);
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
    PendingBatch batch = batchesByGroupId.remove(groupId);
    if (batch == null) {
      return;
    }
    memoryBytes -= PendingBatch.OVERHEAD_BYTES + batch.getSizeBytes();
    boolean hinted = batch.getSizeBytes() >= MIN_HINTED_BATCH_BYTES;
    try (var nativeBatch = new WriteBatch(batch.serialize())) {
      database.write(hinted ? hintedWriteOptions : writeOptions, nativeBatch);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  void submitAll() {
    while (!batchesByGroupId.isEmpty()) {
      submitGroup(batchesByGroupId.firstIntKey());
    }
  }

  @Override
  public void close() {
    writeOptions.close();
    hintedWriteOptions.close();
  }

  private void writeUnbatchedValue(byte[] key, byte[] value) {
    submitGroup(Storage.getGroupId(key));
    try {
      database.put(writeOptions, key, value);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  private PendingBatch getBatch(byte[] key) {
    int groupId = Storage.getGroupId(key);
    PendingBatch batch = batchesByGroupId.get(groupId);
    if (batch == null) {
      batch = new PendingBatch();
      addBatch(groupId, batch);
    }
    return batch;
  }

  private void addBatch(int groupId, PendingBatch batch) {
    batchesByGroupId.put(groupId, batch);
    memoryBytes += PendingBatch.OVERHEAD_BYTES;
  }

  private void finishWrite(byte[] key, PendingBatch batch, int addedBytes) {
    memoryBytes += addedBytes;
    if (batch.getSizeBytes() >= MAX_BATCH_BYTES
        || batch.getRecordCount() >= MAX_BATCH_RECORD_COUNT) {
      submitGroup(Storage.getGroupId(key));
    }
    while (memoryBytes > maxMemoryBytes) {
      submitGroup(batchesByGroupId.firstIntKey());
    }
  }
}
