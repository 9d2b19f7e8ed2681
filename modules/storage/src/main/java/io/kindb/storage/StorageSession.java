package io.kindb.storage;

/**
 * One event loop's access to the store. Not thread-safe. Writes are collected in a batch that is
 * submitted at the end of the turn at the latest; reads always see the session's earlier writes.
 * A session may cache what it gets, so it must not get a key again that another session has written.
 */
public interface StorageSession extends StorageReader {
  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Deletes {@code [startKey, endKey)}. Slows later reads, so it is for large ranges only. */
  void deleteRange(byte[] startKey, byte[] endKey);

  /** Hands the pending batch to the store. The writes are not durable until a flush. */
  void submit();

  /** Returns an immutable view that includes all of this session's writes so far. */
  StorageSnapshot createSnapshot();
}
