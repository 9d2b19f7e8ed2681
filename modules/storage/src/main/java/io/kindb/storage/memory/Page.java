package io.kindb.storage.memory;

import io.kindb.runtime.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the keys from {@link #lowerKey} up to that of the {@link #next} page: sorted
 * records outside the heap, and the <em>gaps</em> between them. Gap {@code i} precedes record
 * {@code i}, and the last gap ends with the page. A gap is either known to be empty, or unknown.
 *
 * <pre>
 * page:   slot* free record*
 * slot:   head(4) recordOffset(2) flags(2)
 * record: keyLength(2) valueLength(2) key value
 * </pre>
 *
 * A head is the four bytes of a key after the prefix that the page's bounds share. So a search
 * reads the slots, and seldom more than one record.
 */
final class Page {
  /** What a record says about its key. */
  enum Kind {
    PRESENT,
    /** The key is not stored. The record bounds an empty gap. */
    ABSENT,
    /** Only the store knows the key. The record bounds an empty gap. */
    UNKNOWN
  }

  static final byte[] NO_VALUE = {};

  private static final Kind[] KINDS = Kind.values();
  private static final int SLOT_BYTES = 8;
  private static final int SLOTS_PER_CACHE_LINE = 8;
  private static final int SLOT_OFFSET_POSITION = 4;
  private static final int SLOT_FLAGS_POSITION = 6;
  private static final int RECORD_HEADER_BYTES = 4;
  private static final int KIND_MASK = 0b11;
  private static final int GAP_EMPTY = 0b100;
  private static final int REFERENCED = 0b1000;

  /** This many consecutive inserts at consecutive indexes count as an ascending run. */
  private static final int MIN_RUN_LENGTH = 4;

  final int poolIndex;

  /** Null while the page is free. */
  @Nullable PageTree tree;

  @Nullable Page previous;
  @Nullable Page next;
  byte[] lowerKey = NO_VALUE;

  private final ByteBuffer buffer;
  private final int base;

  /** Has the size of a page, and is shared by the pages of a pool. */
  private final byte[] scratch;

  private int prefixLength;
  private int count;
  private int recordStart;
  private int usedBytes;
  private boolean lastGapEmpty;
  private int nextRunIndex;
  private int runLength;

  Page(int poolIndex, ByteBuffer buffer, int base, byte[] scratch) {
    this.poolIndex = poolIndex;
    this.buffer = buffer;
    this.base = base;
    this.scratch = scratch;
  }

  static long computeRecordBytes(byte[] key, byte[] value) {
    return (long) SLOT_BYTES + RECORD_HEADER_BYTES + key.length + value.length;
  }

  /**
   * Returns whether the page at {@code base} appears to have a key of {@code keyLength} where
   * {@code hint} says. Its two loads need no {@code Page}, so their cache misses overlap that of
   * the object.
   */
  static boolean matchesHint(ByteBuffer buffer, int base, long hint, int keyLength) {
    int slot = base + RecordHints.getRecordIndex(hint) * SLOT_BYTES;
    int recordOffset = RecordHints.getRecordOffset(hint);
    return buffer.getShort(base + recordOffset) == keyLength
        && buffer.getShort(slot + SLOT_OFFSET_POSITION) == recordOffset;
  }

  /** Makes the page one unknown gap. */
  void clear() {
    count = 0;
    usedBytes = 0;
    runLength = 0;
    recordStart = scratch.length;
    lastGapEmpty = false;
  }

  int getCount() {
    return count;
  }

  int getUsedBytes() {
    return usedBytes;
  }

  /** All keys within the page's bounds, and the bounds, must share {@code length} bytes. */
  void setPrefixLength(int length) {
    if (length != prefixLength) {
      prefixLength = length;
      for (int index = 0; index < count; index++) {
        updateHead(index);
      }
    }
  }

  /** Returns the index of {@code key}, or else {@code ~index} of the gap that contains it. */
  int findKey(byte[] key) {
    int head = 0;
    for (int position = prefixLength; position < prefixLength + Integer.BYTES; position++) {
      head = (head << Byte.SIZE) | (position < key.length ? key[position] & 0xFF : 0);
    }
    // The loads of a binary search depend on each other. These do not, so their misses overlap.
    int lowerCount = 0;
    int notHigherCount = 0;
    for (int index = 0; index < count; index += SLOTS_PER_CACHE_LINE) {
      int order = Integer.compareUnsigned(buffer.getInt(getSlot(index)), head);
      lowerCount += order < 0 ? 1 : 0;
      notHigherCount += order <= 0 ? 1 : 0;
    }
    int low = Math.max(0, (lowerCount - 1) * SLOTS_PER_CACHE_LINE + 1);
    for (int high = Math.min(count, notHigherCount * SLOTS_PER_CACHE_LINE); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = Integer.compareUnsigned(buffer.getInt(getSlot(middle)), head);
      order = order != 0 ? order : compareKey(middle, key, prefixLength);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  int countKeysBefore(byte[] key) {
    int found = findKey(key);
    return found >= 0 ? found : ~found;
  }

  /** Compares the key at {@code index} with {@code key}, whose first bytes are known to match. */
  int compareKey(int index, byte[] key, int matchedLength) {
    int record = getRecord(index);
    int keyLength = buffer.getShort(record);
    int keyStart = record + RECORD_HEADER_BYTES;
    int length = Math.min(keyLength, key.length);
    int position = matchedLength;
    for (; position + Long.BYTES <= length; position += Long.BYTES) {
      long word = buffer.getLong(keyStart + position);
      if (word != Bytes.getLong(key, position)) {
        return Long.compareUnsigned(word, Bytes.getLong(key, position));
      }
    }
    for (; position < length; position++) {
      int order = Byte.compareUnsigned(buffer.get(keyStart + position), key[position]);
      if (order != 0) {
        return order;
      }
    }
    return keyLength - key.length;
  }

  byte[] readKey(int index) {
    int record = getRecord(index);
    byte[] key = new byte[buffer.getShort(record)];
    buffer.get(record + RECORD_HEADER_BYTES, key);
    return key;
  }

  byte[] readValue(int index) {
    int record = getRecord(index);
    int length = buffer.getShort(record + Short.BYTES);
    if (length == 0) {
      return NO_VALUE;
    }
    byte[] value = new byte[length];
    buffer.get(record + RECORD_HEADER_BYTES + buffer.getShort(record), value);
    return value;
  }

  Kind getKind(int index) {
    return KINDS[getFlags(index) & KIND_MASK];
  }

  boolean isGapEmpty(int index) {
    return index == count ? lastGapEmpty : (getFlags(index) & GAP_EMPTY) != 0;
  }

  void setGapEmpty(int index, boolean empty) {
    if (index == count) {
      lastGapEmpty = empty;
    } else {
      setFlags(index, (getFlags(index) & ~GAP_EMPTY) | (empty ? GAP_EMPTY : 0));
    }
  }

  /** Protects the record at {@code index}, if there is one, from the next eviction. */
  void markReferenced(int index) {
    if (index >= 0 && index < count && (getFlags(index) & REFERENCED) == 0) {
      setFlags(index, getFlags(index) | REFERENCED);
    }
  }

  /**
   * Adds or replaces a record. {@code found} is the result of {@link #findKey}. Both parts of a
   * divided gap keep its state. Returns false, with no change, if there is no room.
   */
  boolean tryPutRecord(int found, byte[] key, Kind kind, byte[] value) {
    int sizeBytes = (int) computeRecordBytes(key, value);
    int replacedBytes = found >= 0 ? getRecordBytes(found) : 0;
    if (usedBytes - replacedBytes + sizeBytes > scratch.length) {
      return false;
    }
    int index = found >= 0 ? found : ~found;
    int flags = found >= 0 ? getFlags(index) & ~KIND_MASK : isGapEmpty(index) ? GAP_EMPTY : 0;
    if (sizeBytes <= replacedBytes) {
      usedBytes -= replacedBytes - sizeBytes;
    } else {
      if (found >= 0) {
        removeSlots(index, index + 1);
      } else {
        runLength = index == nextRunIndex ? runLength + 1 : 0;
        nextRunIndex = index + 1;
      }
      insertSlot(index, sizeBytes);
    }
    int record = getRecord(index);
    buffer.putShort(record, (short) key.length);
    buffer.putShort(record + Short.BYTES, (short) value.length);
    buffer.put(record + RECORD_HEADER_BYTES, key);
    buffer.put(record + RECORD_HEADER_BYTES + key.length, value);
    setFlags(index, flags | kind.ordinal());
    updateHead(index);
    return true;
  }

  /** Records that the key at {@code index} is not stored. */
  void markAbsent(int index) {
    int record = getRecord(index);
    usedBytes -= buffer.getShort(record + Short.BYTES);
    buffer.putShort(record + Short.BYTES, (short) 0);
    setFlags(index, (getFlags(index) & ~KIND_MASK) | Kind.ABSENT.ordinal());
  }

  /** Removes the records of {@code [startIndex, endIndex)}, and joins the gaps around them. */
  void removeRecords(int startIndex, int endIndex, boolean gapEmpty) {
    removeSlots(startIndex, endIndex);
    setGapEmpty(startIndex, gapEmpty);
  }

  /** Removes the records that have not been referenced since the last call. */
  void evictRecords() {
    int keptCount = 0;
    int retainedFlags = ~REFERENCED;
    for (int index = 0; index < count; index++) {
      int flags = getFlags(index);
      if ((flags & REFERENCED) != 0) {
        buffer.putLong(getSlot(keptCount), buffer.getLong(getSlot(index)));
        setFlags(keptCount++, flags & retainedFlags);
        retainedFlags = ~REFERENCED;
      } else {
        usedBytes -= getRecordBytes(index);
        retainedFlags &= ~GAP_EMPTY;
      }
    }
    lastGapEmpty &= (retainedFlags & GAP_EMPTY) != 0;
    count = keptCount;
  }

  /**
   * Moves the later records to the cleared page {@code right}, to make room for {@code key}, and
   * sets its lower key. An ascending run continues at the end of a page, and so fills it.
   */
  void splitInto(Page right, byte[] key) {
    int found = findKey(key);
    boolean continuesRun = ~found == nextRunIndex && runLength >= MIN_RUN_LENGTH;
    int index = continuesRun ? ~found : count / 2;
    byte[] leftKey = continuesRun && index < count ? key : readKey(index - 1);
    byte[] rightKey = index < count ? readKey(index) : key;
    right.lowerKey = Arrays.copyOf(rightKey, Arrays.mismatch(leftKey, rightKey) + 1);
    right.prefixLength = prefixLength;
    right.nextRunIndex = 0;
    right.runLength = index == count ? runLength : 0;
    right.appendRecords(this, index);
    boolean gapEmpty = isGapEmpty(index);
    removeSlots(index, count);
    lastGapEmpty = gapEmpty;
  }

  /** Appends the next page's records. The prefix length must suit both pages. */
  void absorbPage(Page right) {
    int index = count;
    boolean gapEmpty = lastGapEmpty && right.isGapEmpty(0);
    appendRecords(right, 0);
    setGapEmpty(index, gapEmpty);
  }

  private void appendRecords(Page source, int startIndex) {
    for (int sourceIndex = startIndex; sourceIndex < source.count; sourceIndex++) {
      int index = count;
      int sizeBytes = source.getRecordBytes(sourceIndex);
      insertSlot(index, sizeBytes);
      buffer.put(
          getRecord(index), source.buffer, source.getRecord(sourceIndex), sizeBytes - SLOT_BYTES);
      setFlags(index, source.getFlags(sourceIndex));
      updateHead(index);
    }
    lastGapEmpty = source.lastGapEmpty;
  }

  /** {@code sizeBytes} includes the slot. */
  private void insertSlot(int index, int sizeBytes) {
    if (recordStart - count * SLOT_BYTES < sizeBytes) {
      compactRecords();
    }
    buffer.put(getSlot(index + 1), buffer, getSlot(index), (count - index) * SLOT_BYTES);
    count++;
    usedBytes += sizeBytes;
    recordStart -= sizeBytes - SLOT_BYTES;
    buffer.putShort(getSlot(index) + SLOT_OFFSET_POSITION, (short) recordStart);
  }

  private void removeSlots(int startIndex, int endIndex) {
    if (endIndex - startIndex == count) {
      usedBytes = 0;
    } else {
      for (int index = startIndex; index < endIndex; index++) {
        usedBytes -= getRecordBytes(index);
      }
    }
    buffer.put(getSlot(startIndex), buffer, getSlot(endIndex), (count - endIndex) * SLOT_BYTES);
    count -= endIndex - startIndex;
  }

  private void compactRecords() {
    recordStart = scratch.length;
    for (int index = 0; index < count; index++) {
      int length = getRecordBytes(index) - SLOT_BYTES;
      recordStart -= length;
      buffer.get(getRecord(index), scratch, recordStart, length);
      buffer.putShort(getSlot(index) + SLOT_OFFSET_POSITION, (short) recordStart);
    }
    buffer.put(base + recordStart, scratch, recordStart, scratch.length - recordStart);
  }

  private void updateHead(int index) {
    int record = getRecord(index);
    int start = record + RECORD_HEADER_BYTES + prefixLength;
    int length = Math.min(Integer.BYTES, buffer.getShort(record) - prefixLength);
    // The record's header precedes its key, so a word that ends within the key is in the record.
    long word = buffer.getInt(start + length - Integer.BYTES);
    buffer.putInt(getSlot(index), (int) (word << ((Integer.BYTES - length) * Byte.SIZE)));
  }

  private int getRecordBytes(int index) {
    int record = getRecord(index);
    return SLOT_BYTES
        + RECORD_HEADER_BYTES
        + buffer.getShort(record)
        + buffer.getShort(record + Short.BYTES);
  }

  private int getSlot(int index) {
    return base + index * SLOT_BYTES;
  }

  int getRecordOffset(int index) {
    return buffer.getShort(getSlot(index) + SLOT_OFFSET_POSITION);
  }

  private int getRecord(int index) {
    return base + getRecordOffset(index);
  }

  private int getFlags(int index) {
    return buffer.getShort(getSlot(index) + SLOT_FLAGS_POSITION);
  }

  private void setFlags(int index, int flags) {
    buffer.putShort(getSlot(index) + SLOT_FLAGS_POSITION, (short) flags);
  }
}
