package io.kindb.replication.wal;

import io.kindb.replication.ReplicationOptions;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Disk;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The shared log with group commit. Thread-safe.
 *
 * <p>Loops add records to the pending frame through their {@link WalWriter}, and one of them at a
 * time has a worker write and sync it. After a failed write or sync, the durable position never
 * advances again.
 *
 * <p>A sync costs as much CPU as dozens of records. The more records a frame held, the longer the
 * next one therefore collects, up to a limit. A lone client is never delayed. See
 * journal/design/wal-group-commit.md.
 */
public final class WriteAheadLog implements AutoCloseable {
  /** Receives the records that recovery finds, in order. */
  public interface RecordVisitor {
    void visitRecord(long position, ByteReader content);
  }

  public static final long NOT_SYNCING = -1;

  static final long NO_SYNC_NEEDED = -1;

  private static final long SYNC_INTERVAL_NANOS_PER_RECORD = 20_000;
  private static final long MIN_SYNC_INTERVAL_NANOS = 1_000_000;
  private static final long MAX_SYNC_INTERVAL_NANOS = 2_000_000;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final int MAX_REUSED_BUFFER_BYTES = 4 << 20;

  private final SegmentFiles segments;
  private final FrameFormat format;
  private PendingFrame pendingFrame;
  private ByteWriter spareBuffer = new ByteWriter(BUFFER_BYTES);
  private long lastSyncNanos;
  private long syncIntervalNanos;
  private boolean isSyncing;
  private volatile boolean isBacklogged;
  private volatile long durablePosition;
  private volatile LongConsumer syncListener = _ -> {};

  private WriteAheadLog(SegmentFiles segments, FrameFormat format, long endPosition) {
    this.segments = segments;
    this.format = format;
    durablePosition = endPosition;
    pendingFrame = new PendingFrame(endPosition, new ByteWriter(BUFFER_BYTES));
  }

  /**
   * Replays the records from {@code replayPosition}, which is zero or an earlier durable position.
   *
   * @param salt a random number that is constant for the life of the store
   * @param isTruncationAccepted whether a log that ends before {@code replayPosition} resumes there
   * @throws InvalidStoreException if the log is corrupt anywhere but in its last frame
   */
  public static WriteAheadLog open(
      Disk disk,
      ReplicationOptions options,
      int salt,
      long replayPosition,
      boolean isTruncationAccepted,
      RecordVisitor visitor) {
    var segments = new SegmentFiles(disk, options);
    var format = new FrameFormat(salt);
    try {
      long endPosition =
          new WalRecovery(segments, format, visitor)
              .replayFrom(replayPosition, isTruncationAccepted);
      return new WriteAheadLog(segments, format, endPosition);
    } catch (RuntimeException exception) {
      segments.close();
      throw exception;
    }
  }

  public static boolean hasSegments(Disk disk) {
    return !disk.listFiles(SegmentFiles.DIRECTORY).isEmpty();
  }

  /** Ignores other files, such as a .keep, unless they have been reused as segments. */
  public static boolean hasOwnSegments(Disk disk, int salt) {
    for (String name : disk.listFiles(SegmentFiles.DIRECTORY)) {
      if (name.endsWith(".wal")
          || new SegmentFiles.Segment(name, disk).readBasePosition(new FrameFormat(salt)) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** {@code listener} gets the end of each synced frame before it counts as durable. May block. */
  public void setSyncListener(LongConsumer listener) {
    syncListener = listener;
  }

  /** Returns the end of the last synced frame. It never decreases, also across restarts. */
  public long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the position of the frame that is being written, or {@link #NOT_SYNCING}. */
  public synchronized long getSyncingPosition() {
    return isSyncing ? durablePosition : NOT_SYNCING;
  }

  /** Returns the position below which records can no longer be read. */
  public long getStartPosition() {
    return segments.getStartPosition();
  }

  boolean isBacklogged() {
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

  /**
   * Blocks to delete the segments that an earlier process had retained, apart from a few spares.
   */
  public void deleteSurplusSpares() {
    segments.deleteSurplusSpares();
  }

  @Override
  public void close() {
    segments.close();
  }

  /** Adds a record that consists of {@code prefix} and {@code payload}. Returns its position. */
  synchronized long appendRecord(WalWriter writer, ByteWriter prefix, byte[] payload) {
    long position = pendingFrame.addRecord(prefix, payload);
    pendingFrame.addWriter(writer);
    if (pendingFrame.getSizeBytes() > writer.getMaxBacklogBytes()) {
      isBacklogged = true;
    }
    return position;
  }

  /**
   * Tries to make the caller the one that syncs the pending frame, at least {@code
   * minIntervalNanos} after the start of the previous sync.
   *
   * @return zero if the caller must run {@link #syncPendingFrame}; the nanoseconds after which to
   *     try again; or {@link #NO_SYNC_NEEDED} if nothing is pending or a running sync will notify
   *     the caller
   */
  synchronized long claimSync(long nowNanos, long minIntervalNanos) {
    if (isSyncing || pendingFrame.getRecordCount() == 0) {
      return NO_SYNC_NEEDED;
    }
    long intervalNanos = Math.max(syncIntervalNanos, minIntervalNanos);
    if (nowNanos - lastSyncNanos < intervalNanos) {
      return intervalNanos - (nowNanos - lastSyncNanos);
    }
    isSyncing = true;
    lastSyncNanos = nowNanos;
    return 0;
  }

  /** Blocks to write and sync one frame, then notifies the loops that have anything to do. */
  void syncPendingFrame(WalWriter caller) {
    PendingFrame frame = takeFrame();
    format.writeHeader(frame);
    segments.writeFrame(frame);
    long endPosition = frame.position + frame.getSizeBytes();
    syncListener.accept(endPosition);
    durablePosition = endPosition;
    for (WalWriter writer : finishSync(frame)) {
      if (!writer.equals(caller)) {
        writer.notifySynced();
      }
    }
  }

  private synchronized PendingFrame takeFrame() {
    PendingFrame frame = pendingFrame;
    long intervalNanos = (pendingFrame.getRecordCount() - 1) * SYNC_INTERVAL_NANOS_PER_RECORD;
    syncIntervalNanos =
        intervalNanos < MIN_SYNC_INTERVAL_NANOS
            ? 0
            : Math.min(intervalNanos, MAX_SYNC_INTERVAL_NANOS);
    pendingFrame = new PendingFrame(frame.position + frame.getSizeBytes(), spareBuffer);
    isBacklogged = false;
    return frame;
  }

  /**
   * Returns the writers of {@code frame}, and those of the next frame, which one of them must
   * claim.
   */
  private synchronized List<WalWriter> finishSync(PendingFrame frame) {
    boolean isReusable = frame.buffer.getBuffer().length <= MAX_REUSED_BUFFER_BYTES;
    spareBuffer = isReusable ? frame.buffer : new ByteWriter(BUFFER_BYTES);
    isSyncing = false;
    pendingFrame.writers.forEach(frame::addWriter);
    return frame.writers;
  }
}
