package io.kindb.storage.rocksdb;

import io.kindb.runtime.Bytes;
import io.kindb.storage.Storage;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Converts the end of a scan into a key within the scan's filter prefix. Thread-safe.
 *
 * <p>RocksDB takes the prefix from the seek target, so a descending scan of a whole prefix must
 * start at a key that has the prefix and follows all its keys. The prefix followed by {@link
 * #PADDING} is such a key unless the store has a key that starts that way. A marker, written before
 * the first such key, turns the conversion off.
 */
final class PrefixLimit {
  private static final int PREFIX_LENGTH = Storage.FILTER_PREFIX_LENGTH;
  private static final byte[] PADDING = HexFormat.of().parseHex("ff".repeat(40));

  /** Sorts before every group's keys. */
  private static final byte[] MARKER_KEY = {};

  private final RocksDB database;
  private volatile boolean paddingExceeded;

  PrefixLimit(RocksDB database) throws RocksDBException {
    this.database = database;
    this.paddingExceeded = database.get(MARKER_KEY) != null;
  }

  /** Returns {@code startKey}, raised if necessary so that a scan excludes the marker. */
  static byte[] excludeMarker(byte[] startKey) {
    return startKey.length == 0 ? Bytes.computeSuccessor(MARKER_KEY) : startKey;
  }

  /** Must be called before {@code key} is written. */
  void observeKey(byte[] key) {
    if (exceedsPadding(key)) {
      recordExceededPadding();
    }
  }

  static boolean exceedsPadding(byte[] key) {
    int end = PREFIX_LENGTH + PADDING.length;
    return key.length >= end && Arrays.equals(key, PREFIX_LENGTH, end, PADDING, 0, PADDING.length);
  }

  /** Must be called before a key that {@link #exceedsPadding} is written. */
  void recordExceededPadding() {
    if (!paddingExceeded) {
      try (var options = new WriteOptions().setDisableWAL(true)) {
        database.put(options, MARKER_KEY, new byte[0]);
      } catch (RocksDBException exception) {
        throw RocksStorage.createError(exception);
      }
      paddingExceeded = true;
    }
  }

  /** Returns an equivalent of {@code endKey} with the prefix of {@code startKey}, or null. */
  byte @Nullable [] findEndWithinPrefix(byte[] startKey, byte[] endKey) {
    if (startKey.length < PREFIX_LENGTH) {
      return null;
    }
    int mismatch =
        Arrays.mismatch(
            startKey, 0, PREFIX_LENGTH, endKey, 0, Math.min(endKey.length, PREFIX_LENGTH));
    if (mismatch < 0) {
      return endKey;
    }
    if (paddingExceeded || !isPrefixEnd(startKey, endKey, mismatch)) {
      return null;
    }
    byte[] limit = Arrays.copyOf(startKey, PREFIX_LENGTH + PADDING.length);
    System.arraycopy(PADDING, 0, limit, PREFIX_LENGTH, PADDING.length);
    return limit;
  }

  private static boolean isPrefixEnd(byte[] startKey, byte[] endKey, int mismatch) {
    return endKey.length == mismatch + 1
        && (endKey[mismatch] & 0xFF) == (startKey[mismatch] & 0xFF) + 1
        && Arrays.equals(
            startKey, mismatch + 1, PREFIX_LENGTH, PADDING, mismatch + 1, PREFIX_LENGTH);
  }
}
