package io.kindb.storage;

import org.jspecify.annotations.Nullable;

/**
 * Reads the store below the memory tier. Unless {@code mayBlock}, a read uses only the store's
 * caches and the page cache, but it may start a read from the disk for which it does not wait.
 */
public interface DiskReader {
  /** Stands for a value that is not in memory. */
  byte[] MISS = new byte[0];

  @SuppressWarnings("ReferenceEquality") // MISS equals the value of an index entry.
  static boolean isMiss(byte @Nullable [] value) {
    return value == MISS;
  }

  /** Returns the value, null, or {@link #MISS}. */
  byte @Nullable [] get(byte[] key, boolean mayBlock);

  /** Scans a range that is not empty. Returns false if the next pair is not in memory. */
  boolean scan(
      byte[] startKey,
      byte[] endKey,
      boolean descending,
      boolean mayBlock,
      StorageReader.Visitor visitor);
}
