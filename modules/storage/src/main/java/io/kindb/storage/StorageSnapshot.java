package io.kindb.storage;

import org.jspecify.annotations.Nullable;

/** An immutable view of the store. It may be read from any thread, by one thread at a time. */
public interface StorageSnapshot extends StorageReader, AutoCloseable {
  /** Blocks. Returns null if the group is too small to be worth a file of its own. */
  @Nullable GroupExporter openExporter(int groupId);

  @Override
  void close();
}
