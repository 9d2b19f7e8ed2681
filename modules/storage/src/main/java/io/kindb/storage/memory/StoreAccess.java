package io.kindb.storage.memory;

import io.kindb.storage.DiskReader;
import io.kindb.storage.StorageReader;
import org.jspecify.annotations.Nullable;

/** Answers the reads that the memory tier cannot. */
interface StoreAccess {
  /** Returns the value, null, or {@link DiskReader#MISS}. */
  byte @Nullable [] readStoredValue(byte[] key);

  /** Scans a range that is not empty. Returns false if the next pair is not in memory. */
  boolean scanStoredPairs(
      byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor);
}
