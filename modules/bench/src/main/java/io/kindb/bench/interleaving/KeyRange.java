package io.kindb.bench.interleaving;

/**
 * The keys of one case. The first few are <em>contended</em>: any statement may name them. Each of
 * the others is written by one statement only, so nothing waits for it.
 */
record KeyRange(long seed) {
  static final int SIZE = 1000;
  static final int CONTENDED_KEY_COUNT = 4;

  long getKey(int index) {
    return seed * SIZE + index;
  }

  /** The first parent starts with two children, the second with one, and the third with none. */
  long getInitialParent(int childIndex) {
    return getKey(childIndex / 2);
  }

  String formatCondition() {
    return "id BETWEEN " + getKey(0) + " AND " + getKey(SIZE - 1);
  }
}
