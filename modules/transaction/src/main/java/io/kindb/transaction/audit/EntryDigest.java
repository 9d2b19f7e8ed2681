package io.kindb.transaction.audit;

import io.kindb.catalog.Keys;
import java.util.Arrays;

/**
 * The hashes of the index entries that rows require, minus those of the entries that exist, summed
 * in buckets by row key. Sums do not depend on order, so each slice scans only its own partitions.
 *
 * <p>If a bucket's sum over all slices is zero, its rows have their entries. Otherwise the rows
 * must be checked one by one, since a stale entry (I1) or a write between the slices' snapshots
 * also causes a mismatch.
 */
public record EntryDigest(long[] sums) {
  private static final int BUCKETS_PER_PARTITION = 16;

  static EntryDigest createEmpty(int partitionCount) {
    return new EntryDigest(new long[partitionCount * BUCKETS_PER_PARTITION]);
  }

  void addRequiredEntry(byte[] rowKey, byte[] entryKey) {
    sums[computeBucketIndex(rowKey)] += Keys.computeHash(entryKey);
  }

  void subtractStoredEntry(byte[] rowKey, byte[] entryKey) {
    sums[computeBucketIndex(rowKey)] -= Keys.computeHash(entryKey);
  }

  void addDigest(EntryDigest other) {
    Arrays.setAll(sums, index -> sums[index] + other.sums[index]);
  }

  boolean hasMismatchAtRow(byte[] rowKey) {
    return sums[computeBucketIndex(rowKey)] != 0;
  }

  boolean hasMismatchInPartition(int partitionId) {
    int endIndex = partitionId * BUCKETS_PER_PARTITION;
    return Arrays.stream(sums, endIndex - BUCKETS_PER_PARTITION, endIndex)
        .anyMatch(sum -> sum != 0);
  }

  private static int computeBucketIndex(byte[] rowKey) {
    return (Keys.getPartitionId(rowKey) - 1) * BUCKETS_PER_PARTITION
        + Math.floorMod(Keys.computeHash(rowKey), BUCKETS_PER_PARTITION);
  }
}
