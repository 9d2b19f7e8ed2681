package io.kindb.storage.memory;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * Remembers fingerprints of the keys that have missed the memory tier lately, about an eighth as
 * many as the tier holds. A longer scan overwrites its own fingerprints, even if it is repeated.
 */
final class AdmissionFilter {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int TIER_BYTES_PER_FINGERPRINT = 1 << 10;
  private static final int MIN_FINGERPRINT_COUNT = 64;
  private static final int MAX_FINGERPRINT_COUNT = 1 << 24;

  private final short[] fingerprints;

  AdmissionFilter(long capacityBytes) {
    long count = capacityBytes / TIER_BYTES_PER_FINGERPRINT;
    fingerprints = new short[Math.clamp(count, MIN_FINGERPRINT_COUNT, MAX_FINGERPRINT_COUNT)];
  }

  static long computeHash(byte[] key) {
    return HASHER.hashBytesToLong(key);
  }

  /** Returns whether {@code key} has probably missed before. */
  boolean recordMiss(byte[] key) {
    long hash = computeHash(key);
    int index = (int) (((hash >>> Integer.SIZE) * fingerprints.length) >>> Integer.SIZE);
    boolean isRepeated = fingerprints[index] == (short) hash;
    fingerprints[index] = (short) hash;
    return isRepeated;
  }
}
