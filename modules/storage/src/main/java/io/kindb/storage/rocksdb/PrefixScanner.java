package io.kindb.storage.rocksdb;

import io.kindb.runtime.EventLoop;
import io.kindb.storage.StorageReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Scans within one filter prefix without reading from the disk, reusing one iterator whose bounds
 * are overwritten in place. An iterator keeps flushed memtables and compacted files alive, so it is
 * closed after a short time.
 */
final class PrefixScanner implements AutoCloseable {
  static final int MAX_BOUND_LENGTH = 256;

  private static final long ITERATOR_LIFETIME_MILLIS = 500;

  private final EventLoop loop;
  private final RocksDB database;
  private final Bound lowerBound = new Bound();
  private final Bound upperBound = new Bound();
  private final ReadOptions options =
      new ReadOptions()
          .setReadTier(ReadTier.BLOCK_CACHE_TIER)
          .setPrefixSameAsStart(true)
          .setIterateLowerBound(lowerBound.slice)
          .setIterateUpperBound(upperBound.slice);
  private @Nullable RocksIterator iterator;
  private EventLoop.Timer closeTimer = () -> {};

  PrefixScanner(EventLoop loop, RocksDB database) {
    this.loop = loop;
    this.database = database;
  }

  /** Returns false if the next pair is not in memory. */
  boolean scan(byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor) {
    lowerBound.setKey(startKey);
    upperBound.setKey(endKey);
    boolean isComplete =
        Scans.visitRange(getCurrentIterator(), startKey, endKey, descending, visitor);
    if (!isComplete) {
      // An iterator that has missed an index block keeps that status.
      closeIterator();
    }
    return isComplete;
  }

  @Override
  public void close() {
    if (iterator != null) {
      iterator.close();
      iterator = null;
    }
    options.close();
    lowerBound.slice.close();
    upperBound.slice.close();
  }

  private RocksIterator getCurrentIterator() {
    if (iterator == null) {
      closeTimer = loop.schedule(ITERATOR_LIFETIME_MILLIS, this::closeIterator);
      iterator = database.newIterator(options);
      return iterator;
    }
    try {
      iterator.refresh();
      return iterator;
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }

  private void closeIterator() {
    if (iterator != null) {
      closeTimer.cancel();
      iterator.close();
      iterator = null;
    }
  }

  private static final class Bound {
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_BOUND_LENGTH);
    private final DirectSlice slice = new DirectSlice(buffer, 0);

    void setKey(byte[] key) {
      buffer.put(0, key);
      slice.setLength(key.length);
    }
  }
}
