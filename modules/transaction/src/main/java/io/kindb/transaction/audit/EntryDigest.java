package io.kindb.transaction.audit;

import io.kindb.catalog.Keys;
import io.kindb.runtime.Since;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the index entries that rows require, minus those of the entries that exist, summed
 * in buckets by row key. Sums do not depend on order, so each slice scans only its own partitions.
 *
 * <p>If a bucket's sum over all slices is zero, its rows have their entries. Otherwise the rows
 * must be checked one by one, since a running cascade or a write between two slices' snapshots also
 * causes a mismatch. So does a stale entry (I1), unless {@code sketch} identifies it.
 *
 * @param sketch has the same entries as {@code sums}, or is null
 * @param missingHashes if not empty, the sorted hashes of all entries that cause the mismatches
 */
public record EntryDigest(
    long[] sums, @Since(6) @Nullable EntrySketch sketch, @Since(6) long[] missingHashes) {
  private static final int BUCKETS_PER_PARTITION = 16;

  static EntryDigest createEmpty(int partitionCount, boolean hasSketch) {
    return new EntryDigest(
        new long[partitionCount * BUCKETS_PER_PARTITION],
        hasSketch ? EntrySketch.createEmpty(partitionCount) : null,
        new long[0]);
  }

  void addRequiredEntry(byte[] rowKey, byte[] entryKey) {
    addEntry(rowKey, entryKey, 1);
  }

  void subtractStoredEntry(byte[] rowKey, byte[] entryKey) {
    addEntry(rowKey, entryKey, -1);
  }

  /** Returns the sum, which reuses the arrays of this digest. */
  EntryDigest addDigest(EntryDigest other) {
    Arrays.setAll(sums, index -> sums[index] + other.sums[index]);
    if (sketch == null || other.sketch == null) {
      return new EntryDigest(sums, null, missingHashes);
    }
    sketch.addSketch(other.sketch);
    return this;
  }

  /**
   * Returns the sum of all slices without the stale entries that its sketch identifies, and
   * consumes this digest. May run on a worker thread.
   */
  EntryDigest removeStaleEntries() {
    if (sketch == null) {
      return this;
    }
    List<EntrySketch.Difference> differences = sketch.removeDifferences(sums.length);
    differences.stream()
        .filter(difference -> difference.sign() < 0)
        .forEach(stale -> sums[stale.bucketIndex()] += stale.hash());
    long[] hashes =
        differences.stream()
            .filter(difference -> difference.sign() > 0)
            .mapToLong(EntrySketch.Difference::hash)
            .sorted()
            .toArray();
    return new EntryDigest(sums, null, sketch.isEmpty() ? hashes : new long[0]);
  }

  boolean hasMismatchAtRow(byte[] rowKey) {
    return sums[computeBucketIndex(rowKey)] != 0;
  }

  /** Requires {@link #hasMismatchAtRow} for the row of {@code entryKey}. */
  boolean mayLackEntry(byte[] entryKey) {
    return missingHashes.length == 0
        || Arrays.binarySearch(missingHashes, Keys.computeHash(entryKey)) >= 0;
  }

  boolean hasMismatchInPartition(int partitionId) {
    int endIndex = partitionId * BUCKETS_PER_PARTITION;
    return Arrays.stream(sums, endIndex - BUCKETS_PER_PARTITION, endIndex)
        .anyMatch(sum -> sum != 0);
  }

  private void addEntry(byte[] rowKey, byte[] entryKey, int sign) {
    long hash = Keys.computeHash(entryKey);
    int bucketIndex = computeBucketIndex(rowKey);
    sums[bucketIndex] += sign * hash;
    if (sketch != null) {
      sketch.addEntry(hash, bucketIndex, sign);
    }
  }

  private static int computeBucketIndex(byte[] rowKey) {
    return (Keys.getPartitionId(rowKey) - 1) * BUCKETS_PER_PARTITION
        + Math.floorMod(Keys.computeHash(rowKey), BUCKETS_PER_PARTITION);
  }
}
