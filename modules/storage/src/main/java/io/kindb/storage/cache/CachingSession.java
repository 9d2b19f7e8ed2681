package io.kindb.storage.cache;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write-through cache of values and short scans. Snapshots bypass it. */
public final class CachingSession implements StorageSession {
  private final StorageSession store;
  private final ValueCache cache;
  private final CachingScanner scanner;

  /** The cache takes up to {@code capacityBytes} from {@code allocator}, as it fills. */
  public CachingSession(StorageSession store, long capacityBytes, SegmentAllocator allocator) {
    this.store = store;
    cache = new ValueCache(capacityBytes, allocator);
    scanner = new CachingScanner(cache, store::scan);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = cache.findValue(key);
    if (value == null) {
      value = store.get(key);
      if (value != null) {
        cache.addValue(key, value);
      }
    }
    return value;
  }

  @Override
  public List<byte @Nullable []> getAll(List<byte[]> keys, long maxBytes) {
    var values = new ArrayList<byte @Nullable []>(keys.size());
    var missedKeys = new ArrayList<byte[]>();
    for (byte[] key : keys) {
      byte[] value = cache.findValue(key);
      values.add(value);
      if (value == null) {
        missedKeys.add(key);
      }
    }
    Iterator<byte @Nullable []> storedValues = store.getAll(missedKeys, maxBytes).iterator();
    long byteCount = 0;
    for (int index = 0; index < values.size(); index++) {
      if (byteCount >= maxBytes) {
        return values.subList(0, index);
      }
      byte[] value = values.get(index) != null ? values.get(index) : storedValues.next();
      values.set(index, value);
      byteCount += value == null ? 0 : value.length;
    }
    return values;
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    scanner.scan(startKey, endKey, descending, visitor);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    cache.replaceValue(key, value);
    store.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    cache.replaceValue(key, null);
    store.delete(key);
  }

  @Override
  public void writeBatch(int groupId, Runnable writes) {
    store.writeBatch(groupId, writes);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      cache.removeRange(startKey, endKey);
    }
    store.deleteRange(startKey, endKey);
  }

  @Override
  public void submit() {
    store.submit();
  }

  @Override
  public void submitGroup(int groupId) {
    store.submitGroup(groupId);
  }

  @Override
  public Promise<Unit> awaitWriteCapacity() {
    return store.awaitWriteCapacity();
  }

  @Override
  public StorageSnapshot createSnapshot(int groupId) {
    return store.createSnapshot(groupId);
  }
}
