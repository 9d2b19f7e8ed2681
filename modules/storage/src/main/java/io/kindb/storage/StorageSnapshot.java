package io.kindb.storage;

/** An immutable view of the store. It may be read from any thread, by one thread at a time. */
public interface StorageSnapshot extends StorageReader, AutoCloseable {
  @Override
  void close();
}
