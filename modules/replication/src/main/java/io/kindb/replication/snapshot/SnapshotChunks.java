package io.kindb.replication.snapshot;

import io.kindb.replication.wal.Checksums;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.UnknownFormatException;
import io.kindb.storage.GroupExporter;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The format of a chunk, on the wire and in a staged file: its total length (4), the CRC of the
 * rest (4), a version (1), then the content. That of version 1 is keys and values with their
 * lengths, and that of version 2 is a part of a {@link GroupExporter}.
 */
final class SnapshotChunks {
  /** {@code nextKey} is where the next chunk starts, or null after the last one. */
  record Encoded(byte[] bytes, byte @Nullable [] nextKey) {}

  private static final int PAIRS_VERSION = 1;
  private static final int FILE_PART_VERSION = 2;
  private static final int CONTENT_OFFSET = 8;

  private SnapshotChunks() {}

  /** Blocks to read pairs from {@code [startKey, endKey)} until they fill {@code targetBytes}. */
  static Encoded encodeChunk(
      StorageReader reader, byte[] startKey, byte[] endKey, int targetBytes) {
    var writer = new ByteWriter(targetBytes + targetBytes / 8 + CONTENT_OFFSET);
    writer.truncate(CONTENT_OFFSET);
    writer.writeByte(PAIRS_VERSION);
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
    return new Encoded(
        sealChunk(writer.toByteArray()),
        lastKeys.isEmpty() ? null : Bytes.computeSuccessor(lastKeys.getFirst()));
  }

  static byte[] encodeFilePart(byte[] part) {
    byte[] chunk = new byte[CONTENT_OFFSET + 1 + part.length];
    chunk[CONTENT_OFFSET] = FILE_PART_VERSION;
    System.arraycopy(part, 0, chunk, CONTENT_OFFSET + 1, part.length);
    return sealChunk(chunk);
  }

  static boolean isIntact(byte[] chunk) {
    return chunk.length > CONTENT_OFFSET
        && Bytes.getInt(chunk, 0) == chunk.length
        && Bytes.getInt(chunk, Integer.BYTES) == computeChecksum(chunk);
  }

  static boolean isFilePart(byte[] chunk) {
    return chunk[CONTENT_OFFSET] == FILE_PART_VERSION;
  }

  static void loadChunk(byte[] chunk, GroupLoader loader) {
    if (isFilePart(chunk)) {
      loader.addFilePart(Arrays.copyOfRange(chunk, CONTENT_OFFSET + 1, chunk.length));
      return;
    }
    var reader = new ByteReader(chunk, CONTENT_OFFSET, chunk.length - CONTENT_OFFSET);
    UnknownFormatException.checkVersion("a snapshot chunk", reader.readByte(), PAIRS_VERSION);
    while (reader.getRemaining() > 0) {
      loader.put(reader.readBytes(), reader.readBytes());
    }
  }

  private static byte[] sealChunk(byte[] chunk) {
    Bytes.setInt(chunk, 0, chunk.length);
    Bytes.setInt(chunk, Integer.BYTES, computeChecksum(chunk));
    return chunk;
  }

  private static int computeChecksum(byte[] chunk) {
    return Checksums.compute(chunk, CONTENT_OFFSET, chunk.length - CONTENT_OFFSET);
  }
}
