package io.kindb.control.image;

import io.kindb.replication.InvalidStoreException;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Disk;
import io.kindb.runtime.Unit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A small file that holds one value, as {@code format(1) value crc32c(4)}. Its methods block. */
public record RecordFile<T>(Disk disk, String name, Codec<T> codec) {
  private static final int FORMAT_VERSION = 1;

  /**
   * Returns the value, or null if the file is absent.
   *
   * @throws InvalidStoreException if the file is corrupt
   */
  public @Nullable T readValue() {
    byte[] content = disk.readFile(name);
    if (content == null) {
      return null;
    }
    int length = content.length - Integer.BYTES;
    if (length < 1 || Bytes.getInt(content, length) != computeChecksum(content, length)) {
      throw new InvalidStoreException("file %s fails its checksum".formatted(name));
    }
    var reader = new ByteReader(content);
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalStateException(
          "file %s has format version %d, expected %d"
              .formatted(name, formatVersion, FORMAT_VERSION));
    }
    return codec.read(reader);
  }

  /** Returns the value of a file that is only a cache, or null if it is absent or corrupt. */
  public @Nullable T readCachedValue() {
    try {
      return readValue();
    } catch (InvalidStoreException _) {
      return null;
    }
  }

  /** Replaces the value atomically and durably. */
  public Unit writeValue(T value) {
    var writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    codec.write(writer, value);
    writer.writeInt(computeChecksum(writer.getBuffer(), writer.getSize()));
    disk.replaceFile(name, writer.toByteArray());
    return Unit.VALUE;
  }

  private static int computeChecksum(byte[] content, int length) {
    var checksum = new CRC32C();
    checksum.update(content, 0, length);
    return (int) checksum.getValue();
  }
}
