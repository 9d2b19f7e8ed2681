package io.kindb.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to a store or to a snapshot of it. */
public interface StorageReader {
  /** Receives the pairs of a scan. It may keep the arrays, and must not call the reader. */
  interface Visitor {
    /** Returns false to end the scan. */
    boolean visit(byte[] key, byte[] value);

    /** Returns at most how many more pairs the visitor will take. A load reads no further. */
    default int getRemainingCount() {
      return Integer.MAX_VALUE;
    }
  }

  byte @Nullable [] get(byte[] key);

  /** Visits the keys in {@code [startKey, endKey)}, from the end if {@code descending}. */
  void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor);

  /**
   * Returns the first keys of {@code [startKey, endKey)}, at most {@code limit}, which is not 0.
   */
  default List<byte[]> scanKeys(byte[] startKey, byte[] endKey, int limit) {
    return scanKeys(startKey, endKey, limit, Long.MAX_VALUE);
  }

  /** Also ends with the key at which the result reaches {@code maxBytes}. */
  default List<byte[]> scanKeys(byte[] startKey, byte[] endKey, int limit, long maxBytes) {
    var keys = new ArrayList<byte[]>();
    var collector =
        new Visitor() {
          private long byteCount;

          @Override
          public boolean visit(byte[] key, byte[] value) {
            byteCount += key.length;
            return keys.add(key) && keys.size() < limit && byteCount < maxBytes;
          }

          @Override
          public int getRemainingCount() {
            return limit - keys.size();
          }
        };
    scan(startKey, endKey, /* descending= */ false, collector);
    return keys;
  }
}
