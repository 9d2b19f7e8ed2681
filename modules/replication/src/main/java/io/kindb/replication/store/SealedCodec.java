package io.kindb.replication.store;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.wal.Checksums;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Disk;
import io.kindb.runtime.codec.RecordCodec;
import org.jspecify.annotations.Nullable;

/** Stores a record with a format version before it and a checksum after it. */
public final class SealedCodec<T> {
  private final Class<T> type;
  private final ClusterVersion version;
  private final Codec<T> codec;

  /** Creates a codec that always writes {@code version}, and reads no later one. */
  public SealedCodec(Class<T> type, int version) {
    this(type, ClusterVersion.createFixed(version));
  }

  public SealedCodec(Class<T> type, ClusterVersion version) {
    this.type = type;
    this.version = version;
    this.codec = RecordCodec.create(type);
  }

  public byte[] encode(T value) {
    ByteWriter writer = version.createWriter(64);
    writer.referenceLargeArrays();
    codec.write(writer, value);
    byte[] bytes = writer.toByteArray(Integer.BYTES);
    int length = bytes.length - Integer.BYTES;
    Bytes.setInt(bytes, length, Checksums.compute(bytes, 0, length));
    return bytes;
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
    return codec.readToEnd(version.openReader(bytes, length, sourceName));
  }

  /** Blocks to read a file that {@link #encode} filled. Returns null if it is absent. */
  public @Nullable T readFile(Disk disk, String name) {
    byte[] content = disk.readFile(name);
    return content == null ? null : decode(content, "file " + name);
  }
}
