package io.kindb.pgwire;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/** Limits the heap of parameters that are decoded together, which can far exceed their text. */
final class ParameterMemory {
  /** The parameters of a query can also use the heap that a write needs for its rows. */
  private static final double QUERY_LIMIT_FACTOR = 1.4;

  private final long limitBytes;
  private long usedBytes;

  /** Starts with the size of the undecoded parameters of {@code bind}. */
  ParameterMemory(long writeLimitBytes, boolean isReadOnlyQuery, FrontendMessage.Bind bind) {
    limitBytes = isReadOnlyQuery ? (long) (writeLimitBytes * QUERY_LIMIT_FACTOR) : writeLimitBytes;
    for (byte[] parameter : bind.parameters()) {
      usedBytes += parameter == null ? 0 : parameter.length;
    }
  }

  long getRemainingBytes() {
    return limitBytes - usedBytes;
  }

  /** Returns {@code value} after adding its size. Throws 54000 above the limit. */
  Object countValue(Object value) {
    usedBytes += HeapSizes.estimateValueBytes(value);
    if (usedBytes > limitBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "statement exceeds the limit of %d kB for decoded parameters"
              .formatted(limitBytes / 1024));
    }
    return value;
  }
}
