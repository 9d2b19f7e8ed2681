package io.kindb.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import org.jspecify.annotations.Nullable;

/**
 * A bounded log of key-value items outside the heap, where they cost the collector nothing, with an
 * index from 32-bit hashes to positions in the log. Positions only increase. The log grows one
 * chunk at a time, and then reuses its oldest chunk.
 *
 * <p>Invariant: the index has at most one position for a hash, so removing a hash makes every item
 * with that hash unreachable.
 */
final class RingCache {
  static final long ABSENT = -1;

  // An item holds: key length (2 bytes), value length (2), key, value.
  private static final int HEADER_BYTES = 4;
  private static final int ALIGNMENT_BITS = 4;

  /** An index entry keeps 32 bits of an aligned position, which must span several capacities. */
  private static final long MAX_CAPACITY_BYTES = 8L << 30;

  private static final int MAX_ITEM_BYTES = 8 << 10;
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 4 << 20;
  private static final int MIN_CHUNK_COUNT = 8;
  private static final int WAY_COUNT = 8;
  private static final int LOG_BYTES_PER_ENTRY = 96;
  private static final int INITIAL_ENTRY_COUNT = 1 << 12;
  private static final long EMPTY_ENTRY = 0;

  private final SegmentAllocator allocator;
  private final MemorySegment[] chunks;
  private final int chunkBits;
  private final int maxItemBytes;

  /** Set-associative. An entry is a hash, never 0, followed by the low bits of a position. */
  private long[] entries = new long[INITIAL_ENTRY_COUNT];

  private long startPosition;
  private long endPosition;
  private int sweepIndex;

  RingCache(long capacityBytes, SegmentAllocator allocator) {
    this.allocator = allocator;
    long logBytes = Math.min(capacityBytes, MAX_CAPACITY_BYTES);
    int chunkBytes = Math.clamp(logBytes / MIN_CHUNK_COUNT, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    chunkBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(chunkBytes));
    chunks = new MemorySegment[(int) Math.max(MIN_CHUNK_COUNT, logBytes >> chunkBits)];
    maxItemBytes = Math.min(MAX_ITEM_BYTES, (1 << chunkBits) / 2);
  }

  int getMaxItemBytes() {
    return maxItemBytes;
  }

  /** Returns a position that follows every existing item, and no later one. */
  long getEndPosition() {
    return endPosition;
  }

  /** Returns whether the item at {@code position} is in the quarter that is overwritten next. */
  boolean isExpiring(long position) {
    return endPosition - position > ((long) chunks.length << chunkBits) / 4 * 3;
  }

  /** Returns the position of {@code hash}, or {@link #ABSENT}. */
  long findPosition(int hash) {
    int index = findEntry(hash);
    return index < 0 ? ABSENT : getPosition(entries[index]);
  }

  /** Returns the value of the item at {@code position}, or null if it has another key. */
  byte @Nullable [] readValue(long position, byte[] key) {
    MemorySegment chunk = getChunk(position);
    long offset = getOffset(position);
    long valueOffset = offset + HEADER_BYTES + key.length;
    if (chunk.get(JAVA_SHORT, offset) != key.length
        || MemorySegment.mismatch(
                chunk,
                offset + HEADER_BYTES,
                valueOffset,
                MemorySegment.ofArray(key),
                0,
                key.length)
            >= 0) {
      return null;
    }
    byte[] value = new byte[chunk.get(JAVA_SHORT, offset + Short.BYTES)];
    MemorySegment.copy(chunk, JAVA_BYTE, valueOffset, value, 0, value.length);
    return value;
  }

  /** Replaces the item of {@code hash}, or removes it if the new one is too large. */
  void putItem(int hash, byte[] key, byte[] value) {
    long sizeBytes = (long) HEADER_BYTES + key.length + value.length;
    if (sizeBytes > maxItemBytes) {
      removeHash(hash);
      return;
    }
    long position = allocateItem((int) sizeBytes);
    MemorySegment chunk = getChunk(position);
    long offset = getOffset(position);
    chunk.set(JAVA_SHORT, offset, (short) key.length);
    chunk.set(JAVA_SHORT, offset + Short.BYTES, (short) value.length);
    MemorySegment.copy(key, 0, chunk, JAVA_BYTE, offset + HEADER_BYTES, key.length);
    MemorySegment.copy(
        value, 0, chunk, JAVA_BYTE, offset + HEADER_BYTES + key.length, value.length);
    insertEntry((long) hash << Integer.SIZE | ((position >> ALIGNMENT_BITS) & 0xFFFF_FFFFL));
  }

  /** Returns whether the index had {@code hash}. */
  boolean removeHash(int hash) {
    int index = findEntry(hash);
    if (index >= 0) {
      entries[index] = EMPTY_ENTRY;
    }
    return index >= 0;
  }

  private long allocateItem(int sizeBytes) {
    int alignedBytes = (((sizeBytes - 1) >> ALIGNMENT_BITS) + 1) << ALIGNMENT_BITS;
    long offset = getOffset(endPosition);
    if (offset == 0 || offset + alignedBytes > 1L << chunkBits) {
      startChunk(Math.ceilDiv(endPosition, 1L << chunkBits));
    }
    endPosition += alignedBytes;
    return endPosition - alignedBytes;
  }

  private void startChunk(long chunkNumber) {
    endPosition = chunkNumber << chunkBits;
    if (chunkNumber < chunks.length) {
      chunks[(int) chunkNumber] = allocator.allocate(1L << chunkBits, 1 << ALIGNMENT_BITS);
      growIndex(((chunkNumber + 1) << chunkBits) / LOG_BYTES_PER_ENTRY);
      return;
    }
    startPosition = (chunkNumber + 1 - chunks.length) << chunkBits;
    // Each entry is visited once per pass over the log, long before its 32 bits could wrap around.
    for (int count = entries.length / chunks.length; count >= 0; count--) {
      sweepIndex = (sweepIndex + 1) % entries.length;
      if (getPosition(entries[sweepIndex]) == ABSENT) {
        entries[sweepIndex] = EMPTY_ENTRY;
      }
    }
  }

  private void growIndex(long entryCount) {
    if (entryCount > entries.length) {
      long[] oldEntries = entries;
      long maxCount = ((long) chunks.length << chunkBits) / LOG_BYTES_PER_ENTRY;
      entries = new long[(int) (Math.min(2 * entryCount, maxCount) / WAY_COUNT + 1) * WAY_COUNT];
      for (long entry : oldEntries) {
        if (entry != EMPTY_ENTRY) {
          insertEntry(entry);
        }
      }
    }
  }

  /** Replaces the entry with the same hash, or else the oldest one of the set. */
  private void insertEntry(long entry) {
    int hash = (int) (entry >> Integer.SIZE);
    int target = findEntry(hash);
    if (target < 0) {
      int firstIndex = getFirstIndex(hash);
      target = firstIndex;
      for (int index = firstIndex + 1; index < firstIndex + WAY_COUNT; index++) {
        target = getPosition(entries[index]) < getPosition(entries[target]) ? index : target;
      }
    }
    entries[target] = entry;
  }

  private int findEntry(int hash) {
    int firstIndex = getFirstIndex(hash);
    for (int index = firstIndex; index < firstIndex + WAY_COUNT; index++) {
      if ((int) (entries[index] >> Integer.SIZE) == hash) {
        return index;
      }
    }
    return -1;
  }

  private int getFirstIndex(int hash) {
    long setCount = entries.length / WAY_COUNT;
    return WAY_COUNT * (int) ((Integer.toUnsignedLong(hash) * setCount) >>> Integer.SIZE);
  }

  private long getPosition(long entry) {
    long age = Integer.toUnsignedLong((int) (endPosition >> ALIGNMENT_BITS) - (int) entry);
    long position = endPosition - (age << ALIGNMENT_BITS);
    return entry == EMPTY_ENTRY || position < startPosition ? ABSENT : position;
  }

  private MemorySegment getChunk(long position) {
    return chunks[(int) ((position >> chunkBits) % chunks.length)];
  }

  private long getOffset(long position) {
    return position & ((1L << chunkBits) - 1);
  }
}
