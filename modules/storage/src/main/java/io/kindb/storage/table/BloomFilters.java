package io.kindb.storage.table;

import org.jspecify.annotations.Nullable;

/**
 * Probes RocksDB's {@code FastLocalBloom} filters, which keep all bits of a key in one line. The
 * decoded form has the probe count beside the array's length, which saves a cache miss.
 *
 * <pre>
 * stored:  line(64)* 0xFF 0x00 probeCount(1) 0x00 0x00
 * decoded: probeCount(1) line(64)*
 * </pre>
 */
final class BloomFilters {
  private static final int METADATA_BYTES = 5;
  private static final int LINE_BYTES = 64;
  private static final int LINE_BIT_INDEX_BITS = 9;
  private static final int MAX_PROBE_COUNT = 30;
  private static final int PROBE_MULTIPLIER = 0x9E3779B9;

  private BloomFilters() {}

  /** Returns null for another kind of filter. */
  static byte @Nullable [] decodeFilter(byte[] stored) {
    int end = stored.length - METADATA_BYTES;
    if (end <= 0
        || end % LINE_BYTES != 0
        || stored[end] != -1
        || (stored[end + 1] | stored[end + 3] | stored[end + 4]) != 0
        || (stored[end + 2] & 0xFF) > MAX_PROBE_COUNT) {
      return null;
    }
    byte[] filter = new byte[1 + end];
    filter[0] = stored[end + 2];
    System.arraycopy(stored, 0, filter, 1, end);
    return filter;
  }

  static boolean mayContainHash(byte[] filter, long hash) {
    long lineCount = filter.length / LINE_BYTES;
    int lineStart = 1 + (int) (((hash & 0xFFFF_FFFFL) * lineCount) >>> Integer.SIZE) * LINE_BYTES;
    int probeHash = (int) (hash >>> Integer.SIZE);
    int found = 1;
    for (int count = filter[0]; count > 0; count--, probeHash *= PROBE_MULTIPLIER) {
      int bitIndex = probeHash >>> (Integer.SIZE - LINE_BIT_INDEX_BITS);
      found &= filter[lineStart + bitIndex / Byte.SIZE] >> (bitIndex % Byte.SIZE);
    }
    return found != 0;
  }
}
