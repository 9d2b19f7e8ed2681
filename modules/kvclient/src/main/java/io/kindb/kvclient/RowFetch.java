package io.kindb.kvclient;

import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Promise;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the results of one caller's {@link ReadBatch.RowRead}s, which travel separately. */
public final class RowFetch {
  final long catalogVersion;
  final long timestamp;
  final List<byte[]> keys;
  final int maxRowBytes;
  final boolean allowsLease;
  private final Promise<@Nullable StoredRow[]> result = new Promise<>();
  private final Int2LongMap earlierClocks;
  private final @Nullable StoredRow[] rows;
  private final boolean[] writtenEarlier;
  private int pendingCount;

  /**
   * {@code keys} must not be empty.
   *
   * @param earlierClocks a copy of the {@link NodeClocks}, for {@link #isWrittenEarlier}
   */
  public RowFetch(
      long catalogVersion,
      long timestamp,
      List<byte[]> keys,
      int maxRowBytes,
      Int2LongMap earlierClocks,
      boolean allowsLease) {
    this.allowsLease = allowsLease;
    this.catalogVersion = catalogVersion;
    this.timestamp = timestamp;
    this.keys = keys;
    this.maxRowBytes = maxRowBytes;
    this.earlierClocks = earlierClocks;
    rows = new StoredRow[keys.size()];
    writtenEarlier = new boolean[keys.size()];
    pendingCount = keys.size();
  }

  public boolean readsKeys(long otherTimestamp, List<byte[]> otherKeys) {
    return timestamp == otherTimestamp && Arrays.deepEquals(keys.toArray(), otherKeys.toArray());
  }

  /** Yields the rows in the order of the keys, with null for each key that got no answer. */
  public Promise<@Nullable StoredRow[]> awaitRows() {
    return result;
  }

  /**
   * Returns whether the last write at {@code position} had its vote before {@code earlierClocks}.
   */
  public boolean isWrittenEarlier(int position) {
    return writtenEarlier[position];
  }

  /** Ends the read at {@code position} with the row at {@code index} of {@code answers}. */
  void setRow(int position, int leaderNodeId, ReadBatch.Answers answers, int index) {
    rows[position] = answers.rows().get(index);
    writtenEarlier[position] =
        rows[position] != null && answers.voteBounds()[index] <= earlierClocks.get(leaderNodeId);
    finishRead();
  }

  /** Ends one read. Without {@link #setRow}, it has no answer. */
  void finishRead() {
    if (--pendingCount == 0) {
      result.complete(rows);
    }
  }
}
