package io.kindb.storage.rocksdb;

import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Tells whether flushes or compactions are behind. The limits lie below those at which {@link
 * RocksConfiguration} makes RocksDB stall writes, which would block every event loop.
 */
final class WriteBacklog {
  private static final int MAX_IMMUTABLE_MEMTABLE_COUNT = 1;
  private static final int MAX_LEVEL_0_FILE_COUNT = 24;

  private WriteBacklog() {}

  static boolean isExcessive(RocksDB database) {
    try {
      return database.getLongProperty("rocksdb.num-immutable-mem-table")
              > MAX_IMMUTABLE_MEMTABLE_COUNT
          || Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"))
              > MAX_LEVEL_0_FILE_COUNT;
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }
}
