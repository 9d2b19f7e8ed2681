package io.kindb.storage.rocksdb;

import io.kindb.storage.DiskReader;
import io.kindb.storage.table.TableReader;
import io.kindb.storage.table.TableSet;
import io.kindb.storage.table.UnflushedWrites;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.TableFileDeletionInfo;

/**
 * Updates the {@link TableSet} and the {@link UnflushedWrites} after RocksDB's flushes and
 * compactions. A late update costs time and disk space, but changes no result. Thread-safe.
 */
final class TableTracker extends AbstractEventListener {
  private final TableSet tableSet;
  private final UnflushedWrites unflushedWrites;

  /** RocksDB installs flushes in order, so its files have all writes up to this one. */
  private final AtomicLong flushedSequence = new AtomicLong();

  /** One waiting update covers any number of events. */
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          /* corePoolSize= */ 1,
          /* maximumPoolSize= */ 1,
          /* keepAliveTime= */ 0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("table-tracker").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private @Nullable RocksDB database;
  private long forgottenSequence;

  TableTracker(TableSet tableSet, UnflushedWrites unflushedWrites) {
    super(EnabledEventCallback.ON_FLUSH_COMPLETED, EnabledEventCallback.ON_TABLE_FILE_DELETED);
    this.tableSet = tableSet;
    this.unflushedWrites = unflushedWrites;
  }

  /** Blocks. {@code opened} has this listener, and an empty memtable. */
  synchronized void startTracking(RocksDB opened) {
    database = opened;
    updateFiles();
  }

  /** Blocks. It must be called before the database is closed, and {@link #close} after that. */
  void stopTracking() {
    executor.close();
    tableSet.close();
  }

  MemtableWriter createWriter(RocksDB opened) {
    return new MemtableWriter(opened, unflushedWrites);
  }

  DiskReader createReader(DiskReader fallback) {
    return new TableReader(tableSet, unflushedWrites, fallback);
  }

  /** Blocks until the readers have the current files. An ingestion needs that before any read. */
  synchronized void updateFiles() {
    if (database == null) {
      return;
    }
    long sequence = flushedSequence.get();
    tableSet.replaceFiles(
        database.getColumnFamilyMetaData().levels().stream()
            .flatMap(level -> level.files().stream())
            .map(TableTracker::describeFile)
            .toList());
    if (sequence > forgottenSequence) {
      forgottenSequence = sequence;
      unflushedWrites.forgetFlushedWrites(sequence, database::getLatestSequenceNumber);
    }
  }

  @Override
  public void onFlushCompleted(RocksDB flushed, FlushJobInfo flush) {
    flushedSequence.accumulateAndGet(flush.getLargestSeqno(), Math::max);
    executor.execute(this::updateFiles);
  }

  @Override
  public void onTableFileDeleted(TableFileDeletionInfo deletion) {
    executor.execute(this::updateFiles);
  }

  private static TableSet.FileDescription describeFile(SstFileMetaData file) {
    return new TableSet.FileDescription(
        Path.of(file.path(), file.fileName()),
        file.size(),
        file.smallestKey(),
        file.largestKey(),
        file.smallestSeqno());
  }
}
