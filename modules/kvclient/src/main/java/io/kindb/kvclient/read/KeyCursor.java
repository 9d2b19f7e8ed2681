package io.kindb.kvclient.read;

import io.kindb.catalog.KeyCodec;
import io.kindb.runtime.Promise;
import java.util.List;

/**
 * A scan in progress. Its memory depends neither on the size of the range nor on that of its rows.
 */
public sealed interface KeyCursor
    permits PartitionCursor, FirstKeysCursor, MergingCursor, UnorderedCursor, ParallelCursor {
  /** The most keys that one request reads. */
  int MAX_PAGE_SIZE = 1_024;

  /** A fetch of more keys from all partitions needs a global snapshot. */
  int MAX_UNCERTAIN_KEY_COUNT = 256;

  /**
   * Yields about {@code expectedCount} further keys, or fewer if they are large, or an empty list
   * at the end.
   */
  Promise<List<KeyValue>> fetchKeys(int expectedCount);

  /** Returns true if the next fetch is known to yield an empty list. */
  default boolean isExhausted() {
    return false;
  }

  /** Returns the size of what has been read, and not yet returned. */
  default long getBufferedBytes() {
    return 0;
  }

  /** Opens a scan. Unless it is {@code ordered}, partitions are not merged. */
  static KeyCursor open(KeyReader reader, KeyRange range, boolean ordered) {
    if (range.getPartitionId() != KeyCodec.ANY_PARTITION) {
      return new PartitionCursor(reader, range);
    }
    return ordered ? new FirstKeysCursor(reader, range) : new UnorderedCursor(reader, range);
  }
}
