package io.kindb.storage;

import org.jspecify.annotations.Nullable;

/** Read access to a store or to a snapshot of it. */
public interface StorageReader {
  /** Receives the pairs of a scan. It may keep the arrays, and must not call the reader. */
  interface Visitor {
    /** Returns false to end the scan. */
    boolean visit(byte[] key, byte[] value);
  }

  byte @Nullable [] get(byte[] key);

  /** Visits the keys in {@code [startKey, endKey)}, from the end if {@code descending}. */
  void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor);
}
