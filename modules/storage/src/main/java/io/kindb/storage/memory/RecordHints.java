package io.kindb.storage.memory;

import java.util.Arrays;

/**
 * Remembers where keys were last found or written, which saves the cache misses of a search.
 * Nothing updates a hint when its record moves, so its user compares the key.
 *
 * <pre>
 * hint, in bits: keyHash(20) pageIndex(23) recordIndex(9) recordOffset(12)
 * </pre>
 */
final class RecordHints {
  static final long NO_HINT = 0;
  private static final int HINTS_PER_PAGE = 32;
  private static final int MAX_HINT_COUNT = 1 << 20;
  private static final int RECORD_INDEX_SHIFT = 12;
  private static final int PAGE_INDEX_SHIFT = 21;
  private static final int KEY_HASH_SHIFT = 44;

  private long[] hints = new long[1];

  static int getPageIndex(long hint) {
    return getBits(hint, PAGE_INDEX_SHIFT, KEY_HASH_SHIFT);
  }

  static int getRecordIndex(long hint) {
    return getBits(hint, RECORD_INDEX_SHIFT, PAGE_INDEX_SHIFT);
  }

  static int getRecordOffset(long hint) {
    return getBits(hint, 0, RECORD_INDEX_SHIFT);
  }

  /** A hint is copied to every index that its key may have in the larger table. */
  void ensureCapacity(int pageCount) {
    int length =
        Integer.highestOneBit(Math.clamp((long) HINTS_PER_PAGE * pageCount, 1, MAX_HINT_COUNT));
    while (hints.length < length) {
      int oldLength = hints.length;
      hints = Arrays.copyOf(hints, 2 * oldLength);
      System.arraycopy(hints, 0, hints, oldLength, oldLength);
    }
  }

  long findHint(long keyHash) {
    long hint = hints[(int) keyHash & (hints.length - 1)];
    return (hint ^ keyHash) >>> KEY_HASH_SHIFT == 0 ? hint : NO_HINT;
  }

  void putHint(long keyHash, Page page, int recordIndex) {
    if (page.poolIndex >>> (KEY_HASH_SHIFT - PAGE_INDEX_SHIFT) == 0) {
      hints[(int) keyHash & (hints.length - 1)] =
          (keyHash >>> KEY_HASH_SHIFT << KEY_HASH_SHIFT)
              | ((long) page.poolIndex << PAGE_INDEX_SHIFT)
              | ((long) recordIndex << RECORD_INDEX_SHIFT)
              | page.getRecordOffset(recordIndex);
    }
  }

  private static int getBits(long hint, int startShift, int endShift) {
    return (int) (hint >>> startShift) & ((1 << (endShift - startShift)) - 1);
  }
}
