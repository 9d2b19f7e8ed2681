package io.kindb.storage.rocksdb;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Tells whether flushes or compactions are behind. Bulk writes wait while the backlog is excessive,
 * and the log while it is critical. RocksDB's own write stalls are off.
 */
final class WriteBacklog {
  private record Limits(int immutableMemtableCount, int level0FileCount, long compactionBytes) {
    boolean areExceeded(RocksDB database) throws RocksDBException {
      return database.getLongProperty("rocksdb.num-immutable-mem-table") > immutableMemtableCount
          || Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0")) > level0FileCount
          || database.getLongProperty("rocksdb.estimate-pending-compaction-bytes")
              > compactionBytes;
    }
  }

  private static final Limits BULK_LIMITS = new Limits(1, 24, 64L << 30);

  /** One of the memtables is that of a checkpoint, which is seldom full. */
  private static final Limits CRITICAL_LIMITS = new Limits(3, 48, 128L << 30);

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private WriteBacklog() {}

  static boolean isExcessive(RocksDB database) {
    try {
      return BULK_LIMITS.areExceeded(database);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  static boolean isCritical(RocksDB database) {
    try {
      boolean isCritical = CRITICAL_LIMITS.areExceeded(database);
      if (isCritical && database.getLongProperty("rocksdb.background-errors") > 0) {
        throw new RocksDBException("a flush or compaction has failed; see storage/LOG");
      }
      return isCritical;
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  static void blockWhileCritical(RocksDB database) {
    while (isCritical(database)) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
