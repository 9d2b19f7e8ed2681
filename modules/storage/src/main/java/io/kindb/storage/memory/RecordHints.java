package io.kindb.storage.memory;

/**
 * Remembers where keys were last found, which saves the cache misses of a search. Nothing updates a
 * hint when its record moves, so its user compares the key.
 */
final class RecordHints {
  static final int NO_HINT = -1;

  private static final int HINTS_PER_PAGE = 32;
  private static final int MAX_HINT_COUNT = 1 << 20;
  private static final int RECORD_INDEX_BITS = 9;

  /** The upper half of a key's hash, and its hint. */
  private long[] entries = new long[1];

  static int getPageIndex(int hint) {
    return hint >>> RECORD_INDEX_BITS;
  }

  static int getRecordIndex(int hint) {
    return hint & ((1 << RECORD_INDEX_BITS) - 1);
  }

  /** Forgets all hints if the table grows. */
  void ensureCapacity(int pageCount) {
    int length =
        Integer.highestOneBit(Math.clamp((long) HINTS_PER_PAGE * pageCount, 1, MAX_HINT_COUNT));
    if (length > entries.length) {
      entries = new long[length];
    }
  }

  int findHint(long keyHash) {
    long entry = entries[(int) keyHash & (entries.length - 1)];
    return (entry ^ keyHash) >>> Integer.SIZE == 0 && entry != 0 ? (int) entry : NO_HINT;
  }

  void putHint(long keyHash, int pageIndex, int recordIndex) {
    entries[(int) keyHash & (entries.length - 1)] =
        (keyHash >>> Integer.SIZE << Integer.SIZE)
            | Integer.toUnsignedLong((pageIndex << RECORD_INDEX_BITS) | recordIndex);
  }
}
