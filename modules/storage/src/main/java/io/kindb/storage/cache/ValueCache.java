package io.kindb.storage.cache;

import static io.kindb.storage.Storage.getGroupId;

import io.kindb.runtime.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One session's recently read or written values and short scans. A hit touches a few cache lines;
 * RocksDB, even from its block cache, touches dozens.
 *
 * <p>Invariant: a write updates or removes its value, and every {@link CachedRange} with its key.
 */
final class ValueCache {
  private static final int MAX_UNREAD_VALUE_BYTES = 1 << 10;
  private static final long NO_ITEMS = Long.MAX_VALUE;

  /** The kinds of item. They are the low bits of the hash, so no two kinds share one. */
  private static final int VALUE = 1;

  private static final int RANGE = 2;

  private final RingCache ring;
  private final ScopeLengths scopeLengths = new ScopeLengths();

  /**
   * Earlier items of a group are invalid. A group that is only written, on a follower, has none.
   */
  private long[] startPositionsByGroupId = {};

  ValueCache(long capacityBytes, SegmentAllocator allocator) {
    ring = new RingCache(capacityBytes, allocator);
  }

  int getMaxItemBytes() {
    return ring.getMaxItemBytes();
  }

  byte @Nullable [] findValue(byte[] key) {
    openGroup(key);
    int hash = computeHash(VALUE, key, key.length);
    long position = ring.findPosition(hash);
    byte[] value = position < getStartPosition(key) ? null : ring.readValue(position, key);
    if (value != null && ring.isExpiring(position)) {
      ring.putItem(hash, key, value);
    }
    return value;
  }

  /** Adds a value that {@link #findValue} has just missed. */
  void addValue(byte[] key, byte[] value) {
    ring.putItem(computeHash(VALUE, key, key.length), key, value);
  }

  /** Returns the scope under which a range is cached, which is empty if it cannot be. */
  byte[] chooseScope(byte[] startKey, byte[] endKey) {
    return Arrays.copyOf(startKey, scopeLengths.chooseLength(startKey, endKey));
  }

  /** Returns the range whose scope is the first {@code scopeLength} bytes of {@code key}. */
  @Nullable CachedRange findRange(byte[] key, int scopeLength) {
    long position = ring.findPosition(computeHash(RANGE, key, scopeLength));
    byte[] encoding =
        position < getStartPosition(key)
            ? null
            : ring.readValue(position, Arrays.copyOf(key, scopeLength));
    return encoding == null ? null : new CachedRange(encoding, scopeLength);
  }

  /** Replaces the range of {@code scope}, which is a result of {@link #chooseScope}. */
  void addRange(byte[] scope, byte[] encoding) {
    openGroup(scope);
    ring.putItem(computeHash(RANGE, scope, scope.length), scope, encoding);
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
      ring.putItem(hash, key, value);
    }
    for (int scopeLength : scopeLengths.getLengths(key)) {
      updateRange(key, scopeLength, value);
    }
  }

  /** Forgets all items of the groups that overlap {@code [startKey, endKey)}. */
  void removeRange(byte[] startKey, byte[] endKey) {
    int endGroupId = Math.min(getGroupId(endKey) + 1, startPositionsByGroupId.length);
    for (int groupId = getGroupId(startKey); groupId < endGroupId; groupId++) {
      startPositionsByGroupId[groupId] = NO_ITEMS;
    }
  }

  private void updateRange(byte[] key, int scopeLength, byte @Nullable [] value) {
    CachedRange range = key.length < scopeLength ? null : findRange(key, scopeLength);
    if (range == null) {
      return;
    }
    byte[] encoding = range.encodeUpdate(key, value);
    if (encoding == null) {
      ring.removeHash(computeHash(RANGE, key, scopeLength));
    } else {
      addRange(Arrays.copyOf(key, scopeLength), encoding);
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
