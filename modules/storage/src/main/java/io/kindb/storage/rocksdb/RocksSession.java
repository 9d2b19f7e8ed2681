package io.kindb.storage.rocksdb;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** One loop's session. A read that may depend on a pending batch submits that batch first. */
final class RocksSession implements StorageSession {
  private static final int MIN_MULTI_GET_KEY_COUNT = 4;
  private static final long BACKLOG_POLL_MILLIS = 10;

  private final EventLoop loop;
  private final RocksDB database;
  private final PrefixLimit prefixLimit;
  private final PrefixScanner prefixScanner;
  private final MultiGet multiGet;
  private final ValueCache cache;
  private final GroupBatches batches;
  private final CachingScanner cachingScanner;

  RocksSession(
      EventLoop loop, RocksDB database, PrefixLimit prefixLimit, long cacheBytes, long batchBytes) {
    this.cache = new ValueCache(cacheBytes);
    this.batches = new GroupBatches(database, batchBytes);
    this.cachingScanner = new CachingScanner(cache, this::scanStore);
    this.loop = loop;
    this.database = database;
    this.prefixLimit = prefixLimit;
    this.prefixScanner = new PrefixScanner(loop, database);
    this.multiGet = new MultiGet(database);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = cache.findValue(key);
    if (value == null) {
      value = readStoredValue(key);
      if (value != null) {
        cache.addValue(key, value);
      }
    }
    return value;
  }

  @Override
  public List<byte @Nullable []> getAll(List<byte[]> keys) {
    var values = new ArrayList<byte @Nullable []>(keys.size());
    var missedKeys = new ArrayList<byte[]>();
    for (byte[] key : keys) {
      byte[] value = cache.findValue(key);
      values.add(value);
      if (value == null) {
        missedKeys.add(key);
      }
    }
    Iterator<byte @Nullable []> storedValues = readStoredValues(missedKeys).iterator();
    values.replaceAll(value -> value != null ? value : storedValues.next());
    return values;
  }

  private List<byte @Nullable []> readStoredValues(List<byte[]> keys) {
    if (keys.size() < MIN_MULTI_GET_KEY_COUNT) {
      var values = new ArrayList<byte @Nullable []>(keys.size());
      keys.forEach(key -> values.add(readStoredValue(key)));
      return values;
    }
    keys.forEach(key -> batches.submitPrefix(key, key.length));
    return multiGet.getAll(keys);
  }

  private byte @Nullable [] readStoredValue(byte[] key) {
    batches.submitPrefix(key, key.length);
    try {
      return database.get(key);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    cachingScanner.scan(startKey, endKey, descending, visitor);
  }

  private void scanStore(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {

    byte[] limit = prefixLimit.findEndWithinPrefix(startKey, endKey);
    if (limit == null || Math.max(startKey.length, limit.length) > PrefixScanner.MAX_BOUND_LENGTH) {
      batches.submitRange(startKey, endKey);
      Scans.scanOnce(
          database,
          new ReadOptions().setTotalOrderSeek(true),
          PrefixLimit.excludeMarker(startKey),
          endKey,
          descending,
          visitor);
      return;
    }
    batches.submitPrefix(startKey, ScopeLengths.computeSharedLength(startKey, endKey));
    prefixScanner.scan(startKey, limit, descending, visitor);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    prefixLimit.observeKey(key);
    cache.replaceValue(key, value);
    batches.addPut(key, value);
  }

  @Override
  public void delete(byte[] key) {
    cache.replaceValue(key, null);
    batches.addDelete(key);
  }

  @Override
  public void writeBatch(int groupId, Runnable writes) {
    batches.writeAtOnce(groupId, writes);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      cache.removeRange(startKey, endKey);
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
  public StorageSnapshot createSnapshot(int groupId) {
    submitGroup(groupId);
    return new RocksSnapshot(database, prefixLimit);
  }

  void close() {
    cache.close();
    prefixScanner.close();
    batches.close();
    multiGet.close();
  }
}
