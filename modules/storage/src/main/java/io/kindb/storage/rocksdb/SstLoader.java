package io.kindb.storage.rocksdb;

import io.kindb.storage.GroupLoader;
import java.io.IOError;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;

/**
 * Writes a group's pairs, or the parts of an {@link SstExporter}, to SST files and ingests them, so
 * they pass through no memtable. A small group, and the small rest of a large one, is written as a
 * batch, because each ingestion stops all writes for a sync of the manifest. See
 * journal/design/catch-up.md.
 */
final class SstLoader implements GroupLoader {
  private record Pair(byte[] key, byte[] value) {}

  static final long MIN_FILE_BYTES = 1 << 20;

  private static final String FILE_NAME_PREFIX = "ingest-";
  private static final long MAX_FILE_BYTES = 64 << 20;

  /** The WAL's syncs would wait behind one sync of a whole file. */
  private static final long SYNC_INTERVAL_BYTES = 4 << 20;

  private static final AtomicLong TEMPORARY_FILE_COUNT = new AtomicLong();

  private final OpenDatabase opened;
  private final RocksDB database;
  private final Options options;
  private final PrefixLimit prefixLimit;
  private final List<String> pendingPaths = new ArrayList<>();
  private final List<Pair> bufferedPairs = new ArrayList<>();
  private @Nullable SstFileWriter writer;
  private @Nullable RandomAccessFile copiedFile;

  /** The size of the pairs in {@code bufferedPairs} or {@code writer}. */
  private long pendingBytes;

  SstLoader(OpenDatabase opened) {
    this.opened = opened;
    database = opened.database();
    options = opened.options();
    prefixLimit = opened.prefixLimit();
  }

  /** Returns a new path that {@link #deleteUnfinishedFiles} covers. */
  static Path createTemporaryPath(RocksDB database) {
    return Path.of(database.getName(), FILE_NAME_PREFIX + TEMPORARY_FILE_COUNT.incrementAndGet());
  }

  /** Deletes the files of the loads and exports that an earlier process did not finish. */
  static void deleteUnfinishedFiles(RocksDB database) {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Path.of(database.getName()), FILE_NAME_PREFIX + "*")) {
      for (Path file : files) {
        Files.delete(file);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot clean " + database.getName(), exception);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    prefixLimit.observeKey(key);
    pendingBytes += (long) key.length + value.length;
    try {
      if (writer == null && pendingBytes < MIN_FILE_BYTES) {
        bufferedPairs.add(new Pair(key, value));
        return;
      }
      getWriter().put(key, value);
      if (pendingBytes >= MAX_FILE_BYTES) {
        finish();
      }
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  @Override
  public void addFilePart(byte[] part) {
    if ((part[0] & SstExporter.PADDING_EXCEEDED) != 0) {
      prefixLimit.recordExceededPadding();
    }
    try {
      if (copiedFile == null) {
        copiedFile = new RandomAccessFile(addPendingPath(), "rw");
      }
      long startOffset = copiedFile.getFilePointer();
      copiedFile.write(part, 1, part.length - 1);
      if (startOffset / SYNC_INTERVAL_BYTES != copiedFile.getFilePointer() / SYNC_INTERVAL_BYTES) {
        copiedFile.getChannel().force(/* metaData= */ false);
      }
    } catch (IOException exception) {
      throw new IOError(exception);
    }
    if ((part[0] & SstExporter.END_OF_FILE) != 0) {
      close();
    }
  }

  @Override
  public void finish() {
    try {
      if (writer != null) {
        writer.finish();
        close();
      }
      if (pendingPaths.isEmpty()) {
        writeBufferedPairs();
      } else {
        ingestFiles();
        opened.tableTracker().updateFiles();
        pendingPaths.clear();
      }
      pendingBytes = 0;
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
    if (copiedFile != null) {
      try {
        copiedFile.close();
      } catch (IOException exception) {
        throw new IOError(exception);
      }
      copiedFile = null;
    }
  }

  private String addPendingPath() {
    pendingPaths.add(createTemporaryPath(database).toString());
    return pendingPaths.getLast();
  }

  private SstFileWriter getWriter() throws RocksDBException {
    if (writer == null) {
      try (var envOptions = new EnvOptions().setBytesPerSync(options.bytesPerSync())) {
        writer = new SstFileWriter(envOptions, options);
      }
      writer.open(addPendingPath());
      for (Pair pair : bufferedPairs) {
        writer.put(pair.key, pair.value);
      }
      bufferedPairs.clear();
    }
    return writer;
  }

  private void writeBufferedPairs() {
    var batch = new PendingBatch();
    bufferedPairs.forEach(pair -> batch.addPut(pair.key, pair.value));
    opened.memtableWriter().writeBatch(batch);
    bufferedPairs.clear();
  }

  /**
   * The deletion of the group's earlier keys may still be in a memtable. RocksDB would stop all
   * writes while it flushes that, so it is told to refuse instead.
   */
  private void ingestFiles() throws RocksDBException {
    try (var ingestOptions =
            new IngestExternalFileOptions().setMoveFiles(true).setAllowBlockingFlush(false);
        var flushOptions = new FlushOptions().setWaitForFlush(true)) {
      try {
        database.ingestExternalFile(pendingPaths, ingestOptions);
      } catch (RocksDBException exception) {
        if (exception.getStatus() == null
            || exception.getStatus().getCode() != Status.Code.InvalidArgument) {
          throw exception;
        }
        database.flush(flushOptions);
        database.ingestExternalFile(pendingPaths, ingestOptions.setAllowBlockingFlush(true));
      }
    }
  }
}
