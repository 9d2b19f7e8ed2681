package io.kindb.storage.memory;

import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Offers the pairs of a scan of the store to the memory tier, with the gaps between them. */
final class ScanRecorder implements StorageReader.Visitor {
  private final GroupCache cache;
  private final RangeScan scan;
  private final byte[] startKey;
  private final byte[] endKey;
  private byte @Nullable [] previousKey;
  private boolean isPreviousCached;

  ScanRecorder(GroupCache cache, RangeScan scan) {
    this.cache = cache;
    this.scan = scan;
    startKey = scan.getStartKey();
    endKey = scan.getEndKey();
  }

  @Override
  public boolean visit(byte[] key, byte[] value) {
    boolean isCached = cache.offerPair(key, value);
    if (previousKey != null) {
      if (isCached && isPreviousCached) {
        cache.markEmpty(scan.descending ? key : previousKey, scan.descending ? previousKey : key);
      }
    } else if (scan.descending) {
      markEmptyToEnd(key);
    } else {
      markEmptyFromStart(key);
    }
    previousKey = key;
    isPreviousCached = isCached;
    return scan.visit(key, value);
  }

  /** Records that the scan has reached the end of its range. */
  void finishRange() {
    if (previousKey == null) {
      cache.offerBound(endKey);
      markEmptyFromStart(endKey);
    } else if (scan.descending) {
      markEmptyFromStart(previousKey);
    } else {
      markEmptyToEnd(previousKey);
    }
  }

  private void markEmptyToEnd(byte[] lastKey) {
    if (cache.offerBound(endKey)) {
      cache.markEmpty(lastKey, endKey);
    }
  }

  private void markEmptyFromStart(byte[] firstKey) {
    // A scan that continues another one starts with the successor of that one's last key.
    if (startKey.length > Storage.GROUP_ID_LENGTH && startKey[startKey.length - 1] == 0) {
      byte[] predecessor = Arrays.copyOf(startKey, startKey.length - 1);
      if (cache.hasRecord(predecessor)) {
        cache.markEmpty(predecessor, firstKey);
        return;
      }
    }
    if (!Arrays.equals(startKey, firstKey) && cache.offerAbsentKey(startKey)) {
      cache.markEmpty(startKey, firstKey);
    }
  }
}
