package io.kindb.storage.rocksdb;

import io.kindb.storage.StorageReader;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * Runs scans. Every iterator has both bounds, because an unbounded one walks over all deleted keys
 * that follow its range.
 */
final class Scans {
  private Scans() {}

  /**
   * Scans with a new iterator, and returns what {@link #visitRange} does. Takes ownership of {@code
   * options}. {@code prefixEndKey} is the result of {@link PrefixLimit#findEndWithinPrefix}.
   */
  static boolean scanOnce(
      RocksDB database,
      ReadOptions options,
      byte[] startKey,
      byte[] endKey,
      byte @Nullable [] prefixEndKey,
      boolean descending,
      StorageReader.Visitor visitor) {
    byte[] lowerKey = PrefixLimit.excludeMarker(startKey);
    byte[] upperKey = prefixEndKey == null ? endKey : prefixEndKey;
    options.setTotalOrderSeek(prefixEndKey == null).setPrefixSameAsStart(prefixEndKey != null);
    try (options;
        var lowerBound = new Slice(lowerKey);
        var upperBound = new Slice(upperKey);
        RocksIterator iterator =
            database.newIterator(
                options.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound))) {
      return visitRange(iterator, lowerKey, upperKey, descending, visitor);
    }
  }

  /**
   * Visits the keys of {@code iterator}, whose bounds are {@code startKey} and {@code endKey}.
   * Returns false if the iterator may not read from the disk, and would have to.
   */
  static boolean visitRange(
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
        return true;
      }
      if (descending) {
        iterator.prev();
      } else {
        iterator.next();
      }
    }
    try {
      iterator.status();
      return true;
    } catch (RocksDBException exception) {
      if (exception.getStatus() != null
          && exception.getStatus().getCode() == Status.Code.Incomplete) {
        return false;
      }
      throw RocksStorage.createError(exception);
    }
  }
}
