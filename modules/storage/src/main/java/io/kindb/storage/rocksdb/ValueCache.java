package io.kindb.storage.rocksdb;

import static io.kindb.storage.Storage.getGroupId;

import io.kindb.runtime.Bytes;
import io.kindb.storage.Storage;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One session's recently read or written values and short scans. A hit touches a few cache lines;
 * RocksDB, even from its block cache, touches dozens.
 *
 * <p>A scan lies within a <i>scope</i>: a filter prefix, or one relation of one group. Its result
 * is valid while it is newer than the scope's marker, which every write in the scope removes.
 */
final class ValueCache implements AutoCloseable {
  /** A group id and a relation id. */
  static final int RELATION_PREFIX_LENGTH = 6;

  private static final int MAX_UNREAD_VALUE_BYTES = 1 << 10;
  private static final long NO_ITEMS = Long.MAX_VALUE;
  private static final byte[] EMPTY = {};

  /** The kinds of item. They are the low bits of the hash, so no two kinds share one. */
  private static final int VALUE = 1;

  private static final int SCAN = 2;
  private static final int MARKER = 3;

  private final RingCache ring;

  /**
   * Earlier items of a group are invalid. A group that is only written, on a follower, has none.
   */
  private long[] startPositionsByGroupId = {};

  ValueCache(long capacityBytes) {
    ring = new RingCache(capacityBytes);
  }

  byte @Nullable [] findValue(byte[] key) {
    openGroup(key);
    int hash = computeHash(VALUE, key, key.length);
    long position = ring.findPosition(hash);
    byte[] value = position < getStartPosition(key) ? null : ring.readValue(position, key);
    if (value != null && ring.isExpiring(position)) {
      ring.putItem(hash, key, value, value.length);
    }
    return value;
  }

  /** Adds a value that {@link #findValue} has just missed. */
  void addValue(byte[] key, byte[] value) {
    ring.putItem(computeHash(VALUE, key, key.length), key, value, value.length);
  }

  /**
   * {@code scanKey} identifies a scan, and starts with the {@code scopeLength} bytes of its scope.
   */
  byte @Nullable [] findScan(byte[] scanKey, int scopeLength) {
    long markerPosition = ring.findPosition(computeHash(MARKER, scanKey, scopeLength));
    if (markerPosition == RingCache.ABSENT) {
      return null;
    }
    long position = ring.findPosition(computeHash(SCAN, scanKey, scanKey.length));
    return position < Math.max(markerPosition, getStartPosition(scanKey))
        ? null
        : ring.readValue(position, scanKey);
  }

  void addScan(byte[] scanKey, int scopeLength, byte[] result, int resultLength) {
    openGroup(scanKey);
    int markerHash = computeHash(MARKER, scanKey, scopeLength);
    if (ring.findPosition(markerHash) == RingCache.ABSENT) {
      ring.putItem(markerHash, EMPTY, EMPTY, 0);
    }
    ring.putItem(computeHash(SCAN, scanKey, scanKey.length), scanKey, result, resultLength);
  }

  /**
   * Updates a cached key, or removes it if {@code value} is null. A small new value is added too,
   * since recent rows are the likeliest to be read.
   */
  void replaceValue(byte[] key, byte @Nullable [] value) {
    if (getStartPosition(key) == NO_ITEMS) {
      return;
    }
    int hash = computeHash(VALUE, key, key.length);
    boolean wasCached = ring.removeHash(hash);
    if (value != null
        && (wasCached || (value.length > 0 && value.length <= MAX_UNREAD_VALUE_BYTES))) {
      ring.putItem(hash, key, value, value.length);
    }
    removeMarker(key, RELATION_PREFIX_LENGTH);
    removeMarker(key, Storage.FILTER_PREFIX_LENGTH);
  }

  /** Forgets all items of the groups that overlap {@code [startKey, endKey)}. */
  void removeRange(byte[] startKey, byte[] endKey) {
    int endGroupId = Math.min(getGroupId(endKey) + 1, startPositionsByGroupId.length);
    for (int groupId = getGroupId(startKey); groupId < endGroupId; groupId++) {
      startPositionsByGroupId[groupId] = NO_ITEMS;
    }
  }

  @Override
  public void close() {
    ring.close();
  }

  private void removeMarker(byte[] key, int scopeLength) {
    if (key.length >= scopeLength) {
      ring.removeHash(computeHash(MARKER, key, scopeLength));
    }
  }

  private long getStartPosition(byte[] key) {
    int groupId = getGroupId(key);
    return groupId < startPositionsByGroupId.length ? startPositionsByGroupId[groupId] : NO_ITEMS;
  }

  private void openGroup(byte[] key) {
    int groupId = getGroupId(key);
    int groupCount = startPositionsByGroupId.length;
    if (groupId >= groupCount) {
      startPositionsByGroupId = Arrays.copyOf(startPositionsByGroupId, 2 * groupId + 1);
      Arrays.fill(startPositionsByGroupId, groupCount, startPositionsByGroupId.length, NO_ITEMS);
    }
    startPositionsByGroupId[groupId] =
        Math.min(startPositionsByGroupId[groupId], ring.getEndPosition());
  }

  private static int computeHash(int kind, byte[] key, int length) {
    long hash = length;
    if (length < Long.BYTES) {
      for (int offset = 0; offset < length; offset++) {
        hash = hash << Byte.SIZE | (key[offset] & 0xFF);
      }
      hash = HashCommon.murmurHash3(hash);
    } else {
      for (int offset = 0; offset < length; offset += Long.BYTES) {
        hash =
            HashCommon.murmurHash3(
                hash ^ Bytes.getLong(key, Math.min(offset, length - Long.BYTES)));
      }
    }
    return (int) hash << 2 | kind;
  }
}
