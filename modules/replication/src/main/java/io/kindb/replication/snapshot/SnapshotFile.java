package io.kindb.replication.snapshot;

import io.kindb.replication.InvalidStoreException;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Disk;
import io.kindb.storage.GroupLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The staged chunks of one snapshot, followed by four zero bytes. It is the redo record of an
 * installation, and is kept until a checkpoint has made the installed keys durable. Methods block
 * unless they return a promise.
 */
public final class SnapshotFile {
  /** The transfer and the installation of a snapshot of this size are logged. */
  public static final long MIN_LOGGED_BYTES = 16 << 20;

  private static final String DIRECTORY = "snapshots";
  private static final byte[] END_MARKER = new byte[Integer.BYTES];

  /** The WAL's syncs would wait behind one sync of the whole file. */
  private static final long SYNC_INTERVAL_BYTES = 4 << 20;

  /** On a busy node, the wait for a worker is much longer than the copy of one chunk. */
  private static final int CHUNKS_PER_STEP = 16;

  private final Disk disk;
  private final long fileId;
  private final String name;
  private Disk.@Nullable DiskFile file;
  private long offset;
  private boolean isAtEnd;
  private boolean hasFileParts;

  public SnapshotFile(Disk disk, long fileId) {
    this.disk = disk;
    this.fileId = fileId;
    this.name = DIRECTORY + "/" + HexFormat.of().toHexDigits(fileId);
  }

  /** Deletes every staged file except those of {@code keptFileIds}. */
  public static void deleteOtherFiles(Disk disk, List<Long> keptFileIds) {
    var names = new ArrayList<>(disk.listFiles(DIRECTORY));
    keptFileIds.forEach(fileId -> names.remove(new SnapshotFile(disk, fileId).name));
    names.forEach(disk::deleteFile);
  }

  public long getFileId() {
    return fileId;
  }

  /** Returns the number of bytes written or read so far. */
  public long getOffset() {
    return offset;
  }

  /**
   * Passes the next chunks to {@code loader} and returns their size, or finishes {@code loader} at
   * the end of the file and returns 0.
   */
  public long loadNextChunks(GroupLoader loader) {
    long startOffset = offset;
    for (int count = 0; count < CHUNKS_PER_STEP && !isAtEnd; count++) {
      byte[] chunk = readChunk();
      isAtEnd = chunk.length == 0;
      if (!isAtEnd) {
        hasFileParts = SnapshotChunks.isFilePart(chunk);
        SnapshotChunks.loadChunk(chunk, loader);
      }
    }
    if (offset == startOffset) {
      loader.finish();
    }
    return offset - startOffset;
  }

  /** Returns whether the chunks that were loaded so far are only copied. */
  public boolean hasFileParts() {
    return hasFileParts;
  }

  public void delete() {
    close();
    disk.deleteFile(name);
  }

  void appendChunk(byte[] chunk) {
    getFile().write(offset, chunk, 0, chunk.length);
    if (offset / SYNC_INTERVAL_BYTES != (offset + chunk.length) / SYNC_INTERVAL_BYTES) {
      getFile().sync();
    }
    offset += chunk.length;
  }

  void finishWriting() {
    appendChunk(END_MARKER);
    getFile().sync();
    close();
  }

  /** Returns an empty array at the end of the file. */
  private byte[] readChunk() {
    byte[] header = getFile().read(offset, Integer.BYTES);
    if (Arrays.equals(header, END_MARKER) && offset + header.length == getFile().getSizeBytes()) {
      close();
      return new byte[0];
    }
    int length = header.length == Integer.BYTES ? Bytes.getInt(header, 0) : 0;
    byte[] chunk =
        getFile().read(offset, Math.clamp(getFile().getSizeBytes(), 0, Math.max(0, length)));
    if (!SnapshotChunks.isIntact(chunk)) {
      close();
      throw new InvalidStoreException(name + " is corrupt at offset=" + offset);
    }
    offset += length;
    return chunk;
  }

  private Disk.DiskFile getFile() {
    if (file == null) {
      file = disk.openFile(name);
    }
    return file;
  }

  private void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
