package io.kindb.replication.wal;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.UnknownFormatException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The layout of frames and records.
 *
 * <pre>
 * frame:  position (8) | version (1) | body length (4) | body CRC (4) | header CRC (4) | records
 * record: content length (4) | content CRC (4) | content
 * </pre>
 *
 * <p>A frame names its own position, which tells it from the older frames in a reused file. The
 * header CRC is salted per store, so neither user data nor another store's file can pass for a
 * frame.
 */
final class FrameFormat {
  static final int HEADER_BYTES = 21;
  static final int RECORD_HEADER_BYTES = 8;

  private static final int VERSION = 1;
  private static final int VERSION_OFFSET = 8;
  private static final int BODY_LENGTH_OFFSET = 9;
  private static final int BODY_CHECKSUM_OFFSET = 13;
  private static final int HEADER_CHECKSUM_OFFSET = 17;

  private final int salt;

  FrameFormat(int salt) {
    this.salt = salt;
  }

  /** Fills in the header that precedes the records in {@code frame}. */
  void writeHeader(PendingFrame frame) {
    List<ByteBuffer> parts = frame.listParts();
    parts.getFirst().position(HEADER_BYTES);
    var bodyChecksum = new CRC32C();
    parts.forEach(bodyChecksum::update);
    byte[] header = frame.buffer.getBuffer();
    Bytes.setLong(header, 0, frame.position);
    header[VERSION_OFFSET] = VERSION;
    Bytes.setInt(header, BODY_LENGTH_OFFSET, frame.getSizeBytes() - HEADER_BYTES);
    Bytes.setInt(header, BODY_CHECKSUM_OFFSET, (int) bodyChecksum.getValue());
    Bytes.setInt(header, HEADER_CHECKSUM_OFFSET, computeHeaderChecksum(header, 0));
  }

  /** Returns the position of the frame at {@code offset}, or -1 if no valid header is there. */
  long readPosition(byte[] bytes, int offset) {
    if (bytes.length - offset < HEADER_BYTES
        || Bytes.getInt(bytes, offset + HEADER_CHECKSUM_OFFSET)
            != computeHeaderChecksum(bytes, offset)) {
      return -1;
    }
    UnknownFormatException.checkVersion(
        "a WAL frame", bytes[offset + VERSION_OFFSET] & 0xFF, VERSION);
    return Bytes.getLong(bytes, offset);
  }

  /** Returns the length of the intact frame for {@code position} at {@code offset}, or -1. */
  int readFrameLength(byte[] bytes, int offset, long position) {
    if (readPosition(bytes, offset) != position) {
      return -1;
    }
    int bodyLength = Bytes.getInt(bytes, offset + BODY_LENGTH_OFFSET);
    boolean isIntact =
        bodyLength <= bytes.length - offset - HEADER_BYTES
            && Bytes.getInt(bytes, offset + BODY_CHECKSUM_OFFSET)
                == Checksums.compute(bytes, offset + HEADER_BYTES, bodyLength);
    return isIntact ? HEADER_BYTES + bodyLength : -1;
  }

  /**
   * Searches for a header after {@code offset} in a segment that starts at {@code basePosition}.
   */
  boolean hasLaterFrame(byte[] segment, int offset, long basePosition) {
    for (int next = offset + 1; next + HEADER_BYTES <= segment.length; next++) {
      if (Bytes.getLong(segment, next) == basePosition + next && readPosition(segment, next) >= 0) {
        return true;
      }
    }
    return false;
  }

  private int computeHeaderChecksum(byte[] bytes, int offset) {
    return Checksums.compute(bytes, offset, HEADER_CHECKSUM_OFFSET) ^ salt;
  }
}
