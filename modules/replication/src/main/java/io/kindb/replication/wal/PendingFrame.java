package io.kindb.replication.wal;

import io.kindb.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The records that the next sync covers. Small payloads are copied into one buffer. Large ones are
 * kept by reference, so that no event loop copies them and the buffer stays small enough to reuse.
 */
final class PendingFrame {
  private static final int MAX_COPIED_PAYLOAD_BYTES = 4 << 10;

  /** A payload that belongs before {@code bufferOffset}. */
  private record Attachment(int bufferOffset, byte[] payload) {}

  final long position;
  final ByteWriter buffer;
  final List<WalWriter> writers = new ArrayList<>();
  private final List<Attachment> attachments = new ArrayList<>();
  private int sizeBytes = FrameFormat.HEADER_BYTES;
  private int recordCount;

  /** Takes over {@code buffer}, whose capacity must cover a frame header. */
  PendingFrame(long position, ByteWriter buffer) {
    this.position = position;
    this.buffer = buffer;
    buffer.truncate(FrameFormat.HEADER_BYTES);
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Returns the record's position. */
  long addRecord(ByteWriter prefix, byte[] payload) {
    long recordPosition = position + sizeBytes;
    buffer.writeRaw(prefix.getBuffer(), 0, prefix.getSize());
    if (payload.length > MAX_COPIED_PAYLOAD_BYTES) {
      attachments.add(new Attachment(buffer.getSize(), payload));
    } else {
      buffer.writeRaw(payload);
    }
    sizeBytes = Math.addExact(sizeBytes, prefix.getSize() + payload.length);
    recordCount++;
    return recordPosition;
  }

  void addWriter(WalWriter writer) {
    if (!writers.contains(writer)) {
      writers.add(writer);
    }
  }

  /** Returns the frame's bytes in order. The first part starts with the space for the header. */
  List<ByteBuffer> listParts() {
    var parts = new ArrayList<ByteBuffer>();
    int offset = 0;
    for (Attachment attachment : attachments) {
      parts.add(ByteBuffer.wrap(buffer.getBuffer(), offset, attachment.bufferOffset - offset));
      parts.add(ByteBuffer.wrap(attachment.payload));
      offset = attachment.bufferOffset;
    }
    parts.add(ByteBuffer.wrap(buffer.getBuffer(), offset, buffer.getSize() - offset));
    return parts;
  }
}
