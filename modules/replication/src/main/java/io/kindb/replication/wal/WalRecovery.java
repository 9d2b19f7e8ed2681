package io.kindb.replication.wal;

import io.kindb.replication.InvalidStoreException;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Disk;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the WAL after a restart and finds its end.
 *
 * <p>A frame is written only after its predecessor is synced. An invalid frame is therefore a torn
 * write if it is the last one, and corruption if any frame follows it.
 */
final class WalRecovery {
  private record StoredFrame(SegmentFiles.Segment segment, long offset, int length) {
    /**
     * Makes a frame durable that may be in the page cache only. A sync alone would not do after a
     * failed one, because Linux marks the pages that it could not write as clean.
     */
    void rewrite() {
      try (Disk.DiskFile file = segment.openFile()) {
        file.write(offset, file.read(offset, length), 0, length);
        file.sync();
      }
    }
  }

  private final SegmentFiles segments;
  private final FrameFormat format;
  private final WriteAheadLog.RecordVisitor visitor;
  private long position;
  private @Nullable StoredFrame lastFrame;

  WalRecovery(SegmentFiles segments, FrameFormat format, WriteAheadLog.RecordVisitor visitor) {
    this.segments = segments;
    this.format = format;
    this.visitor = visitor;
  }

  /** Visits the records from the frame at {@code replayPosition} on. Returns the end position. */
  long replayFrom(long replayPosition, boolean isTruncationAccepted) {
    segments.openFiles(format, replayPosition);
    NavigableMap<Long, SegmentFiles.Segment> liveSegments = segments.getLiveSegments();
    position = liveSegments.isEmpty() ? 0 : Math.min(liveSegments.firstKey(), replayPosition);
    liveSegments.forEach((base, segment) -> replaySegment(base, segment, replayPosition));
    for (SegmentFiles.Segment spare : segments.getSpareSegments()) {
      if (spare.readBasePosition(format) < 0
          && format.hasLaterFrame(spare.readAll(), 0, position)) {
        throw createCorruption("the first frame of " + spare.name() + " is invalid");
      }
    }
    if (position < replayPosition) {
      if (!isTruncationAccepted) {
        throw new InvalidStoreException(
            "WAL ends at position=%d, before the checkpoint at position=%d"
                .formatted(position, replayPosition));
      }
      return resumeAtCheckpoint(replayPosition);
    }
    if (lastFrame != null) {
      lastFrame.rewrite();
    }
    return position;
  }

  /**
   * Writes an empty frame at {@code replayPosition}, so that the next recovery reaches the
   * checkpoint. Storage has the effects of all earlier records. Returns the end position.
   */
  private long resumeAtCheckpoint(long replayPosition) {
    var frame = new PendingFrame(replayPosition, new ByteWriter(FrameFormat.HEADER_BYTES));
    format.writeHeader(frame);
    segments.replaceLiveSegments(replayPosition);
    segments.writeFrame(frame);
    return replayPosition + frame.getSizeBytes();
  }

  private void replaySegment(long basePosition, SegmentFiles.Segment segment, long replayPosition) {
    if (basePosition != position) {
      throw createCorruption(segment.name() + " starts at position=" + basePosition);
    }
    byte[] bytes = segment.readAll();
    int offset = 0;
    for (int length; (length = format.readFrameLength(bytes, offset, position)) > 0; ) {
      if (position >= replayPosition) {
        visitRecords(bytes, offset + FrameFormat.HEADER_BYTES, offset + length, basePosition);
      }
      lastFrame = new StoredFrame(segment, offset, length);
      offset += length;
      position += length;
    }
    if (format.hasLaterFrame(bytes, offset, basePosition)) {
      throw createCorruption("a frame follows an invalid one in " + segment.name());
    }
  }

  private void visitRecords(byte[] bytes, int startOffset, int endOffset, long basePosition) {
    for (int offset = startOffset; offset < endOffset; ) {
      int length = Bytes.getInt(bytes, offset);
      int contentOffset = offset + FrameFormat.RECORD_HEADER_BYTES;
      visitor.visitRecord(basePosition + offset, new ByteReader(bytes, contentOffset, length));
      offset = contentOffset + length;
    }
  }

  private InvalidStoreException createCorruption(String reason) {
    return new InvalidStoreException("WAL is corrupt at position=" + position + ": " + reason);
  }
}
