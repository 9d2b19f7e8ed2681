package io.kindb.replication.store;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.wal.Checksums;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Disk;
import io.kindb.runtime.RecordCodec;
import org.jspecify.annotations.Nullable;

/** Stores a record with a format version before it and a checksum after it. */
public final class SealedCodec<T> {
  private final Class<T> type;
  private final int version;
  private final Codec<T> codec;

  public SealedCodec(Class<T> type, int version) {
    this.type = type;
    this.version = version;
    this.codec = RecordCodec.create(type);
  }

  public byte[] encode(T value) {
    var writer = new ByteWriter();
    writer.writeByte(version);
    codec.write(writer, value);
    writer.writeInt(Checksums.compute(writer.getBuffer(), 0, writer.getSize()));
    return writer.toByteArray();
  }

  /** Throws {@link InvalidStoreException} if the checksum does not match. */
  public T decode(byte[] bytes) {
    return decode(bytes, "a stored " + type.getSimpleName());
  }

  private T decode(byte[] bytes, String sourceName) {
    int length = bytes.length - Integer.BYTES;
    if (length < 1 || Bytes.getInt(bytes, length) != Checksums.compute(bytes, 0, length)) {
      throw new InvalidStoreException(sourceName + " fails its checksum");
    }
    if (bytes[0] != version) {
      throw new IllegalStateException(
          "%s has version=%d, expected %d".formatted(sourceName, bytes[0], version));
    }
    return codec.read(new ByteReader(bytes, 1, length - 1));
  }

  /** Blocks to read a file that {@link #encode} filled. Returns null if it is absent. */
  public @Nullable T readFile(Disk disk, String name) {
    byte[] content = disk.readFile(name);
    return content == null ? null : decode(content, "file " + name);
  }
}
