package io.kindb.partition.state;

import io.kindb.catalog.Keys;

/**
 * The commit timestamps of the last {@link Mutation.ExclusiveWrite} in the tables of one bucket.
 *
 * @param moveTimestamp that of the last one that gave a row a new primary key, or 0
 */
public record LastExclusiveWrites(int bucket, long timestamp, long moveTimestamp) {
  /** Bounds the state of a partition for any number of tables, including dropped ones. */
  private static final int BUCKET_COUNT = 61;

  public static int computeBucket(byte[] rowKey) {
    return Keys.getRelationId(rowKey) % BUCKET_COUNT;
  }

  LastExclusiveWrites mergeWith(LastExclusiveWrites other) {
    return new LastExclusiveWrites(
        bucket, Math.max(timestamp, other.timestamp), Math.max(moveTimestamp, other.moveTimestamp));
  }
}
