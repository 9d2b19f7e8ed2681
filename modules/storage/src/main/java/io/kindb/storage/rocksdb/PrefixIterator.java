package io.kindb.storage.rocksdb;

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
 * Runs scans that each stay within one filter prefix, reusing one iterator whose bounds are
 * overwritten in place. Not thread-safe.
 */
final class PrefixIterator implements AutoCloseable {
  private static final int MAX_BOUND_LENGTH = 256;

  private final RocksDB database;
  private final Bound lowerBound = new Bound();
  private final Bound upperBound = new Bound();
  private final ReadOptions options =
      new ReadOptions()
          .setPrefixSameAsStart(true)
          .setIterateLowerBound(lowerBound.slice)
          .setIterateUpperBound(upperBound.slice);
  private @Nullable RocksIterator iterator;

  PrefixIterator(RocksDB database, ReadTier readTier) {
    this.database = database;
    options.setReadTier(readTier);
  }

  static boolean supportsBounds(byte[] startKey, byte[] endKey) {
    return Math.max(startKey.length, endKey.length) <= MAX_BOUND_LENGTH;
  }

  /**
   * Returns whether it holds an iterator, which keeps flushed memtables and compacted files alive.
   */
  boolean isOpen() {
    return iterator != null;
  }

  /** Scans the current state. Returns false if the next pair is outside the read tier. */
  boolean scan(byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor) {
    lowerBound.setKey(startKey);
    upperBound.setKey(endKey);
    return Scans.visitRange(getCurrentIterator(), startKey, endKey, descending, visitor);
  }

  /** The next scan creates another iterator. */
  void closeIterator() {
    if (iterator != null) {
      iterator.close();
      iterator = null;
    }
  }

  @Override
  public void close() {
    closeIterator();
    options.close();
    lowerBound.slice.close();
    upperBound.slice.close();
  }

  private RocksIterator getCurrentIterator() {
    if (iterator == null) {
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

  private static final class Bound {
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_BOUND_LENGTH);
    private final DirectSlice slice = new DirectSlice(buffer, 0);

    void setKey(byte[] key) {
      buffer.put(0, key);
      slice.setLength(key.length);
    }
  }
}
