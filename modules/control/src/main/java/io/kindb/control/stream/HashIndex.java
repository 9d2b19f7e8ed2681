package io.kindb.control.stream;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.Supplier;

/**
 * Maps 64-bit hashes to addresses, by linear probing in a list that may be on disk. The high bits
 * of a hash select its bucket, so a resize reads and writes sequentially.
 */
final class HashIndex {
  static final int ABSENT = -1;

  /** A bucket has the address plus one, or zero, and the two halves of the hash. */
  private static final int BUCKET_WORD_COUNT = 3;

  private final Supplier<IntList> listFactory;
  private IntList buckets;
  private int bitCount = 4;
  private int entryCount;

  HashIndex(Supplier<IntList> listFactory) {
    this.listFactory = listFactory;
    buckets = createBuckets();
  }

  int findAddress(long hash) {
    return buckets.getInt(findBucket(hash)) - 1;
  }

  /** {@code hash} must be absent. */
  void addAddress(long hash, int address) {
    if (++entryCount > (3L << bitCount) / 4) {
      IntList oldBuckets = buckets;
      bitCount++;
      buckets = createBuckets();
      for (int bucket = 0; bucket < oldBuckets.size(); bucket += BUCKET_WORD_COUNT) {
        if (oldBuckets.getInt(bucket) != 0) {
          fillBucket(getLong(oldBuckets, bucket + 1), oldBuckets.getInt(bucket) - 1);
        }
      }
    }
    fillBucket(hash, address);
  }

  /** Returns the value whose high half is at {@code index}, and whose low half follows. */
  static long getLong(IntList words, int index) {
    return (long) words.getInt(index) << Integer.SIZE
        | Integer.toUnsignedLong(words.getInt(index + 1));
  }

  private IntList createBuckets() {
    IntList list = listFactory.get();
    list.size(BUCKET_WORD_COUNT << bitCount);
    return list;
  }

  private void fillBucket(long hash, int address) {
    int bucket = findBucket(hash);
    buckets.set(bucket, address + 1);
    buckets.set(bucket + 1, (int) (hash >>> Integer.SIZE));
    buckets.set(bucket + 2, (int) hash);
  }

  private int findBucket(long hash) {
    int bucket = (int) (hash >>> (Long.SIZE - bitCount)) * BUCKET_WORD_COUNT;
    while (buckets.getInt(bucket) != 0 && getLong(buckets, bucket + 1) != hash) {
      bucket = (bucket + BUCKET_WORD_COUNT) % buckets.size();
    }
    return bucket;
  }
}
