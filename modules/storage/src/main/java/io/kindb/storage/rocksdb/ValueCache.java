package io.kindb.storage.rocksdb;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.kindb.runtime.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One session's recently read values, outside the heap, where they cost the collector nothing. A
 * hit touches about three cache lines; a RocksDB get, even from its block cache, touches dozens.
 *
 * <p>The cache is set-associative with fixed-size slots, and holds only pairs that fit a slot. It
 * starts small and grows, empty, whenever it is half full. A range deletion advances the epoch of
 * its groups, which invalidates all their slots.
 */
final class ValueCache implements AutoCloseable {
  private static final int SLOT_BYTES = 256;
  private static final int WAY_COUNT = 8;
  private static final int INITIAL_SLOT_COUNT = 1 << 10;
  private static final int GROWTH_FACTOR = 4;
  private static final int EMPTY_TAG = 0;

  // A slot holds: epoch (4 bytes), key length (1), value length (1), key, value.
  private static final int KEY_LENGTH_OFFSET = 4;
  private static final int VALUE_LENGTH_OFFSET = 5;
  private static final int KEY_OFFSET = 6;

  private final int maxSlotCount;
  private final int[] epochsByGroupId = new int[1 << Short.SIZE];
  private Arena arena = Arena.ofShared();
  private MemorySegment slots = MemorySegment.NULL;
  private int[] tags = {};
  private int insertCount;

  ValueCache(long capacityBytes) {
    maxSlotCount = Math.clamp(capacityBytes / SLOT_BYTES, INITIAL_SLOT_COUNT, 1 << 28);
    allocateSlots(INITIAL_SLOT_COUNT);
  }

  byte @Nullable [] findValue(byte[] key) {
    int slot = findSlot(key, computeHash(key));
    if (slot < 0) {
      return null;
    }
    long offset = (long) slot * SLOT_BYTES;
    byte[] value = new byte[Byte.toUnsignedInt(slots.get(JAVA_BYTE, offset + VALUE_LENGTH_OFFSET))];
    MemorySegment.copy(slots, JAVA_BYTE, offset + KEY_OFFSET + key.length, value, 0, value.length);
    return value;
  }

  /** Adds a pair whose key is not in the cache. */
  void addValue(byte[] key, byte[] value) {
    if (!fitsSlot(key, value)) {
      return;
    }
    if (++insertCount > tags.length / 2 && tags.length + WAY_COUNT <= maxSlotCount) {
      allocateSlots((int) Math.min(maxSlotCount, (long) GROWTH_FACTOR * tags.length));
    }
    long hash = computeHash(key);
    int firstSlot = getFirstSlot(hash);
    int slot = firstSlot + (insertCount & (WAY_COUNT - 1));
    for (int way = 0; way < WAY_COUNT && tags[slot] != EMPTY_TAG; way++) {
      slot = tags[firstSlot + way] == EMPTY_TAG ? firstSlot + way : slot;
    }
    writeSlot(slot, hash, key, value);
  }

  /** Updates a cached key, or removes it if {@code value} is null. Other keys are not added. */
  void replaceValue(byte[] key, byte @Nullable [] value) {
    long hash = computeHash(key);
    int slot = findSlot(key, hash);
    if (slot >= 0 && value != null && fitsSlot(key, value)) {
      writeSlot(slot, hash, key, value);
    } else if (slot >= 0) {
      tags[slot] = EMPTY_TAG;
    }
  }

  /** Forgets all keys of the groups that overlap {@code [startKey, endKey)}. */
  void removeRange(byte[] startKey, byte[] endKey) {
    for (int groupId = getGroupId(startKey); groupId <= getGroupId(endKey); groupId++) {
      epochsByGroupId[groupId]++;
    }
  }

  @Override
  public void close() {
    arena.close();
  }

  private int findSlot(byte[] key, long hash) {
    int firstSlot = getFirstSlot(hash);
    for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
      if (tags[slot] == getTag(hash) && holdsKey(slot, key)) {
        return slot;
      }
    }
    return -1;
  }

  private boolean holdsKey(int slot, byte[] key) {
    long offset = (long) slot * SLOT_BYTES;
    long keyOffset = offset + KEY_OFFSET;
    return slots.get(JAVA_INT, offset) == epochsByGroupId[getGroupId(key)]
        && Byte.toUnsignedInt(slots.get(JAVA_BYTE, offset + KEY_LENGTH_OFFSET)) == key.length
        && MemorySegment.mismatch(
                slots, keyOffset, keyOffset + key.length, MemorySegment.ofArray(key), 0, key.length)
            < 0;
  }

  private void writeSlot(int slot, long hash, byte[] key, byte[] value) {
    long offset = (long) slot * SLOT_BYTES;
    tags[slot] = getTag(hash);
    slots.set(JAVA_INT, offset, epochsByGroupId[getGroupId(key)]);
    slots.set(JAVA_BYTE, offset + KEY_LENGTH_OFFSET, (byte) key.length);
    slots.set(JAVA_BYTE, offset + VALUE_LENGTH_OFFSET, (byte) value.length);
    MemorySegment.copy(key, 0, slots, JAVA_BYTE, offset + KEY_OFFSET, key.length);
    MemorySegment.copy(value, 0, slots, JAVA_BYTE, offset + KEY_OFFSET + key.length, value.length);
  }

  private void allocateSlots(int slotCount) {
    arena.close();
    arena = Arena.ofShared();
    tags = new int[slotCount - slotCount % WAY_COUNT];
    slots = arena.allocate((long) tags.length * SLOT_BYTES, SLOT_BYTES);
    insertCount = 0;
  }

  private int getFirstSlot(long hash) {
    return WAY_COUNT * (int) Math.unsignedMultiplyHigh(hash, tags.length / WAY_COUNT);
  }

  private static boolean fitsSlot(byte[] key, byte[] value) {
    return KEY_OFFSET + key.length + value.length <= SLOT_BYTES;
  }

  private static int getTag(long hash) {
    return (int) hash | 1;
  }

  private static int getGroupId(byte[] key) {
    return (key.length > 0 ? (key[0] & 0xFF) << 8 : 0) | (key.length > 1 ? key[1] & 0xFF : 0);
  }

  private static long computeHash(byte[] key) {
    long hash = key.length;
    for (int offset = 0; offset < key.length && key.length >= Long.BYTES; offset += Long.BYTES) {
      hash =
          HashCommon.murmurHash3(
              hash ^ Bytes.getLong(key, Math.min(offset, key.length - Long.BYTES)));
    }
    return key.length >= Long.BYTES ? hash : HashCommon.murmurHash3((long) Arrays.hashCode(key));
  }
}
