package io.kindb.storage;

import io.kindb.runtime.EventLoop;
import java.util.Arrays;

/**
 * An ordered key-value store. Thread-safe.
 *
 * <p>The first two bytes of a key are the id of the replication group that owns it. A scan whose
 * bounds lie within one prefix of {@link #FILTER_PREFIX_LENGTH} bytes uses a Bloom filter.
 */
public interface Storage extends AutoCloseable {
  int GROUP_ID_LENGTH = 2;

  /** Group id (2 bytes), relation id (4 bytes) and the first 8 bytes of the first column. */
  int FILTER_PREFIX_LENGTH = 14;

  /** Returns the id of the group that owns {@code key}. A missing byte counts as zero. */
  static int getGroupId(byte[] key) {
    return (key.length > 0 ? (key[0] & 0xFF) << 8 : 0) | (key.length > 1 ? key[1] & 0xFF : 0);
  }

  /** Returns the prefix of all keys of a group. */
  static byte[] createGroupPrefix(int groupId) {
    return new byte[] {(byte) (groupId >>> Byte.SIZE), (byte) groupId};
  }

  /** Returns how many leading bytes of {@code startKey} all keys of the range share. */
  static int computeSharedLength(byte[] startKey, byte[] endKey) {
    int length = Arrays.mismatch(startKey, endKey);
    if (length < startKey.length
        && length == endKey.length - 1
        && endKey[length] == (byte) (startKey[length] + 1)) {
      do {
        length++;
      } while (length < startKey.length && startKey[length] == (byte) 0xFF);
    }
    return length;
  }

  /** Returns the session of {@code loop}, the same one on every call. */
  StorageSession getSession(EventLoop loop);

  /**
   * Blocks until every write that a session has {@link StorageSession#submit submitted} is durable.
   */
  void flush();

  /**
   * Blocks while flushes or compactions are far behind. The store never delays a write, since that
   * would block an event loop, so the log calls this before each sync, on a worker thread.
   */
  default void awaitBacklogReduction() {}

  /** Blocks to measure the store. */
  StorageSize measureSize();

  /** Blocks to estimate the disk space of one group. */
  default long estimateGroupBytes(int groupId) {
    return estimateRangeBytes(createGroupPrefix(groupId), createGroupPrefix(groupId + 1));
  }

  /** Blocks to estimate the disk space of {@code [startKey, endKey)}. */
  long estimateRangeBytes(byte[] startKey, byte[] endKey);

  /** Postpones each compaction that could need more than {@code freeBytes}. */
  default void limitCompactionSpace(long freeBytes) {}

  /**
   * Starts to free the space of deleted keys in the background, unless that is running, or has
   * ended within {@code pauseRatio} times its duration.
   */
  default void startFullCompaction(int pauseRatio) {}

  @Override
  void close();
}
