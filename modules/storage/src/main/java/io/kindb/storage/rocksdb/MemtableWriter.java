package io.kindb.storage.rocksdb;

import io.kindb.storage.table.UnflushedWrites;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Makes all writes of the groups' keys, and records them as unflushed. Thread-safe. */
final class MemtableWriter implements AutoCloseable {
  private static final int MIN_HINTED_BATCH_BYTES = 4 << 10;

  private final RocksDB database;
  private final UnflushedWrites unflushedWrites;
  private final WriteOptions options = new WriteOptions().setDisableWAL(true);

  /** The hint halves the cost of a large batch whose keys are in order. */
  private final WriteOptions hintedOptions =
      new WriteOptions().setDisableWAL(true).setMemtableInsertHintPerBatch(true);

  MemtableWriter(RocksDB database, UnflushedWrites unflushedWrites) {
    this.database = database;
    this.unflushedWrites = unflushedWrites;
  }

  void writeBatch(PendingBatch batch) {
    boolean hinted = batch.getSizeBytes() >= MIN_HINTED_BATCH_BYTES;
    try (var nativeBatch = new WriteBatch(batch.serialize())) {
      database.write(hinted ? hintedOptions : options, nativeBatch);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
    batch.recordKeys(unflushedWrites);
  }

  void writePair(byte[] key, byte[] value) {
    try {
      database.put(options, key, value);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
    unflushedWrites.recordKey(key, 0, key.length);
  }

  void deleteRange(byte[] startKey, byte[] endKey) {
    try {
      database.deleteRange(options, startKey, endKey);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
    unflushedWrites.recordRangeDeletion(startKey, endKey, database.getLatestSequenceNumber());
  }

  @Override
  public void close() {
    options.close();
    hintedOptions.close();
  }
}
