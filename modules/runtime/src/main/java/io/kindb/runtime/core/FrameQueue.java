package io.kindb.runtime.core;

import io.kindb.runtime.ByteWriter;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The unsent frames of one connection, whose lock guards them. Each starts with an empty header.
 */
final class FrameQueue {
  static final int HEADER_BYTES = Long.BYTES + RoundTripMeter.HEADER_BYTES;

  /** A frame of this size gets no further message. */
  static final int FULL_FRAME_BYTES = 128 << 10;

  private static final int MAX_RETAINED_BUFFER_BYTES = 512 << 10;

  private final ArrayDeque<ByteWriter> frames = new ArrayDeque<>(2);
  private final ArrayDeque<ByteWriter> spareBuffers = new ArrayDeque<>(2);
  private int sizeBytes;

  int getSizeBytes() {
    return sizeBytes;
  }

  int getFrameCount() {
    return frames.size();
  }

  /** Takes over {@code frame} if it is full, and otherwise copies its messages. */
  void addMessages(ByteWriter frame) {
    if (frame.getSize() >= FULL_FRAME_BYTES) {
      frames.add(frame);
      sizeBytes += frame.getSize();
      return;
    }
    int offset = HEADER_BYTES;
    if (frames.isEmpty() || frames.getLast().getSize() >= FULL_FRAME_BYTES) {
      frames.add(spareBuffers.isEmpty() ? new ByteWriter() : spareBuffers.pop());
      offset = 0;
    }
    frames.getLast().writeRaw(frame.getBuffer(), offset, frame.getSize() - offset);
    sizeBytes += frame.getSize() - offset;
  }

  @Nullable ByteWriter pollFrame() {
    ByteWriter frame = frames.poll();
    sizeBytes -= frame == null ? 0 : frame.getSize();
    return frame;
  }

  /** Keeps two buffers: one fills while the other is being sent. */
  void recycleFrame(ByteWriter frame) {
    if (spareBuffers.size() < 2 && frame.getBuffer().length <= MAX_RETAINED_BUFFER_BYTES) {
      frame.truncate(0);
      spareBuffers.push(frame);
    }
  }

  void discardFrames() {
    frames.clear();
    spareBuffers.clear();
    sizeBytes = 0;
  }
}
