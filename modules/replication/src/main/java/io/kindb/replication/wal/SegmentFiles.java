package io.kindb.replication.wal;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.ReplicationOptions;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The WAL's files: the live ones by the position of their first frame, and the spare ones that
 * await reuse. Only the newest segment and a few that were read lately are open. Thread-safe, with
 * one writer at a time.
 */
final class SegmentFiles implements AutoCloseable {
  /** A file's name says nothing about its content, because a file cannot be renamed for reuse. */
  record Segment(String name, Disk disk) {
    Disk.DiskFile openFile() {
      return disk.openExistingFile(name);
    }

    /** Returns the position of the first frame, or -1 if its header is invalid. */
    long readBasePosition(FrameFormat format) {
      try (Disk.DiskFile file = openFile()) {
        return format.readPosition(file.read(0, FrameFormat.HEADER_BYTES), 0);
      }
    }

    long readSizeBytes() {
      try (Disk.DiskFile file = openFile()) {
        return file.getSizeBytes();
      }
    }

    byte[] readAll() {
      try (Disk.DiskFile file = openFile()) {
        return file.read(0, Math.toIntExact(file.getSizeBytes()));
      }
    }
  }

  static final int MAX_IDLE_READER_COUNT = 16;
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

  /** The open files that no read is using, by base position, the least recently used first. */
  private final SequencedMap<Long, Disk.DiskFile> idleReaders = new LinkedHashMap<>();

  /** The newest segment's file, from its first write on. */
  private Disk.@Nullable DiskFile writtenFile;

  /** A lower bound on the size of the newest segment's file. */
  private long knownFileSizeBytes;

  SegmentFiles(Disk disk, ReplicationOptions options) {
    this.disk = disk;
    segmentSizeBytes = options.segmentSizeBytes();
    maxSpareCount = 2 + options.checkpointWalBytes() / segmentSizeBytes;
  }

  /** Lists the existing files. Those that cannot hold {@code replayPosition} or more are spare. */
  synchronized void openFiles(FrameFormat format, long replayPosition) {
    for (String name : disk.listFiles(DIRECTORY)) {
      var segment = new Segment(name, disk);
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
    startSegment(basePosition, /* spare= */ null);
  }

  /** Writes and syncs a frame. One that is larger than a segment gets a file of its own. */
  void writeFrame(PendingFrame frame) {
    long offset = frame.position - selectSegment(frame.position, frame.getSizeBytes());
    Disk.DiskFile file = requireNonNull(writtenFile);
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
   * read holds no lock, because each sync would wait for it. So its segment may be deleted or
   * reused meanwhile.
   */
  @Nullable ByteReader readRecord(long position) {
    Map.Entry<Long, Segment> entry = findSegment(position);
    if (entry == null) {
      return null;
    }
    try {
      ByteReader content = readFromSegment(entry.getKey(), entry.getValue(), position);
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

  private ByteReader readFromSegment(long basePosition, Segment segment, long position) {
    Disk.DiskFile file = requireNonNullElseGet(takeIdleReader(basePosition), segment::openFile);
    try {
      return readVerifiedRecord(file, position - basePosition, position);
    } finally {
      Disk.DiskFile surplusFile = addIdleReader(basePosition, file);
      if (surplusFile != null) {
        surplusFile.close();
      }
    }
  }

  private synchronized Disk.@Nullable DiskFile takeIdleReader(long basePosition) {
    return idleReaders.remove(basePosition);
  }

  /** Returns a file that the caller must close, or null. */
  private synchronized Disk.@Nullable DiskFile addIdleReader(
      long basePosition, Disk.DiskFile file) {
    if (!liveSegments.containsKey(basePosition)
        || idleReaders.putIfAbsent(basePosition, file) != null) {
      return file;
    }
    return idleReaders.size() > MAX_IDLE_READER_COUNT
        ? idleReaders.pollFirstEntry().getValue()
        : null;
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
    detachSegmentsBefore(position).forEach(this::reuseOrDelete);
  }

  /** Applies the limits on spare segments to those that {@link #openFiles} has found. */
  void deleteSurplusSpares() {
    takeSpareSegments().forEach(this::reuseOrDelete);
  }

  @Override
  public synchronized void close() {
    idleReaders.values().forEach(Disk.DiskFile::close);
    idleReaders.clear();
    if (writtenFile != null) {
      writtenFile.close();
    }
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

  /** Opens the segment for a frame as {@link #writtenFile}, and returns its base position. */
  private synchronized long selectSegment(long position, int length) {
    Map.Entry<Long, Segment> last = liveSegments.lastEntry();
    if (last == null
        || (position > last.getKey() && position + length > last.getKey() + segmentSizeBytes)) {
      startSegment(position, spareSegments.poll());
    } else if (writtenFile == null) {
      writtenFile = last.getValue().openFile();
    }
    return liveSegments.lastKey();
  }

  private void startSegment(long basePosition, @Nullable Segment spare) {
    if (writtenFile != null) {
      writtenFile.close();
    }
    Segment segment = spare != null ? spare : new Segment(allocateName(), disk);
    writtenFile = spare != null ? spare.openFile() : disk.openFile(segment.name);
    knownFileSizeBytes = 0;
    liveSegments.put(basePosition, segment);
  }

  private String allocateName() {
    for (int number = 0; ; number++) {
      String name = String.format(Locale.ROOT, "%s/%06d.wal", DIRECTORY, number);
      if (fileNames.add(name)) {
        return name;
      }
    }
  }

  private synchronized List<Segment> detachSegmentsBefore(long position) {
    Long firstKeptPosition = liveSegments.floorKey(position);
    if (firstKeptPosition == null) {
      return List.of();
    }
    SortedMap<Long, Segment> obsolete = liveSegments.headMap(firstKeptPosition);
    obsolete.keySet().stream()
        .map(idleReaders::remove)
        .filter(Objects::nonNull)
        .forEach(Disk.DiskFile::close);
    List<Segment> detached = List.copyOf(obsolete.values());
    obsolete.clear();
    return detached;
  }

  private synchronized List<Segment> takeSpareSegments() {
    List<Segment> segments = List.copyOf(spareSegments);
    spareSegments.clear();
    return segments;
  }

  private void reuseOrDelete(Segment segment) {
    if (segment.readSizeBytes() > segmentSizeBytes || !keepAsSpare(segment)) {
      disk.deleteFile(segment.name);
      releaseName(segment.name);
    }
  }

  private synchronized boolean keepAsSpare(Segment segment) {
    return spareSegments.size() < maxSpareCount && spareSegments.add(segment);
  }

  private synchronized void releaseName(String name) {
    fileNames.remove(name);
  }
}
