package io.kindb.storage.rocksdb;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.DiskSession;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageSnapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;

/** One loop's session. A read that may depend on a pending batch submits that batch first. */
final class RocksSession implements DiskSession {
  private static final long BACKLOG_POLL_MILLIS = 10;

  private final EventLoop loop;
  private final RocksDB database;
  private final Options databaseOptions;
  private final PrefixLimit prefixLimit;
  private final PrefixScanner prefixScanner;
  private final CacheOnlyGet cacheOnlyGet;
  private final BlockingReader blockingReader;
  private final RocksLoader loader;
  private final GroupBatches batches;

  RocksSession(
      EventLoop loop,
      RocksDB database,
      Options databaseOptions,
      PrefixLimit prefixLimit,
      long batchBytes) {
    this.databaseOptions = databaseOptions;
    this.batches =
        new GroupBatches(
            database, new BatchWriter(loop::executeBlocking, database, batchBytes / 2), batchBytes);
    this.loop = loop;
    this.database = database;
    this.prefixLimit = prefixLimit;
    this.prefixScanner = new PrefixScanner(loop, database);
    this.cacheOnlyGet = new CacheOnlyGet(database);
    this.blockingReader = new BlockingReader(database, prefixLimit);
    this.loader = new RocksLoader(blockingReader);
  }

  @Override
  public byte @Nullable [] get(byte[] key, boolean mayBlock) {
    submitKey(key);
    return mayBlock ? blockingReader.get(key) : cacheOnlyGet.get(key);
  }

  @Override
  public boolean scan(
      byte[] startKey,
      byte[] endKey,
      boolean descending,
      boolean mayBlock,
      StorageReader.Visitor visitor) {
    byte[] limit = prefixLimit.findEndWithinPrefix(startKey, endKey);
    submitRange(startKey, endKey);
    if (mayBlock) {
      blockingReader.scan(startKey, endKey, descending, visitor);
      return true;
    }
    if (limit != null && PrefixIterator.supportsBounds(startKey, limit)) {
      return prefixScanner.scan(startKey, limit, descending, visitor);
    }
    ReadOptions options = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);
    return Scans.scanOnce(database, options, startKey, endKey, limit, descending, visitor);
  }

  @Override
  public Loader getLoader() {
    return loader;
  }

  @Override
  public void submitKey(byte[] key) {
    batches.submitPrefix(key, key.length);
  }

  @Override
  public void submitRange(byte[] startKey, byte[] endKey) {
    int sharedLength = Storage.computeSharedLength(startKey, endKey);
    if (sharedLength < Storage.FILTER_PREFIX_LENGTH) {
      batches.submitRange(startKey, endKey);
    } else {
      batches.submitPrefix(startKey, sharedLength);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    prefixLimit.observeKey(key);
    batches.addPut(key, value);
  }

  @Override
  public void delete(byte[] key) {
    batches.addDelete(key);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      batches.deleteRange(PrefixLimit.excludeMarker(startKey), endKey);
    }
  }

  @Override
  public void submit() {
    batches.submitAll();
  }

  @Override
  public void submitGroup(int groupId) {
    batches.submitGroup(groupId);
  }

  @Override
  public Promise<Unit> awaitWriteCapacity() {
    return Promise.repeatWhile(
        () ->
            WriteBacklog.isExcessive(database)
                ? loop.sleep(BACKLOG_POLL_MILLIS).map(_ -> true)
                : Promise.of(false));
  }

  @Override
  public GroupLoader openGroupLoader(int groupId) {
    submitGroup(groupId);
    return new SstLoader(database, databaseOptions, prefixLimit);
  }

  @Override
  public StorageSnapshot createSnapshot(int groupId) {
    submitGroup(groupId);
    return new RocksSnapshot(database, databaseOptions, prefixLimit);
  }

  void close() {
    prefixScanner.close();
    loader.close();
    batches.close();
    cacheOnlyGet.close();
  }
}
