package io.kindb.simulator.runtime;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.storage.GroupExporter;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Exports a group as one file of keys and values with their lengths. */
final class SimulatedExporter implements GroupExporter {
  private static final int MIN_FILE_BYTES = 2 << 10;
  private static final int STEP_BYTES = 12 << 10;

  private final byte[] file;
  private int offset;

  private SimulatedExporter(byte[] file) {
    this.file = file;
  }

  static @Nullable GroupExporter openIfLarge(StorageReader source, int groupId) {
    var writer = new ByteWriter(MIN_FILE_BYTES);
    source.scan(
        Storage.createGroupPrefix(groupId),
        Storage.createGroupPrefix(groupId + 1),
        /* descending= */ false,
        (key, value) -> {
          writer.writeBytes(key);
          writer.writeBytes(value);
          return true;
        });
    return writer.getSize() < MIN_FILE_BYTES ? null : new SimulatedExporter(writer.toByteArray());
  }

  /** Passes the pairs of {@code file}, the concatenation of all parts, to {@code loader}. */
  static void putPairs(byte[] file, GroupLoader loader) {
    var reader = new ByteReader(file, 0, file.length);
    while (reader.getRemaining() > 0) {
      loader.put(reader.readBytes(), reader.readBytes());
    }
  }

  @Override
  public List<byte[]> exportParts(int partBytes) {
    var parts = new ArrayList<byte[]>();
    while (offset < file.length && parts.size() * partBytes < STEP_BYTES) {
      parts.add(Arrays.copyOfRange(file, offset, Math.min(file.length, offset + partBytes)));
      offset += parts.getLast().length;
    }
    return parts;
  }

  @Override
  public void close() {}
}
