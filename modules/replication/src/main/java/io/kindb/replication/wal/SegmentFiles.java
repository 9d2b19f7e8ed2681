package io.kindb.replication.wal;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.ReplicationOptions;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The WAL's files: the live ones by the position of their first frame, and the spare ones that
 * await reuse. Thread-safe, with one writer at a time.
 */
final class SegmentFiles implements AutoCloseable {
  /** A file's name says nothing about its content, because a file cannot be renamed for reuse. */
  record Segment(String name, Disk.DiskFile file) {
    /** Returns the position of the first frame, or -1 if its header is invalid. */
    long readBasePosition(FrameFormat format) {
      return format.readPosition(file.read(0, FrameFormat.HEADER_BYTES), 0);
    }

    byte[] readAll() {
      return file.read(0, Math.toIntExact(file.getSizeBytes()));
    }
  }

  static final String DIRECTORY = "wal";
  private static final int READ_AHEAD_BYTES = 512;
  private static final int WRITE_BUFFER_BYTES = 128 << 10;
  private static final byte[] PADDING = new byte[256 << 10];

  private final Disk disk;
  private final int segmentSizeBytes;
  private final long maxSpareCount;
  private final TreeMap<Long, Segment> liveSegments = new TreeMap<>();
  private final ArrayDeque<Segment> spareSegments = new ArrayDeque<>();
  private final Set<String> fileNames = new HashSet<>();

  /** Joins the parts of a frame into few writes. */
  private final ByteBuffer writeBuffer = ByteBuffer.allocate(WRITE_BUFFER_BYTES);

  /** A lower bound on the size of the newest segment's file. */
  private long knownFileSizeBytes;

  SegmentFiles(Disk disk, ReplicationOptions options) {
    this.disk = disk;
    segmentSizeBytes = options.segmentSizeBytes();
    maxSpareCount = 2 + options.checkpointWalBytes() / segmentSizeBytes;
  }

  /** Opens the existing files. Those that cannot hold {@code replayPosition} or more are spare. */
  synchronized void openFiles(FrameFormat format, long replayPosition) {
    for (String name : disk.listFiles(DIRECTORY)) {
      var segment = new Segment(name, disk.openFile(name));
      fileNames.add(name);
      long basePosition = segment.readBasePosition(format);
      Segment spare = basePosition < 0 ? segment : liveSegments.put(basePosition, segment);
      if (spare != null) {
        spareSegments.add(spare);
      }
    }
    spareSegments.addAll(detachSegmentsBefore(replayPosition));
  }

  synchronized NavigableMap<Long, Segment> getLiveSegments() {
    return new TreeMap<>(liveSegments);
  }

  synchronized List<Segment> getSpareSegments() {
    return List.copyOf(spareSegments);
  }

  /** Returns the position below which records have been reclaimed. */
  synchronized long getStartPosition() {
    return liveSegments.isEmpty() ? 0 : liveSegments.firstKey();
  }

  /** Makes all live segments spare, and starts one in a new file at {@code basePosition}. */
  synchronized void replaceLiveSegments(long basePosition) {
    spareSegments.addAll(liveSegments.values());
    liveSegments.clear();
    knownFileSizeBytes = 0;
    liveSegments.put(basePosition, createFile());
  }

  /** Writes and syncs a frame. One that is larger than a segment gets a file of its own. */
  void writeFrame(PendingFrame frame) {
    Map.Entry<Long, Segment> current = selectSegment(frame.position, frame.getSizeBytes());
    Disk.DiskFile file = current.getValue().file;
    long offset = frame.position - current.getKey();
    for (ByteBuffer part : frame.listParts()) {
      while (part.hasRemaining()) {
        if (!writeBuffer.hasRemaining()) {
          offset += drainWriteBuffer(file, offset);
        }
        int length = Math.min(part.remaining(), writeBuffer.remaining());
        writeBuffer.put(part.slice(part.position(), length));
        part.position(part.position() + length);
      }
    }
    padFile(file, offset + drainWriteBuffer(file, offset));
    file.sync();
  }

  /**
   * Returns the content of the durable record at {@code position}, or null if it was reclaimed. The
   * read holds no lock, because each sync would wait for it. So its segment may be closed or reused
   * meanwhile.
   */
  @Nullable ByteReader readRecord(long position) {
    Map.Entry<Long, Segment> entry = findSegment(position);
    if (entry == null) {
      return null;
    }
    try {
      ByteReader content =
          readVerifiedRecord(entry.getValue().file, position - entry.getKey(), position);
      return findSegment(position) == null ? null : content;
    } catch (InvalidStoreException | UncheckedIOException exception) {
      if (findSegment(position) != null) {
        throw exception;
      }
      return null;
    }
  }

  private synchronized Map.@Nullable Entry<Long, Segment> findSegment(long position) {
    return liveSegments.floorEntry(position);
  }

  private static ByteReader readVerifiedRecord(Disk.DiskFile file, long offset, long position) {
    int headerBytes = FrameFormat.RECORD_HEADER_BYTES;
    byte[] bytes = file.read(offset, READ_AHEAD_BYTES);
    int length = bytes.length < headerBytes ? -1 : Bytes.getInt(bytes, 0);
    if (length > bytes.length - headerBytes && length < file.getSizeBytes()) {
      bytes = file.read(offset, headerBytes + length);
    }
    if (length < 0
        || length > bytes.length - headerBytes
        || Bytes.getInt(bytes, Integer.BYTES) != Checksums.compute(bytes, headerBytes, length)) {
      throw new InvalidStoreException("WAL record at position=" + position + " is corrupt");
    }
    return new ByteReader(bytes, headerBytes, length);
  }

  /** Reuses or deletes the segments that end at or before {@code position}. */
  void reclaimSegments(long position) {
    for (Segment segment : detachSegmentsBefore(position)) {
      if (!keepAsSpare(segment)) {
        segment.file.close();
        disk.deleteFile(segment.name);
        releaseName(segment.name);
      }
    }
  }

  @Override
  public synchronized void close() {
    liveSegments.values().forEach(segment -> segment.file.close());
    spareSegments.forEach(segment -> segment.file.close());
  }

  /**
   * Extends the file ahead of the frames. A sync also has to write the file system's metadata if
   * the file has grown, or if its size was queried.
   */
  private void padFile(Disk.DiskFile file, long frameEndOffset) {
    if (frameEndOffset < knownFileSizeBytes || frameEndOffset >= segmentSizeBytes) {
      return;
    }
    knownFileSizeBytes = file.getSizeBytes();
    if (frameEndOffset == knownFileSizeBytes) {
      int length = (int) Math.min(PADDING.length, segmentSizeBytes - frameEndOffset);
      file.write(frameEndOffset, PADDING, 0, length);
      knownFileSizeBytes += length;
    }
  }

  /** Returns the number of bytes written. */
  private int drainWriteBuffer(Disk.DiskFile file, long offset) {
    int length = writeBuffer.position();
    file.write(offset, writeBuffer.array(), writeBuffer.arrayOffset(), length);
    writeBuffer.clear();
    return length;
  }

  private synchronized Map.Entry<Long, Segment> selectSegment(long position, int length) {
    Map.Entry<Long, Segment> last = liveSegments.lastEntry();
    if (last == null
        || (position > last.getKey() && position + length > last.getKey() + segmentSizeBytes)) {
      knownFileSizeBytes = 0;
      liveSegments.put(position, spareSegments.isEmpty() ? createFile() : spareSegments.remove());
    }
    return liveSegments.lastEntry();
  }

  private Segment createFile() {
    for (int number = 0; ; number++) {
      String name = String.format(Locale.ROOT, "%s/%06d.wal", DIRECTORY, number);
      if (fileNames.add(name)) {
        return new Segment(name, disk.openFile(name));
      }
    }
  }

  private synchronized List<Segment> detachSegmentsBefore(long position) {
    Long firstKeptPosition = liveSegments.floorKey(position);
    if (firstKeptPosition == null) {
      return List.of();
    }
    Collection<Segment> obsolete = liveSegments.headMap(firstKeptPosition).values();
    List<Segment> detached = List.copyOf(obsolete);
    obsolete.clear();
    return detached;
  }

  private synchronized boolean keepAsSpare(Segment segment) {
    return spareSegments.size() < maxSpareCount
        && segment.file.getSizeBytes() <= segmentSizeBytes
        && spareSegments.add(segment);
  }

  private synchronized void releaseName(String name) {
    fileNames.remove(name);
  }
}
