package io.kindb.runtime.netty;

import io.kindb.runtime.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames. A frame is its length, the complement of the length, the CRC32C
 * of its content, and the content. Each byte is copied once, into the frame's own array.
 */
final class FrameDecoder {
  private static final int HEADER_SIZE_BYTES = 3 * Integer.BYTES;

  private final byte[] header = new byte[HEADER_SIZE_BYTES];
  private byte @Nullable [] content;
  private int filledBytes;

  static ByteBuf encodeFrame(ByteBufAllocator allocator, byte[] content, int length) {
    return writeHeader(allocator.ioBuffer(HEADER_SIZE_BYTES + length), content, length)
        .writeBytes(content, 0, length);
  }

  static ByteBuf writeHeader(ByteBuf target, byte[] content, int length) {
    return target.writeInt(length).writeInt(~length).writeInt(computeChecksum(content, length));
  }

  /**
   * Returns the next frame, or null after consuming all of {@code input} without completing one.
   */
  byte @Nullable [] decodeFrame(ByteBuf input, int maxLength) {
    if (content == null) {
      if (!fillArray(header, input)) {
        return null;
      }
      int length = Bytes.getInt(header, 0);
      if (length < 0 || length > maxLength || Bytes.getInt(header, Integer.BYTES) != ~length) {
        throw new IllegalArgumentException(
            "a frame header is corrupt: length=%d, maxLength=%d".formatted(length, maxLength));
      }
      content = new byte[length];
    }
    byte[] frame = content;
    if (!fillArray(frame, input)) {
      return null;
    }
    content = null;
    if (computeChecksum(frame, frame.length) != Bytes.getInt(header, 2 * Integer.BYTES)) {
      throw new IllegalArgumentException(
          "a frame of length=%d has a wrong checksum".formatted(frame.length));
    }
    return frame;
  }

  /** Returns the length of the frame that has arrived in part, or 0. */
  int getIncompleteLength() {
    return content == null ? 0 : content.length;
  }

  private boolean fillArray(byte[] target, ByteBuf input) {
    int byteCount = Math.min(target.length - filledBytes, input.readableBytes());
    input.readBytes(target, filledBytes, byteCount);
    filledBytes += byteCount;
    if (filledBytes < target.length) {
      return false;
    }
    filledBytes = 0;
    return true;
  }

  private static int computeChecksum(byte[] content, int length) {
    var checksum = new CRC32C();
    checksum.update(content, 0, length);
    return (int) checksum.getValue();
  }
}
