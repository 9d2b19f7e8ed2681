package io.kindb.storage;

import java.util.function.Consumer;

/**
 * One event loop's access to the store below the memory tier. Not thread-safe. Reads always see the
 * session's earlier writes.
 */
public interface DiskSession extends DiskReader, StorageWriter {
  /** Reads on a worker thread, and brings what it reads into memory. */
  interface Loader {
    /** Runs {@code reads}, whose reader is valid only during the call. */
    void runReads(Consumer<DiskReader> reads);
  }

  /** Returns a loader that may lack the writes that have not been submitted. */
  Loader getLoader();

  /** Blocks to estimate the disk space of one group. Any thread may call it. */
  long estimateGroupBytes(int groupId);

  /** Submits at least the writes of {@code key}. */
  void submitKey(byte[] key);

  /** Submits at least the writes in {@code [startKey, endKey)}, which is not empty. */
  void submitRange(byte[] startKey, byte[] endKey);
}
