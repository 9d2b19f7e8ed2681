package io.kindb.storage.rocksdb;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import java.util.Arrays;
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
  private final GroupBatches batches;

  RocksSession(EventLoop loop, RocksDB database, PrefixLimit prefixLimit, long batchBytes) {
    this.batches = new GroupBatches(database, batchBytes);
    this.loop = loop;
    this.database = database;
    this.prefixLimit = prefixLimit;
    this.prefixScanner = new PrefixScanner(loop, database);
    this.multiGet = new MultiGet(database);
  }

  @Override
  public List<byte @Nullable []> getAll(List<byte[]> keys, long maxBytes) {
    if (keys.size() < MIN_MULTI_GET_KEY_COUNT) {
      return StorageSession.super.getAll(keys, maxBytes);
    }
    keys.forEach(key -> batches.submitPrefix(key, key.length));
    return multiGet.getAll(keys, maxBytes);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    batches.submitPrefix(key, key.length);
    try {
      return database.get(key);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return;
    }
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
    batches.submitPrefix(startKey, Storage.computeSharedLength(startKey, endKey));
    prefixScanner.scan(startKey, limit, descending, visitor);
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
  public void writeBatch(int groupId, Runnable writes) {
    batches.writeAtOnce(groupId, writes);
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
  public StorageSnapshot createSnapshot(int groupId) {
    submitGroup(groupId);
    return new RocksSnapshot(database, prefixLimit);
  }

  void close() {
    prefixScanner.close();
    batches.close();
    multiGet.close();
  }
}
