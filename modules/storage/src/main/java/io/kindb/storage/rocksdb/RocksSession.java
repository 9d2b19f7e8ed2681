package io.kindb.storage.rocksdb;

import io.kindb.runtime.EventLoop;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One loop's session. A read that may depend on the pending batch submits the batch first. */
final class RocksSession implements StorageSession {
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int MIN_HINTED_BATCH_BYTES = 4 << 10;

  private static final int MIN_MULTI_GET_KEY_COUNT = 4;

  private final EventLoop loop;
  private final RocksDB database;
  private final PrefixLimit prefixLimit;
  private final PrefixScanner prefixScanner;
  private final ValueCache cache;
  private final PendingBatch batch = new PendingBatch();

  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  /**
   * The hint halves the cost of a large batch whose keys are in order. RocksDB crashes if a hinted
   * batch contains a range deletion.
   */
  private final WriteOptions hintedWriteOptions =
      new WriteOptions().setDisableWAL(true).setMemtableInsertHintPerBatch(true);

  private final Runnable endOfTurnTask = this::submitAtEndOfTurn;
  private boolean submitScheduled;

  RocksSession(EventLoop loop, RocksDB database, PrefixLimit prefixLimit, long cacheBytes) {
    this.cache = new ValueCache(cacheBytes);
    this.loop = loop;
    this.database = database;
    this.prefixLimit = prefixLimit;
    this.prefixScanner = new PrefixScanner(loop, database);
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
    if (keys.size() < MIN_MULTI_GET_KEY_COUNT) {
      return StorageSession.super.getAll(keys);
    }
    submit();
    try {
      var values = new ArrayList<byte @Nullable []>(database.multiGetAsList(keys));
      // A multi-get reports a failed read as an absent key, so a get has to tell the two apart.
      for (int index = 0; index < keys.size(); index++) {
        if (values.get(index) == null) {
          values.set(index, database.get(keys.get(index)));
        }
      }
      return values;
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  private byte @Nullable [] readStoredValue(byte[] key) {
    if (batch.mayAffectPrefix(key)) {
      submit();
    }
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
      submit();
      Scans.scanOnce(
          database,
          new ReadOptions().setTotalOrderSeek(true),
          PrefixLimit.excludeMarker(startKey),
          endKey,
          descending,
          visitor);
      return;
    }
    if (batch.mayAffectPrefix(startKey)) {
      submit();
    }
    prefixScanner.scan(startKey, limit, descending, visitor);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    prefixLimit.observeKey(key);
    cache.replaceValue(key, value);
    batch.addPut(key, value);
    scheduleSubmit();
  }

  @Override
  public void delete(byte[] key) {
    cache.replaceValue(key, null);
    batch.addDelete(key);
    scheduleSubmit();
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      cache.removeRange(startKey, endKey);
      batch.addDeleteRange(PrefixLimit.excludeMarker(startKey), endKey);
      scheduleSubmit();
    }
  }

  @Override
  public void submit() {
    if (batch.isEmpty()) {
      return;
    }
    boolean hinted = batch.getSizeBytes() >= MIN_HINTED_BATCH_BYTES && !batch.hasRangeDeletion();
    try (var nativeBatch = new WriteBatch(batch.drain())) {
      database.write(hinted ? hintedWriteOptions : writeOptions, nativeBatch);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  @Override
  public StorageSnapshot createSnapshot() {
    submit();
    return new RocksSnapshot(database, prefixLimit);
  }

  void close() {
    cache.close();
    prefixScanner.close();
    writeOptions.close();
    hintedWriteOptions.close();
  }

  private void scheduleSubmit() {
    if (batch.getSizeBytes() >= MAX_BATCH_BYTES) {
      submit();
    } else if (!submitScheduled) {
      submitScheduled = true;
      loop.executeAtEndOfTurn(endOfTurnTask);
    }
  }

  private void submitAtEndOfTurn() {
    submitScheduled = false;
    submit();
  }
}
