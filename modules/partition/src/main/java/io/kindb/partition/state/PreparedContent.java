package io.kindb.partition.state;

import static java.util.Objects.requireNonNull;

import io.kindb.partition.protocol.Write;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mutation and the locks of a prepared transaction. A follower, and the leader if they are
 * many, keeps them encoded, as one array, and decodes the mutation only to apply it. Otherwise the
 * collector would copy a dozen objects per row of a large transaction while its other participants
 * vote.
 */
public final class PreparedContent {
  private record Decoded(Mutation mutation, List<RowLock> locks) {}

  /** A part of an array, such as a log entry, that is shared instead of copied. */
  private record Encoded(byte[] buffer, int offset, int length, int formatVersion) {
    ByteReader createReader() {
      var reader = new ByteReader(buffer, offset, length);
      reader.setFormatVersion(formatVersion);
      return reader;
    }
  }

  private static final Codec<Mutation> MUTATION_CODEC = RecordCodec.create(Mutation.class);
  private static final Codec<Decoded> DECODED_CODEC = RecordCodec.create(Decoded.class);

  public static final Codec<PreparedContent> CODEC =
      new Codec<>() {
        @Override
        public void write(ByteWriter writer, PreparedContent content) {
          writer.writeVarInt(content.keyCount);
          writer.writeVarInt(content.dataBytes);
          int lengthOffset = writer.beginLengthPrefix();
          Encoded encoded = content.encoded;
          if (encoded != null && encoded.formatVersion == writer.getFormatVersion()) {
            writer.writeRaw(encoded.buffer, encoded.offset, encoded.length);
          } else {
            DECODED_CODEC.write(writer, content.decode());
          }
          writer.finishLengthPrefix(lengthOffset);
        }

        @Override
        public PreparedContent read(ByteReader reader) {
          int keyCount = reader.readVarInt();
          int dataBytes = reader.readVarInt();
          int length = reader.readInt();
          return new PreparedContent(
              keyCount,
              dataBytes,
              null,
              new Encoded(
                  reader.getBuffer(), reader.skip(length), length, reader.getFormatVersion()));
        }
      };

  private final int keyCount;
  private final int dataBytes;
  private final @Nullable Decoded decoded;
  private final @Nullable Encoded encoded;

  private PreparedContent(
      int keyCount, int dataBytes, @Nullable Decoded decoded, @Nullable Encoded encoded) {
    this.keyCount = keyCount;
    this.dataBytes = dataBytes;
    this.decoded = decoded;
    this.encoded = encoded;
  }

  public static PreparedContent of(Mutation mutation, List<RowLock> locks) {
    int dataBytes = mutation.details() == null ? 0 : mutation.details().computeSizeBytes();
    for (DeleteLog.EncodedPage page : mutation.deletePages()) {
      dataBytes += page.content().length;
    }
    for (RowLock lock : locks) {
      dataBytes += lock.key().length;
    }
    for (Write write : mutation.writes()) {
      dataBytes +=
          write.key().length + (write instanceof Write.PutRow put ? put.payload().length : 0);
    }
    return new PreparedContent(
        locks.size() + mutation.writes().size(), dataBytes, new Decoded(mutation, locks), null);
  }

  /** Returns the same content as one array. */
  public PreparedContent toEncoded() {
    var writer = new ByteWriter(estimateEncodedBytes());
    DECODED_CODEC.write(writer, requireNonNull(decoded));
    return new PreparedContent(
        keyCount,
        dataBytes,
        null,
        new Encoded(writer.getBuffer(), 0, writer.getSize(), writer.getFormatVersion()));
  }

  /** Returns the number of locks and writes. */
  public int getKeyCount() {
    return keyCount;
  }

  /** Returns the total length of the keys and payloads. */
  public int getDataBytes() {
    return dataBytes;
  }

  /** If the content is encoded, each call decodes the mutation again. */
  public Mutation readMutation() {
    return decoded != null
        ? decoded.mutation
        : MUTATION_CODEC.read(requireNonNull(encoded).createReader());
  }

  public List<RowLock> readLocks() {
    return decode().locks;
  }

  private Decoded decode() {
    return decoded != null
        ? decoded
        : DECODED_CODEC.readToEnd(requireNonNull(encoded).createReader());
  }

  int estimateEncodedBytes() {
    if (decoded == null) {
      return requireNonNull(encoded).length;
    }
    long byteCount = decoded.mutation.estimateEncodedBytes();
    for (RowLock lock : decoded.locks) {
      byteCount += Mutation.ENCODING_BYTES_PER_KEY + lock.key().length;
    }
    return Math.toIntExact(byteCount);
  }
}
