package io.kindb.storage.rocksdb;

import io.kindb.runtime.EventLoop;
import io.kindb.storage.DiskReader;
import io.kindb.storage.StorageReader;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;

/** Reads the submitted writes through RocksDB, on one event loop. */
final class LoopReader implements DiskReader, AutoCloseable {
  private final RocksDB database;
  private final PrefixLimit prefixLimit;
  private final PrefixScanner prefixScanner;
  private final CacheOnlyGet cacheOnlyGet;
  private final BlockingReader blockingReader;

  LoopReader(EventLoop loop, BlockingReader blockingReader) {
    this.blockingReader = blockingReader;
    database = blockingReader.database();
    prefixLimit = blockingReader.prefixLimit();
    prefixScanner = new PrefixScanner(loop, database);
    cacheOnlyGet = new CacheOnlyGet(database);
  }

  @Override
  public byte @Nullable [] get(byte[] key, boolean mayBlock) {
    return mayBlock ? blockingReader.get(key) : cacheOnlyGet.get(key);
  }

  @Override
  public boolean scan(
      byte[] startKey,
      byte[] endKey,
      boolean descending,
      boolean mayBlock,
      StorageReader.Visitor visitor) {
    if (mayBlock) {
      blockingReader.scan(startKey, endKey, descending, visitor);
      return true;
    }
    byte[] limit = prefixLimit.findEndWithinPrefix(startKey, endKey);
    if (limit != null && PrefixIterator.supportsBounds(startKey, limit)) {
      return prefixScanner.scan(startKey, limit, descending, visitor);
    }
    ReadOptions options = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);
    return Scans.scanOnce(database, options, startKey, endKey, limit, descending, visitor);
  }

  @Override
  public void close() {
    prefixScanner.close();
    cacheOnlyGet.close();
  }
}
