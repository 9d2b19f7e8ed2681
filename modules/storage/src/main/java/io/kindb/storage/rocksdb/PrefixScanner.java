package io.kindb.storage.rocksdb;

import io.kindb.runtime.EventLoop;
import io.kindb.storage.StorageReader;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;

/**
 * Scans within one filter prefix on an event loop, without reading from the disk. Its iterator is
 * closed after a short time.
 */
final class PrefixScanner implements AutoCloseable {
  private static final long ITERATOR_LIFETIME_MILLIS = 500;

  private final EventLoop loop;
  private final PrefixIterator iterator;
  private EventLoop.Timer closeTimer = () -> {};

  PrefixScanner(EventLoop loop, RocksDB database) {
    this.loop = loop;
    iterator = new PrefixIterator(database, ReadTier.BLOCK_CACHE_TIER);
  }

  /** Returns false if the next pair is not in memory. */
  boolean scan(byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor) {
    if (!iterator.isOpen()) {
      closeTimer = loop.schedule(ITERATOR_LIFETIME_MILLIS, iterator::closeIterator);
    }
    boolean isComplete = iterator.scan(startKey, endKey, descending, visitor);
    if (!isComplete) {
      // An iterator that has missed an index block keeps that status.
      closeTimer.cancel();
      iterator.closeIterator();
    }
    return isComplete;
  }

  @Override
  public void close() {
    iterator.close();
  }
}
