package io.kindb.storage.rocksdb;

import io.kindb.storage.Storage;
import io.kindb.storage.StorageSize;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileManager;

/** Measures, limits and reclaims the disk space of a RocksDB database. Thread-safe. */
final class SpaceManager implements AutoCloseable {
  /** The space that compactions leave to the log. */
  private static final long COMPACTION_MARGIN_BYTES = 16 << 20;

  /**
   * RocksDB fails the database when a flush exceeds the allowed space, but starts a compaction only
   * if the compaction buffer fits too. Adding this to both leaves a limit on compactions alone.
   */
  private static final long LIMIT_OFFSET_BYTES = 1L << 60;

  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RocksDB database;
  private final SstFileManager fileManager;
  private final CompactRangeOptions options =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setAllowWriteStall(true)
          .setCanceled(false);
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("full-compaction").daemon().factory());
  private boolean isCompacting;
  private long compactedSequenceNumber = -1;
  private long endNanos = System.nanoTime() - MIN_PAUSE_NANOS;
  private long durationNanos;

  SpaceManager(RocksDB database, SstFileManager fileManager) {
    this.database = database;
    this.fileManager = fileManager;
    fileManager.setCompactionBufferSize(LIMIT_OFFSET_BYTES + COMPACTION_MARGIN_BYTES);
  }

  StorageSize measureSize() {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Path.of(database.getName()), "*.sst")) {
      long fileBytes = 0;
      for (Path file : files) {
        // Unlike Files.size, this gives 0 for a file that a compaction has just deleted.
        fileBytes += file.toFile().length();
      }
      return new StorageSize(
          database.getLongProperty("rocksdb.live-sst-files-size")
              + database.getLongProperty("rocksdb.cur-size-all-mem-tables"),
          fileBytes);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot list " + database.getName(), exception);
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  static long estimateGroupBytes(RocksDB database, int groupId) {
    return estimateRangeBytes(
        database, Storage.createGroupPrefix(groupId), Storage.createGroupPrefix(groupId + 1));
  }

  static long estimateRangeBytes(RocksDB database, byte[] startKey, byte[] endKey) {
    try (var start = new Slice(startKey);
        var end = new Slice(endKey)) {
      return database
          .getApproximateSizes(
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES,
              SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
    }
  }

  void limitCompactionSpace(long freeBytes) {
    fileManager.setMaxAllowedSpaceUsage(
        LIMIT_OFFSET_BYTES + fileManager.getTotalSize() + freeBytes);
  }

  synchronized void startFullCompaction(int pauseRatio) {
    long pauseNanos = Math.max(MIN_PAUSE_NANOS, pauseRatio * durationNanos);
    if (!isCompacting
        && System.nanoTime() - endNanos >= pauseNanos
        && database.getLatestSequenceNumber() != compactedSequenceNumber) {
      isCompacting = true;
      executor.execute(this::compactAllKeys);
    }
  }

  @Override
  public void close() {
    options.setCanceled(true);
    executor.close();
    options.close();
  }

  private void compactAllKeys() {
    long startNanos = System.nanoTime();
    long sequenceNumber = database.getLatestSequenceNumber();
    try {
      database.compactRange(database.getDefaultColumnFamily(), null, null, options);
    } catch (RocksDBException _) {
      // It was cancelled or lacks space. After any other failure, RocksDB fails the next write.
      sequenceNumber = -1;
    }
    recordCompaction(startNanos, sequenceNumber);
  }

  private synchronized void recordCompaction(long startNanos, long sequenceNumber) {
    isCompacting = false;
    compactedSequenceNumber = sequenceNumber;
    endNanos = System.nanoTime();
    durationNanos = endNanos - startNanos;
  }
}
