package io.kindb.replication.snapshot;

import io.kindb.replication.wal.Checksums;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.UnknownFormatException;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The format of a chunk, on the wire and in a staged file: its total length (4), the CRC of the
 * rest (4), a version (1), then keys and values with their lengths.
 */
final class SnapshotChunks {
  /** {@code nextKey} is where the next chunk starts, or null after the last one. */
  record Encoded(byte[] bytes, byte @Nullable [] nextKey) {}

  private static final int VERSION = 1;
  private static final int CONTENT_OFFSET = 8;

  private SnapshotChunks() {}

  /** Blocks to read pairs from {@code [startKey, endKey)} until they fill {@code targetBytes}. */
  static Encoded encodeChunk(
      StorageReader reader, byte[] startKey, byte[] endKey, int targetBytes) {
    var writer = new ByteWriter(targetBytes + targetBytes / 8 + CONTENT_OFFSET);
    writer.truncate(CONTENT_OFFSET);
    writer.writeByte(VERSION);
    var lastKeys = new ArrayList<byte[]>(1);
    reader.scan(
        startKey,
        endKey,
        /* descending= */ false,
        (key, value) -> {
          writer.writeBytes(key);
          writer.writeBytes(value);
          if (writer.getSize() >= targetBytes) {
            lastKeys.add(key);
          }
          return lastKeys.isEmpty();
        });
    byte[] bytes = writer.toByteArray();
    Bytes.setInt(bytes, 0, bytes.length);
    Bytes.setInt(bytes, Integer.BYTES, computeChecksum(bytes));
    return new Encoded(
        bytes, lastKeys.isEmpty() ? null : Bytes.computeSuccessor(lastKeys.getFirst()));
  }

  static boolean isIntact(byte[] chunk) {
    return chunk.length > CONTENT_OFFSET
        && Bytes.getInt(chunk, 0) == chunk.length
        && Bytes.getInt(chunk, Integer.BYTES) == computeChecksum(chunk);
  }

  static void putPairs(byte[] chunk, GroupLoader loader) {
    var reader = new ByteReader(chunk, CONTENT_OFFSET, chunk.length - CONTENT_OFFSET);
    UnknownFormatException.checkVersion("a snapshot chunk", reader.readByte(), VERSION);
    while (reader.getRemaining() > 0) {
      loader.put(reader.readBytes(), reader.readBytes());
    }
  }

  private static int computeChecksum(byte[] chunk) {
    return Checksums.compute(chunk, CONTENT_OFFSET, chunk.length - CONTENT_OFFSET);
  }
}
