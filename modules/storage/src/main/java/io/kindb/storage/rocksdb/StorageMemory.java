package io.kindb.storage.rocksdb;

import io.kindb.storage.table.UnflushedWrites;

/**
 * Divides a store's memory. The memory tier gets all that the other parts do not need.
 *
 * @param nativeBytes the total size of the memory tier, the memtables and the block cache
 * @param heapBytes the total size of the table files' indexes and filters, and of the filters of
 *     unflushed writes
 */
public record StorageMemory(long nativeBytes, long heapBytes) {
  private static final long MIB = 1 << 20;
  private static final int MEMTABLE_COUNT = 4;

  long getMemtableBytes() {
    return Math.clamp(nativeBytes / 18, 4 * MIB, 256 * MIB);
  }

  /** RocksDB itself reads only for long scans, snapshots and recently written keys. */
  long getBlockCacheBytes() {
    return Math.max(8 * MIB, nativeBytes / 10);
  }

  long getTierBytes() {
    return Math.max(
        nativeBytes / 3, nativeBytes - MEMTABLE_COUNT * getMemtableBytes() - getBlockCacheBytes());
  }

  /** Returns the size of one generation, which has about 16 bits for each key and prefix. */
  int getWriteFilterBytes() {
    return (int) Math.min(getMemtableBytes() / 16, 8 * MIB);
  }

  long getMetadataCacheBytes() {
    return heapBytes - (long) UnflushedWrites.MAX_GENERATION_COUNT * getWriteFilterBytes();
  }
}
