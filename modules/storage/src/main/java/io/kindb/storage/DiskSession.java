package io.kindb.storage;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's access to the store below the memory tier. Not thread-safe. Reads always see the
 * session's earlier writes. Unless {@code mayBlock}, they use only the store's own caches.
 */
public interface DiskSession extends StorageWriter {
  /** Reads on a worker thread, and brings what it reads into the store's caches. */
  interface Loader {
    /** Runs {@code reads}, whose reader is valid only during the call. */
    void runReads(Consumer<StorageReader> reads);
  }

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

  /** Returns a loader that may lack the writes that have not been submitted. */
  Loader getLoader();

  /** Submits at least the writes of {@code key}. */
  void submitKey(byte[] key);

  /** Submits at least the writes in {@code [startKey, endKey)}, which is not empty. */
  void submitRange(byte[] startKey, byte[] endKey);
}
