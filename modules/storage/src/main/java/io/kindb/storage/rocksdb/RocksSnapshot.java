package io.kindb.storage.rocksdb;

import io.kindb.storage.GroupExporter;
import io.kindb.storage.StorageSnapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/**
 * A RocksDB snapshot. Its methods exclude each other, so that closing it during a read on a worker
 * thread cannot free memory that the read is using.
 */
final class RocksSnapshot implements StorageSnapshot {
  private final RocksDB database;
  private final Options databaseOptions;
  private final PrefixLimit prefixLimit;
  private final Snapshot snapshot;
  private final ReadOptions getOptions;
  private boolean closed;

  RocksSnapshot(RocksDB database, Options databaseOptions, PrefixLimit prefixLimit) {
    this.databaseOptions = databaseOptions;
    this.database = database;
    this.prefixLimit = prefixLimit;
    this.snapshot = database.getSnapshot();
    this.getOptions = new ReadOptions().setSnapshot(snapshot);
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    checkOpen();
    try {
      return database.get(getOptions, key);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    scanRange(startKey, endKey, descending, /* readaheadBytes= */ 0, visitor);
  }

  /** With {@code readaheadBytes} of 0, RocksDB makes one system call for each block. */
  synchronized void scanRange(
      byte[] startKey, byte[] endKey, boolean descending, long readaheadBytes, Visitor visitor) {
    checkOpen();
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return;
    }
    byte[] limit = prefixLimit.findEndWithinPrefix(startKey, endKey);
    // A long scan would evict the blocks that point reads use.
    ReadOptions options =
        new ReadOptions()
            .setSnapshot(snapshot)
            .setFillCache(limit != null)
            .setReadaheadSize(readaheadBytes);
    Scans.scanOnce(database, options, startKey, endKey, limit, descending, visitor);
  }

  @Override
  public @Nullable GroupExporter openExporter(int groupId) {
    return SpaceManager.estimateGroupBytes(database, groupId) < SstLoader.MIN_FILE_BYTES
        ? null
        : new SstExporter(this, databaseOptions, SstLoader.createTemporaryPath(database), groupId);
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      getOptions.close();
      database.releaseSnapshot(snapshot);
    }
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the snapshot is closed");
    }
  }
}
