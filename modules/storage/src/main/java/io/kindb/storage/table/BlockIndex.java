package io.kindb.storage.table;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A decoded index block: the handles of consecutive blocks, each with a <em>separator</em> that is
 * at least the block's last user key, and at most the next block's first. Immutable.
 *
 * <p>A search compares <em>heads</em>, the eight bytes after the prefix that all separators share.
 * So it reads few cache lines, and seldom a whole separator.
 */
final class BlockIndex {
  private static final int OBJECT_OVERHEAD_BYTES = 96;

  /** For each block, its head and then its handle. */
  private final long[] entries;

  private final byte[] separators;
  private final int[] separatorEnds;
  private final int prefixLength;

  /** Decodes {@code block}, whose keys end with {@code keyTrailerBytes} after the user key. */
  BlockIndex(Block block, int keyTrailerBytes) {
    var handles = new LongArrayList();
    var ends = new IntArrayList();
    var keys = new ByteWriter();
    for (long handle = block.moveToNextHandle(BlockHandle.NONE);
        handle != BlockHandle.NONE;
        handle = block.moveToNextHandle(handle)) {
      handles.add(handle);
      keys.writeRaw(block.copyKey(keyTrailerBytes));
      ends.add(keys.getSize());
    }
    separators = keys.toByteArray();
    separatorEnds = ends.toIntArray();
    prefixLength = handles.isEmpty() ? 0 : computePrefixLength();
    entries = new long[2 * handles.size()];
    for (int index = 0; index < handles.size(); index++) {
      entries[2 * index] =
          computeHead(separators, getSeparatorStart(index) + prefixLength, separatorEnds[index]);
      entries[2 * index + 1] = handles.getLong(index);
    }
  }

  int getCount() {
    return entries.length / 2;
  }

  long getHandle(int index) {
    return entries[2 * index + 1];
  }

  int getHeapBytes() {
    return OBJECT_OVERHEAD_BYTES
        + separators.length
        + getCount() * (2 * Long.BYTES + Integer.BYTES);
  }

  /** Returns the first block whose separator is at least {@code key}, or else the last block. */
  int findBlock(byte[] key) {
    int high = getCount() - 1;
    int order =
        Arrays.compareUnsigned(
            key, 0, Math.min(key.length, prefixLength), separators, 0, prefixLength);
    if (order != 0) {
      return order < 0 ? 0 : high;
    }
    long head = computeHead(key, prefixLength, key.length);
    int low = 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      long middleHead = entries[2 * middle];
      if (middleHead < head || (middleHead == head && isSeparatorBefore(middle, key))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isSeparatorBefore(int index, byte[] key) {
    return Arrays.compareUnsigned(
            separators, getSeparatorStart(index), separatorEnds[index], key, 0, key.length)
        < 0;
  }

  private int getSeparatorStart(int index) {
    return index == 0 ? 0 : separatorEnds[index - 1];
  }

  private int computePrefixLength() {
    int lastStart = getSeparatorStart(separatorEnds.length - 1);
    int mismatch =
        Arrays.mismatch(separators, 0, separatorEnds[0], separators, lastStart, separators.length);
    return mismatch < 0 ? separatorEnds[0] : mismatch;
  }

  /** Returns up to eight bytes, padded with zeros, as a number whose signed order is theirs. */
  private static long computeHead(byte[] bytes, int start, int end) {
    if (end - start >= Long.BYTES) {
      return Bytes.getLong(bytes, start) ^ Long.MIN_VALUE;
    }
    long head = 0;
    for (int position = start; position < start + Long.BYTES; position++) {
      head = (head << Byte.SIZE) | (position < end ? bytes[position] & 0xFF : 0);
    }
    return head ^ Long.MIN_VALUE;
  }
}
