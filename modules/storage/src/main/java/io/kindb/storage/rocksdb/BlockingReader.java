package io.kindb.storage.rocksdb;

import io.kindb.storage.StorageReader;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Reads the submitted writes, from the disk if necessary, into the block cache. Thread-safe. */
record BlockingReader(RocksDB database, PrefixLimit prefixLimit) implements StorageReader {
  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return database.get(key);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    byte[] limit = prefixLimit.findEndWithinPrefix(startKey, endKey);
    Scans.scanOnce(database, new ReadOptions(), startKey, endKey, limit, descending, visitor);
  }
}
