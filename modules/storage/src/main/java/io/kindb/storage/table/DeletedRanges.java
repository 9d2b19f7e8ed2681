package io.kindb.storage.table;

import io.kindb.runtime.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The key ranges of some range deletions. Overlapping ones are joined, and have the highest of
 * their sequence numbers. So a result tells only that a key <em>may</em> be deleted. Immutable.
 */
final class DeletedRanges {
  record Range(byte[] startKey, byte[] endKey, long sequence) {}

  static final long NO_SEQUENCE = -1;
  static final DeletedRanges EMPTY = new DeletedRanges(List.of());

  private final Range[] ranges;

  DeletedRanges(List<Range> deletions) {
    var joined = new ArrayList<Range>();
    for (Range range :
        deletions.stream().sorted(Comparator.comparing(Range::startKey, Bytes.ORDER)).toList()) {
      if (!joined.isEmpty() && Bytes.ORDER.compare(range.startKey, joined.getLast().endKey) < 0) {
        Range last = joined.removeLast();
        byte[] endKey =
            Bytes.ORDER.compare(last.endKey, range.endKey) < 0 ? range.endKey : last.endKey;
        joined.add(new Range(last.startKey, endKey, Math.max(last.sequence, range.sequence)));
      } else {
        joined.add(range);
      }
    }
    ranges = joined.toArray(Range[]::new);
  }

  DeletedRanges withRange(Range range) {
    var deletions = new ArrayList<>(List.of(ranges));
    deletions.add(range);
    return new DeletedRanges(deletions);
  }

  DeletedRanges withoutRangesUpTo(long sequence) {
    return new DeletedRanges(
        Arrays.stream(ranges).filter(range -> range.sequence > sequence).toList());
  }

  /**
   * Returns the highest sequence number of the ranges that have a key from {@code firstKey} to
   * {@code lastKey}, both inclusive, or {@link #NO_SEQUENCE}.
   */
  long findMaxSequence(byte[] firstKey, byte[] lastKey) {
    int low = 0;
    for (int high = ranges.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Bytes.ORDER.compare(ranges[middle].endKey, firstKey) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    long sequence = NO_SEQUENCE;
    for (; low < ranges.length && Bytes.ORDER.compare(ranges[low].startKey, lastKey) <= 0; low++) {
      sequence = Math.max(sequence, ranges[low].sequence);
    }
    return sequence;
  }
}
