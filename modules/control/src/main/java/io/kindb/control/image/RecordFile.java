package io.kindb.control.image;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.store.SealedCodec;
import io.kindb.runtime.Disk;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Unit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file that holds one value, with a version and a checksum. Its methods block. */
public record RecordFile<T>(Disk disk, String name, SealedCodec<T> codec) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordFile.class);

  public RecordFile(NodeRuntime runtime, String name, Class<T> type) {
    this(runtime.getDisk(), name, new SealedCodec<>(type, runtime.getClusterVersion()));
  }

  /**
   * Returns the value, or null if the file is absent.
   *
   * @throws InvalidStoreException if the file is corrupt
   */
  public @Nullable T readValue() {
    return codec.readFile(disk, name);
  }

  /** Returns the value of a file that is only a cache, or null if it is absent or corrupt. */
  public @Nullable T readCachedValue() {
    try {
      return readValue();
    } catch (InvalidStoreException exception) {
      LOGGER.warn("Ignoring a cached file: {}", exception.getMessage());
      return null;
    }
  }

  /** Replaces the value atomically and durably. */
  public Unit writeValue(T value) {
    disk.replaceFile(name, codec.encode(value));
    return Unit.VALUE;
  }
}
