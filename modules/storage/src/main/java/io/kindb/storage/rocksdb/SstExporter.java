package io.kindb.storage.rocksdb;

import io.kindb.runtime.Bytes;
import io.kindb.storage.GroupExporter;
import io.kindb.storage.Storage;
import java.io.IOError;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes a group to one temporary SST file after another. RocksDB only appends to such a file, so
 * it is read while it grows. A part is a byte of flags and the next bytes of the file. See
 * journal/design/snapshot-files.md.
 */
final class SstExporter implements GroupExporter {
  /** The part completes its file. */
  static final int END_OF_FILE = 1;

  /** The group has a key that the recipient's {@link PrefixLimit} must know of. */
  static final int PADDING_EXCEEDED = 2;

  /** About 15 ms of work. */
  private static final int STEP_BYTES = 1 << 20;

  private static final int READAHEAD_BYTES = 128 << 10;
  private static final int WRITE_BUFFER_BYTES = 128 << 10;
  private static final long MAX_FILE_BYTES = 32 << 20;

  private final RocksSnapshot source;
  private final Options options;
  private final Path path;
  private final byte[] endKey;
  private byte @Nullable [] nextKey;
  private @Nullable SstFileWriter writer;
  private @Nullable RandomAccessFile file;
  private int flags;
  private long stepBytes;

  SstExporter(RocksSnapshot source, Options options, Path path, int groupId) {
    this.source = source;
    this.options = options;
    this.path = path;
    nextKey = Storage.createGroupPrefix(groupId);
    endKey = Storage.createGroupPrefix(groupId + 1);
  }

  @Override
  public List<byte[]> exportParts(int partBytes) {
    try {
      while (nextKey != null && (file == null || (writer != null && countUnreadBytes() == 0))) {
        writePairs(nextKey);
      }
      return readParts(partBytes);
    } catch (IOException exception) {
      throw new IOError(exception);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  @Override
  public void close() {
    closeWriter();
    try {
      deleteFile();
    } catch (IOException exception) {
      throw new IOError(exception);
    }
  }

  private void writePairs(byte[] startKey) throws IOException, RocksDBException {
    nextKey = null;
    stepBytes = 0;
    source.scanRange(startKey, endKey, /* descending= */ false, READAHEAD_BYTES, this::writePair);
    if (writer != null && (nextKey == null || writer.fileSize() >= MAX_FILE_BYTES)) {
      writer.finish();
      closeWriter();
    }
  }

  private boolean writePair(byte[] key, byte[] value) {
    try {
      getWriter().put(key, value);
    } catch (IOException exception) {
      throw new IOError(exception);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
    flags |= PrefixLimit.exceedsPadding(key) ? PADDING_EXCEEDED : 0;
    stepBytes += (long) key.length + value.length;
    if (stepBytes >= STEP_BYTES) {
      nextKey = Bytes.computeSuccessor(key);
    }
    return nextKey == null;
  }

  private SstFileWriter getWriter() throws IOException, RocksDBException {
    if (writer == null) {
      try (var envOptions = new EnvOptions().setWritableFileMaxBufferSize(WRITE_BUFFER_BYTES)) {
        writer = new SstFileWriter(envOptions, options);
      }
      writer.open(path.toString());
      file = new RandomAccessFile(path.toFile(), "r");
    }
    return writer;
  }

  private List<byte[]> readParts(int partBytes) throws IOException {
    var parts = new ArrayList<byte[]>();
    while (file != null && countUnreadBytes() > 0 && parts.size() * partBytes < STEP_BYTES) {
      byte[] part = new byte[1 + (int) Math.min(partBytes, countUnreadBytes())];
      file.readFully(part, 1, part.length - 1);
      boolean isLast = writer == null && countUnreadBytes() == 0;
      part[0] = (byte) (flags | (isLast ? END_OF_FILE : 0));
      parts.add(part);
      if (isLast) {
        deleteFile();
      }
    }
    return parts;
  }

  private long countUnreadBytes() throws IOException {
    return file == null ? 0 : file.length() - file.getFilePointer();
  }

  private void closeWriter() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }

  private void deleteFile() throws IOException {
    if (file != null) {
      file.close();
      file = null;
      Files.delete(path);
    }
  }
}
