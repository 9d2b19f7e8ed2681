package io.kindb.storage;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's access to the store. Not thread-safe. Each group's writes are collected in a
 * batch that may be submitted at any time; reads always see the session's earlier writes. A session
 * may cache what it reads, so it must not read a key again that another session has written.
 */
public interface StorageSession extends StorageReader {
  /**
   * Gets many keys that are unlikely to be read again. It is fastest if they are adjacent. Returns
   * the values of a prefix of {@code keys}, which ends early once they reach {@code maxBytes}.
   */
  default List<byte @Nullable []> getAll(List<byte[]> keys, long maxBytes) {
    var values = new ArrayList<byte @Nullable []>(keys.size());
    for (long byteCount = 0; values.size() < keys.size() && byteCount < maxBytes; ) {
      byte[] value = get(keys.get(values.size()));
      values.add(value);
      byteCount += value == null ? 0 : value.length;
    }
    return values;
  }

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /**
   * Runs {@code writes}, which puts and deletes so many keys of one group that they fill a batch.
   */
  default void writeBatch(int groupId, Runnable writes) {
    writes.run();
  }

  /** Deletes {@code [startKey, endKey)}. Slows later reads, so it is for large ranges only. */
  void deleteRange(byte[] startKey, byte[] endKey);

  /** Hands the pending batches to the store. The writes are not durable until a flush. */
  void submit();

  /** Submits one group's batch. No later write of this session survives a crash without it. */
  void submitGroup(int groupId);

  /**
   * Completes when the store has no backlog of flushes or compactions. Bulk writes wait for it, so
   * that {@link Storage#awaitBacklogReduction} does not have to delay all writes.
   */
  default Promise<Unit> awaitWriteCapacity() {
    return Promise.done();
  }

  /** Returns an immutable view that includes this session's writes to {@code groupId} so far. */
  StorageSnapshot createSnapshot(int groupId);
}
