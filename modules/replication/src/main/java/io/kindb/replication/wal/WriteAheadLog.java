package io.kindb.replication.wal;

import io.kindb.replication.ReplicationOptions;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shared log with group commit. Thread-safe.
 *
 * <p>Loops copy records into the pending frame through their {@link WalWriter}. One worker at a
 * time writes and syncs frames until none is pending, so a frame holds whatever all loops appended
 * during the previous sync. After a failed write or sync, the durable position never advances
 * again.
 */
public final class WriteAheadLog implements AutoCloseable {
  /** Receives the records that recovery finds, in order. */
  public interface RecordVisitor {
    void visitRecord(long position, ByteReader content);
  }

  private record Frame(long position, ByteWriter bytes, List<WalWriter> writers) {}

  private static final int BUFFER_BYTES = 16 << 10;
  private static final int MAX_REUSED_BUFFER_BYTES = 4 << 20;
  private static final long MAX_BACKLOG_BYTES = 32 << 20;
  private static final byte[] BLANK_HEADER = new byte[FrameFormat.HEADER_BYTES];

  private final SegmentFiles segments;
  private final FrameFormat format;
  private Frame pendingFrame;
  private ByteWriter spareBuffer = new ByteWriter(BUFFER_BYTES);
  private boolean isSyncing;
  private volatile boolean isBacklogged;
  private volatile long durablePosition;

  private WriteAheadLog(SegmentFiles segments, FrameFormat format, long endPosition) {
    this.segments = segments;
    this.format = format;
    durablePosition = endPosition;
    pendingFrame = createFrame(endPosition, new ByteWriter(BUFFER_BYTES));
  }

  /**
   * Replays the records from {@code replayPosition}, which is zero or an earlier durable position.
   *
   * @param salt a random number that is constant for the life of the store
   * @throws InvalidStoreException if the log is corrupt anywhere but in its last frame
   */
  public static WriteAheadLog open(
      Disk disk, ReplicationOptions options, int salt, long replayPosition, RecordVisitor visitor) {
    var segments = new SegmentFiles(disk, options);
    var format = new FrameFormat(salt);
    try {
      long endPosition = new WalRecovery(segments, format, visitor).replayFrom(replayPosition);
      return new WriteAheadLog(segments, format, endPosition);
    } catch (RuntimeException exception) {
      segments.close();
      throw exception;
    }
  }

  /** Returns the end of the last synced frame. It never decreases, also across restarts. */
  public long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the position below which records can no longer be read. */
  public long getStartPosition() {
    return segments.getStartPosition();
  }

  public boolean isBacklogged() {
    return isBacklogged;
  }

  /**
   * Blocks to read the durable record at {@code position}. Returns null if it was reclaimed.
   *
   * @throws InvalidStoreException if the record fails its checksum
   */
  public @Nullable ByteReader readRecord(long position) {
    return segments.readRecord(position);
  }

  /** Blocks to release the segments that lie wholly below {@code position}. */
  public void reclaimSegments(long position) {
    segments.reclaimSegments(position);
  }

  @Override
  public void close() {
    segments.close();
  }

  /** Adds a record that consists of {@code prefix} and {@code payload}. Returns its position. */
  synchronized long appendRecord(WalWriter writer, ByteWriter prefix, byte[] payload) {
    ByteWriter bytes = pendingFrame.bytes;
    long position = pendingFrame.position + bytes.getSize();
    bytes.writeRaw(prefix.getBuffer(), 0, prefix.getSize());
    bytes.writeRaw(payload);
    if (!pendingFrame.writers.contains(writer)) {
      pendingFrame.writers.add(writer);
    }
    if (bytes.getSize() > MAX_BACKLOG_BYTES) {
      isBacklogged = true;
    }
    return position;
  }

  /** Returns true if the caller must run {@link #syncPendingFrames} because no worker does. */
  synchronized boolean claimSync() {
    boolean isClaimed = !isSyncing && !pendingFrame.writers.isEmpty();
    isSyncing |= isClaimed;
    return isClaimed;
  }

  /** Blocks until no frame is pending. */
  void syncPendingFrames() {
    for (Frame frame = takeFrame(null); frame != null; frame = takeFrame(frame.bytes)) {
      int length = frame.bytes.getSize();
      format.writeHeader(frame.bytes.getBuffer(), length, frame.position);
      segments.writeFrame(frame.position, frame.bytes.getBuffer(), length);
      durablePosition = frame.position + length;
      frame.writers.forEach(WalWriter::notifyDurable);
    }
  }

  private synchronized @Nullable Frame takeFrame(@Nullable ByteWriter writtenBuffer) {
    if (writtenBuffer != null) {
      boolean isReusable = writtenBuffer.getBuffer().length <= MAX_REUSED_BUFFER_BYTES;
      spareBuffer = isReusable ? writtenBuffer : new ByteWriter(BUFFER_BYTES);
    }
    Frame frame = pendingFrame;
    if (frame.writers.isEmpty()) {
      isSyncing = false;
      return null;
    }
    pendingFrame = createFrame(frame.position + frame.bytes.getSize(), spareBuffer);
    isBacklogged = false;
    return frame;
  }

  private static Frame createFrame(long position, ByteWriter buffer) {
    buffer.truncate(0);
    buffer.writeRaw(BLANK_HEADER);
    return new Frame(position, buffer, new ArrayList<>());
  }
}
