package io.kindb.storage.memory;

import io.kindb.runtime.Bytes;
import io.kindb.storage.Storage;
import java.util.Arrays;

/**
 * Values in the order of their lower bounds, which are keys of one group. The first 16 bytes of
 * each bound are in one array, so a search seldom follows a reference.
 */
final class FenceArray<T> {
  private static final int INITIAL_CAPACITY = 2;
  private static final int HEADS_PER_CACHE_LINE = 4;

  /** A larger array is first halved until the rest has this size. */
  private static final int MAX_SCANNED_COUNT = 128;

  /** Two words for each key, which follow its group id. */
  private long[] heads = new long[2 * INITIAL_CAPACITY];

  private byte[][] keys = new byte[INITIAL_CAPACITY][];
  private Object[] values = new Object[INITIAL_CAPACITY];
  private int count;

  int getCount() {
    return count;
  }

  byte[] getKey(int index) {
    return keys[index];
  }

  @SuppressWarnings("unchecked")
  T getValue(int index) {
    return (T) values[index];
  }

  /** Returns the index of the last bound that is at most {@code key}. The first one must be. */
  int findFloor(byte[] key) {
    long firstWord = readWord(key, 0);
    long secondWord = readWord(key, 1);
    int start = 0;
    int end = count;
    while (end - start > MAX_SCANNED_COUNT) {
      int middle = (start + end) >>> 1;
      if (compareBound(middle, key, firstWord, secondWord) <= 0) {
        start = middle;
      } else {
        end = middle;
      }
    }
    // The loads of a binary search depend on each other. These do not, so their misses overlap.
    int lowerCount = 0;
    int notHigherCount = 0;
    for (int index = start + HEADS_PER_CACHE_LINE; index < end; index += HEADS_PER_CACHE_LINE) {
      int order = compareHead(index, firstWord, secondWord);
      lowerCount += order < 0 ? 1 : 0;
      notHigherCount += order <= 0 ? 1 : 0;
    }
    int low = start + 1 + lowerCount * HEADS_PER_CACHE_LINE;
    for (int high = Math.min(end, start + (notHigherCount + 1) * HEADS_PER_CACHE_LINE);
        low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareBound(middle, key, firstWord, secondWord) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  private int compareBound(int index, byte[] key, long firstWord, long secondWord) {
    int order = compareHead(index, firstWord, secondWord);
    return order != 0 ? order : Arrays.compareUnsigned(keys[index], key);
  }

  private int compareHead(int index, long firstWord, long secondWord) {
    int order = Long.compareUnsigned(heads[2 * index], firstWord);
    return order != 0 ? order : Long.compareUnsigned(heads[2 * index + 1], secondWord);
  }

  void setKey(int index, byte[] key) {
    keys[index] = key;
    heads[2 * index] = readWord(key, 0);
    heads[2 * index + 1] = readWord(key, 1);
  }

  void insert(int index, byte[] key, T value) {
    if (count == keys.length) {
      heads = Arrays.copyOf(heads, 4 * count);
      keys = Arrays.copyOf(keys, 2 * count);
      values = Arrays.copyOf(values, 2 * count);
    }
    shiftEntries(index, index + 1);
    setKey(index, key);
    values[index] = value;
  }

  void remove(int index) {
    shiftEntries(index + 1, index);
    clearEntries(count, count + 1);
  }

  /** Moves the entries from {@code startIndex} on to the end of {@code target}. */
  void moveEntries(int startIndex, FenceArray<T> target) {
    for (int index = startIndex; index < count; index++) {
      target.insert(target.count, keys[index], getValue(index));
    }
    clearEntries(startIndex, count);
    count = startIndex;
  }

  private void shiftEntries(int sourceIndex, int targetIndex) {
    int length = count - sourceIndex;
    System.arraycopy(heads, 2 * sourceIndex, heads, 2 * targetIndex, 2 * length);
    System.arraycopy(keys, sourceIndex, keys, targetIndex, length);
    System.arraycopy(values, sourceIndex, values, targetIndex, length);
    count += targetIndex - sourceIndex;
  }

  private void clearEntries(int startIndex, int endIndex) {
    Arrays.fill(keys, startIndex, endIndex, null);
    Arrays.fill(values, startIndex, endIndex, null);
  }

  /** Missing bytes count as zero. */
  private static long readWord(byte[] key, int wordIndex) {
    int start = Storage.GROUP_ID_LENGTH + wordIndex * Long.BYTES;
    int length = key.length - start;
    if (length >= Long.BYTES) {
      return Bytes.getLong(key, start);
    }
    if (length > 0 && key.length >= Long.BYTES) {
      return Bytes.getLong(key, key.length - Long.BYTES) << ((Long.BYTES - length) * Byte.SIZE);
    }
    long word = 0;
    for (int offset = 0; offset < length; offset++) {
      word |= (key[start + offset] & 0xFFL) << ((Long.BYTES - 1 - offset) * Byte.SIZE);
    }
    return word;
  }
}
