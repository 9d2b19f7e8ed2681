package io.kindb.storage.memory;

import io.kindb.runtime.Bytes;
import io.kindb.storage.DiskReader;
import io.kindb.storage.DiskSession;
import io.kindb.storage.Storage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One read that a worker thread makes for an evaluation. A small result is retained, and stands for
 * the store until a write touches it. A larger one is only brought into memory.
 */
abstract sealed class Load {
  private static final int MAX_RETAINED_BYTES = 8 << 10;

  /** Identifies the read within its evaluation. A collision at worst lets another read block. */
  final long hash;

  /** The last write that the result is certain to include. */
  long stamp;

  /** The size of the keys and values that the worker has read. */
  long sizeBytes;

  private Load(long hash) {
    this.hash = hash;
  }

  abstract int getGroupId();

  /** Returns whether it scans more than one filter prefix. */
  boolean isWideScan() {
    return false;
  }

  /** Makes the session's earlier writes visible to {@link #readResult}. */
  abstract void submitWrites(DiskSession store);

  /** Runs on a worker thread. Returns false after a miss, and may then be called again. */
  abstract boolean readResult(DiskReader loader, boolean mayBlock);

  abstract void discardResult();

  static final class OfKey extends Load {
    private final byte[] key;
    private byte @Nullable [] value = DiskReader.MISS;

    OfKey(long hash, byte[] key) {
      super(hash);
      this.key = key;
    }

    @Override
    int getGroupId() {
      return Storage.getGroupId(key);
    }

    @Override
    void submitWrites(DiskSession store) {
      store.submitKey(key);
    }

    @Override
    boolean readResult(DiskReader loader, boolean mayBlock) {
      value = loader.get(key, mayBlock);
      boolean isComplete = !DiskReader.isMiss(value);
      sizeBytes = value == null ? 0 : value.length;
      if (sizeBytes > MAX_RETAINED_BYTES) {
        discardResult();
      }
      return isComplete;
    }

    @Override
    void discardResult() {
      value = DiskReader.MISS;
    }

    /** Returns the current value of {@code requestedKey}, null, or {@link DiskReader#MISS}. */
    byte @Nullable [] findValue(byte[] requestedKey, WriteStamps writes) {
      return Arrays.equals(key, requestedKey) && writes.isPrefixUnchanged(key, key.length, stamp)
          ? value
          : DiskReader.MISS;
    }
  }

  static final class OfRange extends Load {
    /** An evaluation cannot use much more at once. */
    static final int MAX_BYTES = 1 << 20;

    private record Pair(byte[] key, byte[] value) {}

    private final byte[] startKey;
    private final byte[] endKey;
    private final boolean descending;
    private final List<Pair> pairs = new ArrayList<>();
    private final int maxPairCount;
    private int remainingCount;
    private boolean hasAllPairs;

    OfRange(long hash, byte[] startKey, byte[] endKey, boolean descending, int maxPairCount) {
      super(hash);
      this.startKey = startKey;
      this.endKey = endKey;
      this.descending = descending;
      this.maxPairCount = maxPairCount;
    }

    @Override
    int getGroupId() {
      return Storage.getGroupId(startKey);
    }

    @Override
    boolean isWideScan() {
      return Storage.computeSharedLength(startKey, endKey) < Storage.FILTER_PREFIX_LENGTH;
    }

    @Override
    void submitWrites(DiskSession store) {
      store.submitRange(startKey, endKey);
    }

    @Override
    boolean readResult(DiskReader loader, boolean mayBlock) {
      pairs.clear();
      hasAllPairs = true;
      sizeBytes = 0;
      remainingCount = maxPairCount;
      return loader.scan(startKey, endKey, descending, mayBlock, this::addPair);
    }

    @Override
    void discardResult() {
      pairs.clear();
      hasAllPairs = false;
    }

    /**
     * Passes the retained pairs to {@code scan}, if they are current. Returns whether that has
     * completed it.
     */
    boolean replayPairs(RangeScan scan, WriteStamps writes) {
      byte[] scanStartKey = scan.getStartKey();
      byte[] scanEndKey = scan.getEndKey();
      if (scan.descending != descending
          || Bytes.ORDER.compare(scanStartKey, startKey) < 0
          || Bytes.ORDER.compare(scanEndKey, endKey) > 0
          || !writes.isPrefixUnchanged(
              startKey, Storage.computeSharedLength(startKey, endKey), stamp)) {
        return false;
      }
      for (Pair pair : pairs) {
        if (Bytes.ORDER.compare(pair.key, scanStartKey) >= 0
            && Bytes.ORDER.compare(pair.key, scanEndKey) < 0
            && !scan.visit(pair.key, pair.value)) {
          return true;
        }
      }
      return hasAllPairs || Bytes.ORDER.compare(scan.getStartKey(), scan.getEndKey()) >= 0;
    }

    private boolean addPair(byte[] key, byte[] value) {
      sizeBytes += key.length + value.length;
      boolean isRetained = sizeBytes <= MAX_RETAINED_BYTES;
      if (isRetained) {
        pairs.add(new Pair(key, value));
      }
      boolean continues = --remainingCount > 0 && sizeBytes < MAX_BYTES;
      hasAllPairs = isRetained && continues;
      return continues;
    }
  }
}
