package io.kindb.storage.rocksdb;

import io.kindb.storage.StorageReader;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Runs scans. Every iterator has both bounds, because an unbounded one walks over all deleted keys
 * that follow its range.
 */
final class Scans {
  private Scans() {}

  /** Scans with a new iterator. Takes ownership of {@code options}. */
  static void scanOnce(
      RocksDB database,
      ReadOptions options,
      byte[] startKey,
      byte[] endKey,
      boolean descending,
      StorageReader.Visitor visitor) {
    try (options;
        var lowerBound = new Slice(startKey);
        var upperBound = new Slice(endKey);
        RocksIterator iterator =
            database.newIterator(
                options.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound))) {
      visitRange(iterator, startKey, endKey, descending, visitor);
    }
  }

  /** Visits the keys of {@code iterator}, whose bounds are {@code startKey} and {@code endKey}. */
  static void visitRange(
      RocksIterator iterator,
      byte[] startKey,
      byte[] endKey,
      boolean descending,
      StorageReader.Visitor visitor) {
    if (descending) {
      iterator.seekForPrev(endKey);
    } else {
      iterator.seek(startKey);
    }
    while (iterator.isValid()) {
      if (!visitor.visit(iterator.key(), iterator.value())) {
        return;
      }
      if (descending) {
        iterator.prev();
      } else {
        iterator.next();
      }
    }
    try {
      iterator.status();
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }
}
