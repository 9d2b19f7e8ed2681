package io.kindb.storage.rocksdb;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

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
      return CRITICAL_LIMITS.areExceeded(database);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  /**
   * Throws if RocksDB has stopped, or if a flush or compaction fails during the wait. An earlier
   * error from which RocksDB has recovered has no effect.
   */
  static void blockWhileCritical(RocksDB database) {
    if (!isCritical(database)) {
      return;
    }
    try {
      long initialErrorCount = countBackgroundErrors(database);
      checkWritable(database);
      while (isCritical(database)) {
        if (countBackgroundErrors(database) > initialErrorCount) {
          throw new RocksDBException("a flush or compaction has failed; see storage/LOG");
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  /** Counts the failed flushes and compactions since {@code database} was opened. */
  static long countBackgroundErrors(RocksDB database) throws RocksDBException {
    return database.getLongProperty("rocksdb.background-errors");
  }

  /** Even an empty write fails with the background error that has stopped {@code database}. */
  private static void checkWritable(RocksDB database) throws RocksDBException {
    try (var options = new WriteOptions().setDisableWAL(true);
        var emptyBatch = new WriteBatch()) {
      database.write(options, emptyBatch);
    }
  }
}
