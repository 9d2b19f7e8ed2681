package io.kindb.storage;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;

/**
 * One event loop's writes to the store. Not thread-safe. Each group's writes are collected in a
 * batch that may be submitted at any time.
 */
public interface StorageWriter {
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

  /** Returns a loader whose pairs follow this session's writes to {@code groupId} so far. */
  GroupLoader openGroupLoader(int groupId);

  /** Returns an immutable view that includes this session's writes to {@code groupId} so far. */
  StorageSnapshot createSnapshot(int groupId);
}
