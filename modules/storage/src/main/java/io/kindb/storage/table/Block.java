package io.kindb.storage.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A reusable buffer for one block of a table file, and a position among its sorted entries. Each
 * key is stored without the prefix that it shares with the previous one, except at a <em>restart
 * point</em>. Not thread-safe.
 *
 * <pre>
 * block:  entry* restartOffset(4)* [hashBucket(1)* bucketCount(2)] footer(4)
 * entry:  sharedLength(varint) suffixLength(varint) valueLength(varint) keySuffix value
 * key:    userKey type(1) sequence(7), in data blocks
 * </pre>
 */
final class Block {
  static final int KEY_TRAILER_BYTES = 8;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHAR_VIEW =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int HASH_INDEX_FLAG = 1 << 31;
  private static final int UNIFORM_KEYS_FLAG = 1 << 29;
  private static final int MAX_RESTART_COUNT = (1 << 28) - 1;
  private static final int RETAINED_BUFFER_BYTES = 6 << 10;
  private static final int INITIAL_KEY_BYTES = 64;

  private final byte[] retainedBuffer = new byte[RETAINED_BUFFER_BYTES];
  private byte[] bytes = retainedBuffer;
  private int size;
  private int entriesEnd;
  private int restartCount;
  private byte[] key = new byte[INITIAL_KEY_BYTES];
  private int keyLength;
  private int entryStart;
  private int valueStart;

  /** The end of the current entry, or the position within it while it is decoded. */
  private int position;

  /** Returns the array to fill with a block of {@code blockSize} bytes. It may be longer. */
  byte[] prepareBuffer(int blockSize) {
    size = blockSize;
    bytes = blockSize <= RETAINED_BUFFER_BYTES ? retainedBuffer : new byte[blockSize];
    return bytes;
  }

  byte[] copyContent() {
    return Arrays.copyOf(bytes, size);
  }

  /** Moves before the first entry. Returns false if the block uses an unknown feature. */
  boolean parseFooter() {
    int end = size - Integer.BYTES;
    int footer = (int) INT_VIEW.get(bytes, end);
    restartCount = footer & ~(HASH_INDEX_FLAG | UNIFORM_KEYS_FLAG);
    if ((footer & HASH_INDEX_FLAG) != 0) {
      end -= Character.BYTES + (char) CHAR_VIEW.get(bytes, end - Character.BYTES);
    }
    entriesEnd = end - restartCount * Integer.BYTES;
    position = 0;
    return restartCount <= MAX_RESTART_COUNT;
  }

  /** Returns false after the last entry. */
  boolean moveToNext() {
    entryStart = position;
    if (position >= entriesEnd) {
      return false;
    }
    int sharedLength = readVarInt();
    int suffixLength = readVarInt();
    int valueLength = readVarInt();
    readKeySuffix(sharedLength, suffixLength);
    position += valueLength;
    return true;
  }

  /**
   * Moves to the next entry of an index block, and returns the {@link BlockHandle} that is its
   * value, or {@link BlockHandle#NONE} after the last one. Such an entry has no value length.
   */
  long moveToNextHandle(long previousHandle) {
    if (position >= entriesEnd) {
      return BlockHandle.NONE;
    }
    int sharedLength = readVarInt();
    readKeySuffix(sharedLength, readVarInt());
    if (sharedLength == 0) {
      return BlockHandle.create(readVarLong(), readVarLong());
    }
    long zigzagDelta = readVarLong();
    return BlockHandle.create(
        BlockHandle.getNextOffset(previousHandle),
        BlockHandle.getSize(previousHandle) + ((zigzagDelta >>> 1) ^ -(zigzagDelta & 1)));
  }

  /** Moves to the entry before the current one, or to the last after the end. */
  boolean moveToPrevious() {
    int targetEnd = entryStart;
    if (targetEnd == 0) {
      return false;
    }
    int low = 0;
    for (int high = restartCount - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (getRestartOffset(middle) < targetEnd) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    position = getRestartOffset(low);
    while (position < targetEnd) {
      moveToNext();
    }
    return true;
  }

  void moveToEnd() {
    entryStart = entriesEnd;
    position = entriesEnd;
  }

  /** Moves to the first entry whose user key is at least {@code userKey}, or else to the end. */
  boolean seekUserKey(byte[] userKey) {
    int low = 0;
    for (int high = restartCount - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      position = getRestartOffset(middle);
      moveToNext();
      if (compareUserKey(userKey) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    position = getRestartOffset(low);
    while (moveToNext()) {
      if (compareUserKey(userKey) >= 0) {
        return true;
      }
    }
    return false;
  }

  int compareUserKey(byte[] userKey) {
    return Arrays.compareUnsigned(
        key, 0, keyLength - KEY_TRAILER_BYTES, userKey, 0, userKey.length);
  }

  int compareUserKey(Block other) {
    return Arrays.compareUnsigned(
        key, 0, keyLength - KEY_TRAILER_BYTES, other.key, 0, other.keyLength - KEY_TRAILER_BYTES);
  }

  /** Returns the current key without its last {@code trailerBytes}. */
  byte[] copyKey(int trailerBytes) {
    return Arrays.copyOf(key, keyLength - trailerBytes);
  }

  int getType() {
    return key[keyLength - KEY_TRAILER_BYTES];
  }

  long getSequence() {
    return (long) LONG_VIEW.get(key, keyLength - KEY_TRAILER_BYTES) >>> Byte.SIZE;
  }

  byte[] copyValue() {
    return Arrays.copyOfRange(bytes, valueStart, position);
  }

  private void readKeySuffix(int sharedLength, int suffixLength) {
    keyLength = sharedLength + suffixLength;
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, keyLength);
    }
    System.arraycopy(bytes, position, key, sharedLength, suffixLength);
    position += suffixLength;
    valueStart = position;
  }

  private int getRestartOffset(int index) {
    return (int) INT_VIEW.get(bytes, entriesEnd + index * Integer.BYTES);
  }

  private int readVarInt() {
    return bytes[position] >= 0 ? bytes[position++] : (int) readVarLong();
  }

  private long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
