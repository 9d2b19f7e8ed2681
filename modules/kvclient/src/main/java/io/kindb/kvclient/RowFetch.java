package io.kindb.kvclient;

import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Promise;
import org.jspecify.annotations.Nullable;

/** Collects the results of one caller's row reads, which travel in several batches. */
final class RowFetch {
  final long catalogVersion;
  final long timestamp;
  final int maxRowBytes;
  final Promise<@Nullable StoredRow[]> result = new Promise<>();

  private final @Nullable StoredRow[] rows;
  private int pendingCount;

  /** {@code rowCount} must be positive. */
  RowFetch(long catalogVersion, long timestamp, int rowCount, int maxRowBytes) {
    this.maxRowBytes = maxRowBytes;
    this.catalogVersion = catalogVersion;
    this.timestamp = timestamp;
    rows = new StoredRow[rowCount];
    pendingCount = rowCount;
  }

  /** Ends the read at {@code position}. {@code row} is null if it got no answer. */
  void setRow(int position, @Nullable StoredRow row) {
    rows[position] = row;
    if (--pendingCount == 0) {
      result.complete(rows);
    }
  }
}
