package io.kindb.storage.rocksdb;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import java.util.Arrays;

/**
 * Replays repeated short scans, such as a parent's newest children or the end of a table, from the
 * {@link ValueCache}. A visitor that wants more pairs than were recorded continues in the store.
 *
 * <pre>
 * result: (keyAfterScope value)* reachedEnd(1)
 * </pre>
 */
final class CachingScanner {
  /** A scan of the store. */
  interface Source {
    void scan(byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor);
  }

  private static final int MAX_RESULT_BYTES = RingCache.MAX_ITEM_BYTES / 2;

  private final ValueCache cache;
  private final Source source;
  private final ByteWriter result = new ByteWriter();
  private boolean recording;
  private boolean reachedEnd;

  CachingScanner(ValueCache cache, Source source) {
    this.cache = cache;
    this.source = source;
  }

  void scan(byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor) {
    int scopeLength = findScopeLength(startKey, endKey);
    if (scopeLength == 0) {
      source.scan(startKey, endKey, descending, visitor);
      return;
    }
    byte[] scanKey = createScanKey(startKey, endKey, descending);
    byte[] cached = cache.findScan(scanKey, scopeLength);
    byte[] lastKey = null;
    result.truncate(0);
    if (cached != null) {
      var reader = new ByteReader(cached);
      while (reader.getRemaining() > 1) {
        byte[] suffix = reader.readBytes();
        lastKey = Arrays.copyOf(startKey, scopeLength + suffix.length);
        System.arraycopy(suffix, 0, lastKey, scopeLength, suffix.length);
        if (!visitor.visit(lastKey, reader.readBytes())) {
          return;
        }
      }
      if (reader.readBoolean()) {
        return;
      }
      result.writeRaw(cached, 0, cached.length - 1);
    }
    recording = true;
    reachedEnd = true;
    source.scan(
        lastKey == null || descending ? startKey : Bytes.computeSuccessor(lastKey),
        lastKey == null || !descending ? endKey : lastKey,
        descending,
        (key, value) -> {
          recordPair(key, scopeLength, value);
          reachedEnd = visitor.visit(key, value);
          return reachedEnd;
        });
    if (recording) {
      result.writeBoolean(reachedEnd);
      cache.addScan(scanKey, scopeLength, result.getBuffer(), result.getSize());
    }
  }

  private void recordPair(byte[] key, int scopeLength, byte[] value) {
    recording = recording && result.getSize() + key.length + value.length <= MAX_RESULT_BYTES;
    if (recording) {
      result.writeVarInt(key.length - scopeLength);
      result.writeRaw(key, scopeLength, key.length - scopeLength);
      result.writeBytes(value);
    }
  }

  /** Returns the length of the narrowest scope that holds the range, or 0. */
  private static int findScopeLength(byte[] startKey, byte[] endKey) {
    if (isWithinPrefix(startKey, endKey, Storage.FILTER_PREFIX_LENGTH)) {
      return Storage.FILTER_PREFIX_LENGTH;
    }
    return isWithinPrefix(startKey, endKey, ValueCache.RELATION_PREFIX_LENGTH)
        ? ValueCache.RELATION_PREFIX_LENGTH
        : 0;
  }

  /** A prefix that starts with 0xFF may have no end. */
  private static boolean isWithinPrefix(byte[] startKey, byte[] endKey, int length) {
    return startKey.length >= length
        && startKey[0] != (byte) 0xFF
        && Bytes.ORDER.compare(endKey, Bytes.computePrefixEnd(Arrays.copyOf(startKey, length)))
            <= 0;
  }

  private static byte[] createScanKey(byte[] startKey, byte[] endKey, boolean descending) {
    int boundsLength = startKey.length + endKey.length;
    byte[] scanKey = Arrays.copyOf(startKey, boundsLength + Integer.BYTES);
    System.arraycopy(endKey, 0, scanKey, startKey.length, endKey.length);
    Bytes.setInt(scanKey, boundsLength, descending ? ~endKey.length : endKey.length);
    return scanKey;
  }
}
